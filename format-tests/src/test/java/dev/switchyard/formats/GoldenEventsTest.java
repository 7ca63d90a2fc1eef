package dev.switchyard.formats;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.block.BlockReader;
import dev.switchyard.core.block.BlockWriter;
import dev.switchyard.core.block.EventBlock;
import dev.switchyard.core.block.Fingerprints;
import dev.switchyard.core.block.IdentityKey;
import dev.switchyard.core.block.RunPacker;
import dev.switchyard.core.block.ScannedRun;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.ClusterVersion;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.EventReader;
import dev.switchyard.protocol.Partitioner;
import dev.switchyard.protocol.cloudevents.CloudEvents;
import dev.switchyard.protocol.cloudevents.DecodedEvents;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The decoder decides numbers, and the hashes decide where a resend looks for its original. */
class GoldenEventsTest {
    private static final IdentityKey KEY = new IdentityKey(1, 2);

    @Test
    void theSameEventsGiveTheSameBytesHashesAndBlock() throws IOException {
        DecodedEvents decoded = decoded();
        Partitioner partitioner = new Partitioner(192, 6, 3);
        BlockWriter writer = new BlockWriter(KEY);
        Fingerprints prints = new Fingerprints();
        List<String> lines =
                new ArrayList<>(List.of("invalid " + decoded.problems().keySet()));
        for (EventReader event = new EventReader(decoded.run()); event.next(); ) {
            writer.add(event, prints);
            int last = prints.size() - 1;
            lines.add("%s: bucket %d, log %d, fingerprint %016x%016x, bytes %s"
                    .formatted(
                            event.id(),
                            event.bucket(),
                            partitioner.log(event),
                            prints.high(last),
                            prints.low(last),
                            HexFormat.of().formatHex(event.array(), event.offset(), event.offset() + event.length())));
        }
        lines.add("packed "
                + HexFormat.of().formatHex(new RunPacker().pack(decoded.run()).copy()));
        lines.add("block " + hex(writer.take(false)));
        lines.add("block at version 2 " + hex(written(ClusterVersion.SECOND)));
        Golden.check("events.txt", lines);
    }

    /** Nothing writes that file again. */
    @Test
    void theBlockThatRelease06MadeOfThemReadsAsTodaysDo() throws IOException {
        byte[] stored = HexFormat.of()
                .parseHex(
                        Files.readString(Golden.FOLDER.resolve("block-0.6.txt")).strip());
        assertThat(listed(EventBlock.read(new Decoder(Bytes.of(stored)))))
                .hasSize(decoded().validCount())
                .isEqualTo(listed(written(ClusterVersion.SECOND)))
                .isEqualTo(listed(written(ClusterVersion.NEWEST)));
    }

    private static DecodedEvents decoded() throws IOException {
        return CloudEvents.decodeLines(Bytes.of(Files.readAllBytes(Golden.FOLDER.resolve("events.jsonl"))), 100);
    }

    private static EventBlock written(int clusterVersion) throws IOException {
        ScannedRun run = new ScannedRun(KEY);
        run.scan(decoded().run(), new Fingerprints());
        BlockWriter writer = new BlockWriter(KEY).at(clusterVersion);
        writer.number(run);
        writer.add(run, IntStream.range(0, run.count()).toArray(), run.count());
        return writer.take(false);
    }

    private static List<String> listed(EventBlock block) {
        Fingerprints prints = new Fingerprints();
        BlockReader.alone(block).fingerprintAll(KEY, prints);
        List<String> events = new ArrayList<>();
        for (BlockReader event = BlockReader.alone(block); event.next(); ) {
            events.add(List.of(
                            event.tenant(),
                            event.meter(),
                            event.source(),
                            event.id(),
                            event.time(),
                            event.data(),
                            new String(event.rest().copy(), UTF_8),
                            prints.high(event.position()))
                    .toString());
        }
        return events;
    }

    private static String hex(EventBlock block) {
        Encoder out = new Encoder();
        block.write(out);
        return HexFormat.of().formatHex(out.bytes().copy());
    }
}
