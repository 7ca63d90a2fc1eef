package dev.switchyard.formats;

import dev.switchyard.core.block.BlockWriter;
import dev.switchyard.core.block.Fingerprints;
import dev.switchyard.core.block.IdentityKey;
import dev.switchyard.protocol.Bytes;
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
import org.junit.jupiter.api.Test;

/** The decoder decides numbers, and the hashes decide where a resend looks for its original. */
class GoldenEventsTest {
    @Test
    void theSameEventsGiveTheSameBytesHashesAndBlock() throws IOException {
        DecodedEvents decoded =
                CloudEvents.decodeLines(Bytes.of(Files.readAllBytes(Golden.FOLDER.resolve("events.jsonl"))), 100);
        Partitioner partitioner = new Partitioner(192, 6, 3);
        BlockWriter writer = new BlockWriter(new IdentityKey(1, 2));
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
        Encoder block = new Encoder();
        writer.take(false).write(block);
        lines.add("block " + HexFormat.of().formatHex(block.bytes().copy()));
        Golden.check("events.txt", lines);
    }
}
