import dev.switchyard.core.block.*;
import dev.switchyard.protocol.*;
import dev.switchyard.protocol.cloudevents.*;
import java.io.*;
import java.nio.charset.StandardCharsets;
import java.util.*;
import java.util.stream.IntStream;

/**
 * Takes the bodies of odd_events.py from JSON to a stored block, and prints each event as a job would see it, with its
 * fingerprint. It runs with the jars of 0.6 too, and the output must be the same. Argument: 0 for 0.6, or a cluster version.
 */
public class Decode {
    public static void main(String[] args) throws Exception {
        int version = Integer.parseInt(args[0]);
        var in = new DataInputStream(new BufferedInputStream(System.in));
        var out = new PrintStream(new BufferedOutputStream(System.out), false, StandardCharsets.UTF_8);
        IdentityKey key = new IdentityKey(1, 2);
        BlockWriter writer = new BlockWriter(key);
        Object packer = version == 3 ? Class.forName("dev.switchyard.core.block.RunPacker").getConstructor().newInstance() : null;
        if (version > 0) BlockWriter.class.getMethod("at", int.class).invoke(writer, version);
        var names = dev.switchyard.core.block.Dictionary.empty();
        PieceTable table = new PieceTable(1);
        ScannedRun scanned = new ScannedRun(key);
        Encoder rows = new Encoder();
        Random random = new Random(1);
        for (int n = 0, lines; (lines = in.read()) >= 0; n++) {
            byte[] text = in.readNBytes(in.readInt());
            // A pooled buffer still holds the last request after this one's end.
            byte[] array = Arrays.copyOf(text, text.length + random.nextInt(2) * random.nextInt(300));
            for (int i = text.length; i < array.length && text.length > 0; i++) array[i] = text[i % text.length];
            if (n % 500 == 0) table = new PieceTable(n + 2);
            out.println("body " + n);
            Bytes body = new Bytes(array, 0, text.length);
            int most = n % 97 == 0 ? 29 + n % 2 : 100_000;
            DecodedEvents decoded;
            try {
                decoded = lines == 1 ? CloudEvents.decodeLines(body, most, rows, table) : CloudEvents.decodeJson(body, most, rows, table);
            } catch (MalformedException | TooManyEventsException e) {
                out.println(e);
                continue;
            }
            out.println(decoded.count() + " " + decoded.problems());
            if (decoded.validCount() == 0) continue;
            Bytes run = Bytes.of(table.ended(decoded.run()).copy());
            if (packer != null && n % 4 != 0) run = (Bytes) packer.getClass().getMethod("pack", Bytes.class).invoke(packer, run);
            if (packer != null && n % 8 == 1) run = (Bytes) Class.forName("dev.switchyard.core.block.PackedRun").getMethod("rows", Bytes.class).invoke(null, run);
            Fingerprints sent = new Fingerprints(), stored = new Fingerprints();
            scanned.scan(run, sent);
            writer.number(scanned);
            int[] chosen = IntStream.range(0, scanned.count()).filter(i -> scanned.bucket(i) != ScannedRun.INVALID && random.nextInt(8) > 0).toArray();
            writer.add(scanned, chosen, chosen.length);
            Encoder entry = new Encoder();
            writer.take(n % 50 == 0).write(entry);
            EventBlock block = EventBlock.read(new Decoder(Bytes.of(entry.bytes().copy())));
            names = names.with(block);
            new BlockReader(block, names).fingerprintAll(key, stored);
            int i = 0;
            for (BlockReader e = new BlockReader(block, names); e.next(); i++) {
                out.println(Arrays.asList(e.tenant(), e.meter(), e.source(), e.id(), e.time(), e.value().toBigDecimal(), e.data(), e.attribute("z"),
                        new String(e.rest().copy(), StandardCharsets.UTF_8), sent.high(chosen[i]), stored.high(i), stored.low(i),
                        scanned.bucket(chosen[i])));
            }
        }
        out.flush();
    }
}
