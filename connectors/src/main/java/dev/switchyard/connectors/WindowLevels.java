package dev.switchyard.connectors;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import dev.switchyard.cli.Failure;
import dev.switchyard.client.api.ClusterApi;
import dev.switchyard.core.level.Corrected;
import dev.switchyard.job.Aggregate;
import dev.switchyard.protocol.Json;
import dev.switchyard.protocol.Partitioner;
import dev.switchyard.protocol.WindowRun;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The values of levels in each of some windows, as the cluster folds them. They wait in temporary files. */
public final class WindowLevels implements AutoCloseable {
    public static final int WINDOWS_A_REQUEST = 256;
    private static final int BUCKETS_A_REQUEST = 256;

    private final List<Path> replies = new ArrayList<>();

    private record Value(
            Instant start, String tenant, String meter, Map<String, String> dimensions, BigDecimal value) {}

    private WindowLevels() {}

    /**
     * It takes those that are in doubt too, so its caller must mark or refuse them.
     *
     * @param tenants null for all
     */
    public static WindowLevels fetch(
            ClusterApi api,
            WindowRun run,
            @Nullable Collection<String> tenants,
            Corrected corrected,
            boolean unsealedToo) {
        WindowLevels levels = new WindowLevels();
        try {
            for (long first = 0; first < run.count(); first += WINDOWS_A_REQUEST) {
                String path = ClusterApi.path(run.window(first)) + "/levels?windows="
                        + Math.min(WINDOWS_A_REQUEST, run.count() - first) + "&through=" + corrected.position()
                        + "&restatements=" + corrected.restatements() + "&unsealed=" + unsealedToo
                        + "&incomplete=true&";
                for (String rows : selections(tenants)) {
                    Path reply = Files.createTempFile("switchyard-levels", "");
                    levels.replies.add(reply);
                    api.download(path + rows, reply);
                }
            }
            return levels;
        } catch (IOException e) {
            levels.close();
            throw new UncheckedIOException(e);
        } catch (RuntimeException e) {
            levels.close();
            throw e;
        }
    }

    /** The queries that together select those tenants, or all. */
    public static List<String> selections(@Nullable Collection<String> tenants) {
        return tenants != null
                ? tenants.stream()
                        .map(tenant -> "tenant=" + ClusterApi.escape(tenant))
                        .toList()
                : IntStream.iterate(0, first -> first < Partitioner.BUCKETS, first -> first + BUCKETS_A_REQUEST)
                        .mapToObj(first -> "buckets=" + first + "-" + (first + BUCKETS_A_REQUEST - 1))
                        .toList();
    }

    /** Gives each with its window's start, as a line that counts no event. */
    public void forEach(BiConsumer<Instant, Line> receiver) {
        for (Path reply : replies) {
            try (JsonParser in = Json.MAPPER.createParser(reply.toFile())) {
                while (in.nextToken() == JsonToken.START_OBJECT) {
                    Value each = in.readValueAs(Value.class);
                    receiver.accept(
                            each.start,
                            new Line(
                                    each.tenant,
                                    each.meter,
                                    Aggregate.LEVEL.toString(),
                                    each.dimensions,
                                    0,
                                    BigDecimal.ZERO,
                                    0,
                                    each.value));
                }
                if (in.currentToken() != JsonToken.VALUE_NULL) {
                    throw Failure.unknown("the cluster's reply with levels broke off");
                }
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    @Override
    public void close() {
        replies.forEach(reply -> reply.toFile().delete());
    }
}
