package dev.switchyard.routing;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.MalformedException;
import dev.switchyard.protocol.Settings;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;

/** Events of one partition, in {@link EventFormat}. */
public record Run(int partition, Bytes events) {
    /** The most runs in one request. */
    public static final int MAX_PER_REQUEST = Settings.MAX_PARTITIONS;

    private static final int FULL_REQUEST_BYTES = 2 << 20;

    /** Divides the runs for one node, in order, among requests of a size that it takes. */
    public static <T> void inRequests(List<T> runs, ToIntFunction<T> bytesOf, Consumer<List<T>> request) {
        int from = 0;
        int bytes = 0;
        for (int to = 1; to <= runs.size(); to++) {
            bytes += bytesOf.applyAsInt(runs.get(to - 1));
            if (to == runs.size() || bytes >= FULL_REQUEST_BYTES || to - from == MAX_PER_REQUEST) {
                request.accept(runs.subList(from, to));
                from = to;
                bytes = 0;
            }
        }
    }

    /** A table of partitions and lengths, then the runs themselves, uncopied. */
    public static Bytes[] encode(List<Run> runs) {
        Encoder table = IngestProtocol.start().putVarint(runs.size());
        Bytes[] parts = new Bytes[runs.size() + 1];
        int part = 1;
        for (Run run : runs) {
            table.putVarint(run.partition).putVarint(run.events.length());
            parts[part++] = run.events;
        }
        parts[0] = table.bytes();
        return parts;
    }

    /** The runs are slices of the request. */
    public static List<Run> decode(Bytes request) {
        Decoder in = IngestProtocol.open(request);
        int count = in.getInt();
        if (count > MAX_PER_REQUEST) {
            throw new MalformedException("a request has " + count + " runs; the limit is " + MAX_PER_REQUEST);
        }
        int[] partitions = new int[count];
        int[] lengths = new int[count];
        for (int run = 0; run < count; run++) {
            partitions[run] = in.getInt();
            lengths[run] = in.getInt();
        }
        List<Run> runs = new ArrayList<>(count);
        for (int run = 0; run < count; run++) {
            runs.add(new Run(partitions[run], new Bytes(in.array(), in.skip(lengths[run]), lengths[run])));
        }
        if (in.hasMore()) {
            throw new MalformedException("a request has bytes after its last run");
        }
        return runs;
    }
}
