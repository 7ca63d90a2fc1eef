package dev.switchyard.cli.operate;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import dev.switchyard.cli.Failure;
import dev.switchyard.cli.Text;
import dev.switchyard.client.api.ApiException;
import dev.switchyard.client.api.ClusterApi;
import dev.switchyard.core.block.JsonValues;
import dev.switchyard.protocol.Bytes;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "events",
        description = {
            "Print the events behind a tenant's totals, one JSON object a line.",
            "Each event that counts comes once, backfilled ones too, in no order of time."
        })
public final class EventsCommand extends ClusterCommand {
    private static final Duration PATIENCE = Duration.ofSeconds(30);
    private static final Pattern NEXT = Pattern.compile("],\"next\":\"([^\"]*)\"}\\s*$");
    private static final int MOST_CURSOR_BYTES = 512;

    @Option(names = "--tenant", required = true, paramLabel = "NAME", description = "The events' subject.")
    private String tenant = "";

    @Option(
            names = "--from",
            required = true,
            paramLabel = "TIME",
            description = "By the events' own time, such as 2027-01-04T10:00:00Z.")
    private String from = "";

    @Option(names = "--to", required = true, paramLabel = "TIME", description = "Events of this time are left out.")
    private String to = "";

    @Option(
            names = "--meter",
            paramLabel = "NAME",
            description = "Only events of this type, or of the types on which a meter of this name is defined.")
    private @Nullable String meter;

    @Option(names = "--id", paramLabel = "ID", description = "Only events with this id.")
    private @Nullable String id;

    @Option(
            names = "--allow-incomplete",
            description = "Print what is left, though `declare-current` may have given events up.")
    private boolean allowIncomplete;

    private final Set<String> otherTypes = new TreeSet<>();
    private long printed;
    private volatile boolean isOutputClosed;

    @Override
    public Integer call() {
        ClusterApi api = cluster.api().withTimeout(PATIENCE).withPatience(PATIENCE);
        try {
            printAll(api, meter);
            List<String> others = List.copyOf(otherTypes);
            if (!others.isEmpty()) {
                out.note("The meter " + meter + " has taken events of type " + String.join(", ", others)
                        + ". These are all of them, whatever its `where`.");
            }
            for (String type : others) {
                printAll(api, type);
            }
        } catch (ApiException e) {
            throw printed == 0 ? e : Failure.unknown("the list is cut short: " + e.getMessage());
        }
        if (out.json()) {
            out.stdout().println(printed == 0 ? "[]" : "]");
        }
        if (printed == 0) {
            out.note("No event matches."
                    + (meter == null ? "" : " If a job makes that meter, give its events' type instead."));
        }
        return 0;
    }

    private void printAll(ClusterApi api, @Nullable String type) {
        String path = "/v1/tenant-events?limit=10000" + parameter("tenant", tenant) + parameter("from", from)
                + parameter("to", to) + parameter("meter", type) + parameter("id", id)
                + (allowIncomplete ? "&incomplete=true" : "");
        // The node makes the next page while this one is printed.
        CompletableFuture<?> printing = CompletableFuture.completedFuture(null);
        try {
            String next = null;
            do {
                byte[] page = api.getBytes(path + parameter("after", next));
                next = nextOf(page);
                printing.join();
                printing = CompletableFuture.runAsync(() -> print(page));
            } while (next != null && !isOutputClosed);
        } finally {
            printing.join();
        }
    }

    /** It is the last member, and a page that ends with its events has none. */
    private static @Nullable String nextOf(byte[] page) {
        int length = Math.min(page.length, MOST_CURSOR_BYTES);
        Matcher end = NEXT.matcher(new String(page, page.length - length, length, UTF_8));
        return end.find() ? end.group(1) : null;
    }

    private static String parameter(String name, @Nullable String value) {
        return value == null ? "" : "&" + name + "=" + ClusterApi.escape(value);
    }

    /** Passes each event's text on as it is, so that no number is spelled anew. */
    private void print(byte[] page) {
        StringBuilder lines = new StringBuilder(page.length);
        try (JsonParser in = JsonValues.parser(Bytes.of(page))) {
            in.nextToken();
            for (String field = in.nextFieldName(); field != null; field = in.nextFieldName()) {
                in.nextToken();
                while (field.equals("other_types") && in.nextToken() == JsonToken.VALUE_STRING) {
                    otherTypes.add(in.getText());
                }
                while (field.equals("events") && in.nextToken() == JsonToken.START_OBJECT) {
                    int start = (int) in.currentTokenLocation().getByteOffset();
                    int end = (int) in.skipChildren().currentLocation().getByteOffset();
                    lines.append(!out.json() ? "" : printed == 0 ? "[" : ",")
                            .append(Text.line(new String(page, start, end - start, UTF_8)))
                            .append('\n');
                    printed++;
                }
                in.skipChildren();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        out.stdout().print(lines);
        isOutputClosed = out.stdout().checkError();
    }
}
