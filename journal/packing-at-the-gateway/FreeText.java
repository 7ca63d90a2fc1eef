package dev.switchyard.load.send;

import com.github.luben.zstd.Zstd;
import dev.switchyard.core.block.*;
import dev.switchyard.load.generate.*;
import dev.switchyard.protocol.*;
import dev.switchyard.protocol.cloudevents.CloudEvents;
import java.util.*;
import java.util.function.UnaryOperator;
import net.jpountz.lz4.LZ4Factory;

/** What compressing small senders' blocks of 660 events would gain and cost. The libraries are those of the Kafka client. */
public final class FreeText {
    static final int EVENTS = 660;

    public static void main(String[] args) {
        Shape shape = new Shape().fields(Shape.Fields.VARYING).sources(4000).decimals(3);
        Population population = new Population(shape);
        Generator generator = new Generator(shape, population, Settings.of(List.of(60L), 900, 300, 2, 1), 0);
        CloudEventWriter json = new CloudEventWriter(new NameTable.OfLoad(population));
        BlockWriter writer = new BlockWriter(new IdentityKey(1, 2));
        List<byte[]> blocks = new ArrayList<>();
        while (blocks.size() < 200) {
            Bytes run = CloudEvents.decodeJson(json.write(generator.at(1_800_000_000_000L, EVENTS)), EVENTS).run();
            for (EventReader event = new EventReader(run); event.next(); ) {
                writer.add(event, new Fingerprints());
            }
            blocks.add(writer.take(false).events().copy());
        }
        LZ4Factory lz4 = LZ4Factory.fastestInstance();
        byte[] out = new byte[1 << 20];
        time("none", blocks, block -> block, block -> {});
        time("LZ4", blocks, lz4.fastCompressor()::compress, block -> lz4.safeDecompressor().decompress(block, out));
        time("Zstandard 1", blocks, block -> Zstd.compress(block, 1), block -> Zstd.decompress(out, block));
    }

    static void time(String name, List<byte[]> blocks, UnaryOperator<byte[]> pack, java.util.function.Consumer<byte[]> unpack) {
        long packNs = Long.MAX_VALUE, unpackNs = Long.MAX_VALUE, bytes = 0, events = (long) EVENTS * blocks.size();
        for (int round = 0; round < 20; round++) {
            long t0 = System.nanoTime();
            List<byte[]> packed = blocks.stream().map(pack).toList();
            long t1 = System.nanoTime();
            packed.forEach(unpack);
            unpackNs = Math.min(unpackNs, System.nanoTime() - t1);
            packNs = Math.min(packNs, t1 - t0);
            bytes = packed.stream().mapToLong(block -> block.length).sum();
        }
        System.out.printf("%s: %d bytes, %d ns to pack, %d to unpack%n", name, bytes / events, packNs / events, unpackNs / events);
    }
}
