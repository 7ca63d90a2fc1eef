package dev.switchyard.routing;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.MalformedException;
import dev.switchyard.protocol.Verdict;
import dev.switchyard.protocol.Verdicts;
import dev.switchyard.protocol.Verdicts.Outcome;
import dev.switchyard.protocol.Waits;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The reply to some runs, which does not wait for a slow partition. If any has {@link Waits}, those follow at the end, where
 * a client of release 0.6 does not look.
 *
 * @param verdicts one for each run, in order; empty for a run that is still being judged
 * @param ticket collects the missing ones
 * @param strained whether work queues on the node that answers, so that sending it more would not get more done
 */
public record Answers(List<Optional<Verdicts>> verdicts, long ticket, boolean strained) {
    /** An outcome's place here is its code on the wire. */
    private static final List<Outcome> OUTCOMES = List.of(Outcome.values());

    private static final int MISSING = 0xFF;

    public Bytes encode() {
        Encoder out = IngestProtocol.start()
                .putFixed(ticket)
                .putByte(strained ? 1 : 0)
                .putVarint(verdicts.size());
        for (Optional<Verdicts> answer : verdicts) {
            if (answer.isEmpty()) {
                out.putByte(MISSING);
                continue;
            }
            Verdicts run = answer.get();
            out.putByte(OUTCOMES.indexOf(run.outcome())).putSigned(run.loggedAtS());
            out.putBytes(Bytes.of(run.codes()));
            out.putList(
                    run.details().entrySet(),
                    detail -> out.putVarint(detail.getKey()).putString(detail.getValue()));
        }
        if (verdicts.stream().anyMatch(answer -> answer.map(Verdicts::waits).isPresent())) {
            for (Optional<Verdicts> answer : verdicts) {
                Optional<Waits> waits = answer.map(Verdicts::waits);
                out.putBoolean(waits.isPresent());
                waits.ifPresent(known -> known.write(out));
            }
        }
        return out.bytes();
    }

    public static Answers decode(Bytes reply) {
        Decoder in = IngestProtocol.open(reply);
        long ticket = in.getFixed();
        boolean strained = in.getByte() != 0;
        List<Optional<Verdicts>> verdicts = new ArrayList<>();
        for (int left = in.getInt(); left > 0; left--) {
            int outcome = in.getByte();
            verdicts.add(outcome == MISSING ? Optional.empty() : Optional.of(read(outcome, in)));
        }
        for (int run = 0; run < verdicts.size() && in.hasMore(); run++) {
            if (in.getBoolean()) {
                Waits waits = Waits.read(in);
                verdicts.set(run, verdicts.get(run).map(known -> known.with(waits)));
            }
        }
        return new Answers(verdicts, ticket, strained);
    }

    private static Verdicts read(int outcome, Decoder in) {
        if (outcome >= OUTCOMES.size()) {
            throw new MalformedException("no outcome has code " + outcome);
        }
        long loggedAtS = in.getSigned();
        byte[] codes = in.getBytes().copy();
        for (byte code : codes) {
            if (!Verdict.isCode(code)) {
                throw new MalformedException("no verdict has code " + code);
            }
        }
        Map<Integer, String> details = new HashMap<>();
        for (int left = in.getInt(); left > 0; left--) {
            details.put(in.getInt(), in.getString());
        }
        return new Verdicts(OUTCOMES.get(outcome), loggedAtS, codes, details);
    }
}
