package dev.switchyard.core.block;

import static dev.switchyard.core.RandomEvents.KEY;
import static dev.switchyard.core.RandomEvents.listed;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.RandomEvents;
import dev.switchyard.core.RandomEvents.Sample;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.ClusterVersion;
import dev.switchyard.protocol.EventReader;
import dev.switchyard.protocol.Partitioner;
import dev.switchyard.protocol.Words;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class IdFormsTest {
    private static final String HEX = "0123456789abcdef";
    private static final String BASE_32 = "0123456789ABCDEFGHJKMNPQRSTVWXYZ";
    private static final String BASE_62 = "0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz";
    private static final String ODD = "-_:/ ILOUgG=é\u0000\u007f東";

    private final Random random = new Random(1);
    private int counter = 1_000_000;

    /** @param bytes that such an id may take */
    private record Kind(String name, double bytes, Supplier<String> id) {}

    private final List<Kind> kinds = List.of(
            new Kind("UUID", 16, this::uuid),
            new Kind("upper-case UUID", 16, () -> uuid().toUpperCase(Locale.ROOT)),
            new Kind("URN", 16, () -> "urn:uuid:" + uuid()),
            new Kind("trace id", 16, () -> text(HEX, 32)),
            new Kind("SHA-256", 32, () -> text(HEX.toUpperCase(Locale.ROOT), 64)),
            new Kind("ULID", 17, () -> text(BASE_32, 26)),
            new Kind("prefixed ULID", 17, () -> "evt_" + text(BASE_32, 26)),
            new Kind("TypeID", 17, () -> "usage_" + text(BASE_32.toLowerCase(Locale.ROOT), 26)),
            new Kind("Stripe's", 18, () -> "evt_" + text(BASE_62, 24)),
            new Kind("Nano ID", 17, () -> text(BASE_62 + "-_", 21)),
            new Kind("counter", 4, () -> "order" + counter++),
            new Kind("Kafka's offset", 5, () -> "usage-events:" + random.nextInt(12) + ":" + counter++),
            new Kind("one prefix for each sender", 13, () -> "edge-" + random.nextInt(1000, 5000) + "-" + counter++));

    @Test
    void eachCommonKindOfIdTakesLittleMoreThanItsBits() {
        int without = written(Stream.generate(() -> "1").limit(4000).toList()).bytes() - 4000;
        for (Kind kind : kinds) {
            int with = written(Stream.generate(kind.id).limit(4000).toList()).bytes();
            assertThat((with - without) / 4000.0).as(kind.name).isLessThan(kind.bytes + 1);
        }
    }

    @Test
    void idsThatNearlyHaveTheFormOfTheirNeighboursKeepTheirTextAndFingerprints() {
        RunPacker gateway = new RunPacker();
        for (int round = 0; round < 400; round++) {
            List<Kind> some =
                    random.ints(3, 0, kinds.size()).mapToObj(kinds::get).toList();
            List<String> ids = Stream.generate(
                            () -> damaged(some.get(random.nextInt(3)).id.get()))
                    .limit(1 + random.nextInt(300))
                    .toList();
            Bytes rows = rowsOf(ids);
            ScannedRun run = new ScannedRun(KEY);
            Fingerprints atLeader = new Fingerprints();
            run.scan(round % 3 == 0 ? Bytes.of(rows.copy()) : gateway.pack(rows), atLeader);
            assertThat(listed(atLeader)).isEqualTo(fingerprintsByDefinition(rows));

            EventReader row = new EventReader(rows);
            for (int event = 0; row.next(); event++) {
                assertThat(run.idHash(event))
                        .isEqualTo(Partitioner.idHash(row.array(), row.idOffset(), row.idLength()));
            }

            EventBlock block = written(run, round % 2 == 0 ? ClusterVersion.SECOND : ClusterVersion.THIRD);
            List<String> read = new ArrayList<>();
            for (BlockReader event = BlockReader.alone(block); event.next(); ) {
                read.add(event.id());
            }
            assertThat(read).isEqualTo(ids);
            Fingerprints atFollower = new Fingerprints();
            BlockReader.alone(block).fingerprintAll(KEY, atFollower);
            assertThat(listed(atFollower)).isEqualTo(listed(atLeader));
        }
    }

    @Test
    void anIdThatBreaksALimitIsInvalidThoughItFitsAForm() {
        String uuid = uuid();
        Bytes rows = rowsOf(List.of(
                "z".repeat(36),
                "z".repeat(36),
                "z".repeat(36),
                "0" + uuid.substring(1, 35) + "_",
                "a".repeat(1025),
                "é"));
        // As only a client's own code could write them: a UUID as text, and broken UTF-8.
        byte[] damaged = rows.copy();
        String text = new String(damaged, ISO_8859_1);
        damaged[text.indexOf(uuid.substring(1, 35) + "_") + 34] = 'a';
        damaged[damaged.length - 1] = 'a';
        ScannedRun run = new ScannedRun(KEY);
        run.scan(new RunPacker().pack(Bytes.of(damaged)), new Fingerprints());
        new BlockWriter(KEY).number(run);
        assertThat(IntStream.range(0, run.count()).filter(event -> run.bucket(event) == ScannedRun.INVALID))
                .containsExactly(3, 4, 5);
    }

    /** From the rows alone, as every release has computed them. */
    private static List<String> fingerprintsByDefinition(Bytes rows) {
        List<String> all = new ArrayList<>();
        for (EventReader row = new EventReader(rows); row.next(); ) {
            byte[] array = row.array();
            long[] series = hashes(KEY.series, array, row.keyOffset(), row.seriesLength());
            long[] source = hashes(KEY.source, array, row.sourceKeyOffset(), row.sourceKeyLength());
            long[] id = row.hasPackedId()
                    ? new long[] {Words.at(array, row.idOffset()), Words.at(array, row.idOffset() + Long.BYTES)}
                    : hashes(KEY.textId, array, row.idOffset(), row.idLength());
            all.add(KEY.whole.high().hashLongLongLongToLong(series[0] + source[0], id[0], id[1]) + "/"
                    + KEY.whole.low().hashLongLongLongToLong(series[1] + source[1], id[0], id[1]));
        }
        return all;
    }

    private static long[] hashes(IdentityKey.Pair key, byte[] array, int offset, int length) {
        return new long[] {
            key.high().hashBytesToLong(array, offset, length), key.low().hashBytesToLong(array, offset, length)
        };
    }

    private String damaged(String id) {
        int at = random.nextInt(id.length());
        return switch (random.nextInt(12)) {
            case 0 -> id.substring(0, at) + text(ODD, 1) + id.substring(at + 1);
            case 1 -> id.substring(0, at + 1);
            case 2 -> id + text(ODD + HEX, random.nextInt(9));
            case 3 -> text(HEX, random.nextInt(900)) + id;
            default -> id;
        };
    }

    private static EventBlock written(List<String> ids) {
        ScannedRun run = new ScannedRun(KEY);
        run.scan(rowsOf(ids), new Fingerprints());
        return written(run, ClusterVersion.THIRD);
    }

    private static EventBlock written(ScannedRun run, int clusterVersion) {
        BlockWriter writer = new BlockWriter(KEY).at(clusterVersion);
        writer.number(run);
        writer.add(run, IntStream.range(0, run.count()).toArray(), run.count());
        return writer.take(true).copy();
    }

    private static Bytes rowsOf(List<String> ids) {
        return RandomEvents.encode(ids.stream()
                .map(id -> new Sample("t", "m", "s", id, 0, null, ""))
                .toList());
    }

    private String uuid() {
        return new UUID(random.nextLong(), random.nextLong()).toString();
    }

    private String text(String alphabet, int length) {
        return random.ints(length, 0, alphabet.length())
                .mapToObj(at -> alphabet.substring(at, at + 1))
                .collect(Collectors.joining());
    }
}
