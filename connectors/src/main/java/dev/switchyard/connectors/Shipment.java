package dev.switchyard.connectors;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.switchyard.client.BatchResult;
import dev.switchyard.client.EventBatch;
import dev.switchyard.client.SwitchyardClient;
import dev.switchyard.client.api.Undecodable;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Verdict;
import dev.switchyard.protocol.cloudevents.DecodedEvents;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Events that are sent together. One that could not be decoded keeps its place, and is refused as invalid. */
public final class Shipment {
    private final EventBatch valid = new EventBatch();
    private final Map<Integer, String> problems = new HashMap<>();
    private final List<Undecodable> undecodable = new ArrayList<>();

    /** @param setbacks in order */
    public record Receipt(Tally tally, List<Setback> setbacks) {}

    /** Adds the result of decoding exactly one event. */
    public void add(DecodedEvents one) {
        String problem = one.problems().get(0);
        if (problem == null) {
            valid.addEncoded(one.run());
        } else {
            addInvalid(problem, one.invalid().get(0).text());
        }
    }

    public void addInvalid(String problem, Bytes text) {
        problems.put(size(), problem);
        int length = Math.min(text.length(), Undecodable.MAX_CHARS);
        undecodable.add(new Undecodable(problem, new String(text.array(), text.offset(), length, UTF_8)));
    }

    List<Undecodable> undecodable() {
        return undecodable;
    }

    /** Blocks while the client's memory is full. */
    CompletableFuture<Receipt> send(SwitchyardClient client) throws InterruptedException {
        return client.send(valid).thenApply(this::receipt);
    }

    private int size() {
        return valid.size() + problems.size();
    }

    Receipt receipt(BatchResult result) {
        List<Setback> setbacks = new ArrayList<>();
        int sent = 0;
        for (int index = 0; index < size(); index++) {
            String problem = problems.isEmpty() ? null : problems.get(index);
            if (problem != null) {
                setbacks.add(new Setback(index, Verdict.INVALID, problem, false));
                continue;
            }
            Verdict verdict = result.verdict(sent);
            if (!verdict.isCounted()) {
                setbacks.add(new Setback(index, verdict, detail(result, sent), result.mayHaveCounted(sent)));
            }
            sent++;
        }
        int unknown = result.count(Verdict.UNKNOWN);
        Tally tally = new Tally(
                result.count(Verdict.ACCEPTED),
                result.count(Verdict.STORED),
                result.count(Verdict.DUPLICATE),
                IntStream.range(0, result.size())
                        .filter(event -> result.verdict(event) == Verdict.DUPLICATE && result.wasInDoubt(event))
                        .count(),
                result.count(Verdict.ADJUSTED),
                setbacks.size() - unknown,
                unknown);
        return new Receipt(tally, setbacks);
    }

    private static String detail(BatchResult result, int event) {
        return switch (result.verdict(event)) {
            case TOO_LATE ->
                "its time is further back than the cluster's lateness allows"
                        + (result.mayHaveCounted(event) ? ", and it may have counted before" : "");
            case TOO_EARLY -> "its time is further ahead than the cluster's max-future allows";
            default -> Objects.requireNonNullElse(result.problem(event), "the cluster gave no reason");
        };
    }
}
