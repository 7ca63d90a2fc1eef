package dev.switchyard.load.send;

import com.github.luben.zstd.Zstd;
import dev.switchyard.load.generate.*;
import dev.switchyard.protocol.*;
import dev.switchyard.protocol.cloudevents.*;
import java.util.*;
import java.util.function.*;
import net.jpountz.lz4.*;

/** What LZ4 and Zstandard make of the JSON text of 4,000 events' rest. It needs lz4-java and zstd-jni. */
public final class Compression {
    static final int EVENTS = 4000;

    public static void main(String[] args) {
        for (Shape.Fields fields : List.of(Shape.Fields.REGULAR, Shape.Fields.VARYING)) {
            Shape shape = new Shape().fields(fields).sources(4000).decimals(3);
            Population population = new Population(shape);
            Batch batch = new Generator(shape, population, Settings.of(List.of(60L), 900, 300, 2, 1), 0).at(0, EVENTS);
            Bytes body = new CloudEventWriter(new NameTable.OfLoad(population)).write(batch);
            Encoder rests = new Encoder();
            for (EventReader event = new EventReader(CloudEvents.decodeJson(body, EVENTS).run()); event.next(); ) {
                rests.putBytes(event.rest());
            }
            byte[] text = rests.bytes().copy();
            LZ4Factory lz4 = LZ4Factory.nativeInstance();
            System.out.println(fields + ": " + text.length / EVENTS + " bytes of text");
            time("LZ4", text, lz4.fastCompressor()::compress, packed -> lz4.safeDecompressor().decompress(packed, text.length));
            for (int level : new int[] {-5, 1}) {
                time("Zstandard " + level, text, plain -> Zstd.compress(plain, level), packed -> Zstd.decompress(packed, text.length));
            }
        }
    }

    static void time(String name, byte[] text, UnaryOperator<byte[]> pack, UnaryOperator<byte[]> unpack) {
        long packNs = Long.MAX_VALUE;
        long unpackNs = Long.MAX_VALUE;
        int bytes = 0;
        for (int round = 0; round < 500; round++) {
            long t0 = System.nanoTime();
            byte[] packed = pack.apply(text);
            long t1 = System.nanoTime();
            unpack.apply(packed);
            unpackNs = Math.min(unpackNs, System.nanoTime() - t1);
            packNs = Math.min(packNs, t1 - t0);
            bytes = packed.length;
        }
        System.out.printf("  %s: %.1f bytes, pack %d ns, unpack %d ns%n", name, 1.0 * bytes / EVENTS, packNs / EVENTS, unpackNs / EVENTS);
    }
}
