import dev.switchyard.core.backup.*;
import dev.switchyard.core.control.cluster.Retention;
import dev.switchyard.core.ledger.reply.WindowHeader;
import dev.switchyard.core.timeline.*;
import dev.switchyard.protocol.*;
import java.io.*;
import java.net.URI;
import java.net.http.*;
import java.time.Instant;
import java.util.*;
import java.util.stream.LongStream;

/**
 * Times reads of a tenant's month of hours. With the jars of a build on the class path:
 *
 * <pre>
 * java MonthOfHours.java write FILE          # 744 sealed hours of 40,000 tenants, each amended 900 times
 * switchyard up --await-restore --stock-job --dir DIR && switchyard restore FILE --nothing-lost --dir DIR
 * java MonthOfHours.java read URL TOKEN 600  # while switchyard load runs, within the same hour
 * </pre>
 */
public class MonthOfHours {
    static final int HOURS = 744;
    static final int TENANTS = 40_000;
    static final long END_S = Instant.now().getEpochSecond() / 3600 * 3600 - 3600;
    static final long FIRST_S = END_S - 3600L * HOURS;

    public static void main(String[] args) throws Exception {
        if (args[0].equals("write")) {
            write(args[1]);
        } else {
            read(args[1], args[2], Integer.parseInt(args[3]));
        }
    }

    static long value(int tenant, long hour) {
        return tenant * 7919L + hour * 104_729;
    }

    static void write(String file) throws IOException {
        Settings settings = Settings.of(List.of(60L, 3600L), 900, 300, 2, 6);
        Era era = new Era(END_S + 900, new Routing(List.of(Epoch.first("v1"))), Map.of("v1", END_S + 900), Long.MIN_VALUE);
        try (OutputStream out = new BufferedOutputStream(new FileOutputStream(file))) {
            out.write(BackupFormat.preamble().copy());
            History history = new History(List.of(era), HOURS, Map.of(), 0);
            frame(new BackupRecord.Start("month", settings, Retention.defaults(settings), history), out);
            for (int hour = 0; hour < HOURS; hour++) {
                Window window = new Window(3600, FIRST_S + 3600L * hour);
                Map<Integer, Encoder> blocks = new TreeMap<>();
                for (int tenant = 0; tenant < TENANTS; tenant++) {
                    Encoder block = blocks.computeIfAbsent(Partitioner.bucket("old-" + tenant), bucket -> new Encoder());
                    for (String meter : List.of("egress_bytes", "requests", "cpu_seconds", "storage_bytes")) {
                        block.putString("old-" + tenant).putString(meter).putVarint(1 + tenant % 5000);
                        new Amount().set(value(tenant, hour), 0).write(block);
                    }
                }
                List<Long> amended = LongStream.rangeClosed(window.endS() + 3, window.endS() + 900).boxed().toList();
                WindowHeader header = new WindowHeader(
                        window, 1 + amended.size(), true, window.endS() + 900, 1, hour + 1, amended, Map.of("v1", List.of("v1-b0")));
                frame(new BackupRecord.Sealed(header, blocks.values().stream().map(Encoder::bytes).toList()), out);
            }
            frame(new BackupRecord.End(HOURS, Map.of()), out);
        }
    }

    static void frame(BackupRecord record, OutputStream out) throws IOException {
        Encoder frame = new Encoder();
        BackupFormat.writeFrame(record, frame);
        out.write(frame.array(), 0, frame.size());
    }

    static void read(String url, String token, int reads) throws Exception {
        HttpClient http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
        Random random = new Random();
        double[] tookMs = new double[reads];
        for (int i = 0; i < reads; i++) {
            int tenant = random.nextInt(TENANTS);
            URI uri = URI.create("%s/v1/tenants/old-%d/usage?window=1h&from=%s&to=%s"
                    .formatted(url, tenant, Instant.ofEpochSecond(FIRST_S), Instant.ofEpochSecond(END_S)));
            long startNs = System.nanoTime();
            byte[] body = http.send(
                            HttpRequest.newBuilder(uri).header("Authorization", "Bearer " + token).build(),
                            HttpResponse.BodyHandlers.ofByteArray())
                    .body();
            tookMs[i] = (System.nanoTime() - startNs) / 1e6;
            long sum = LongStream.range(0, HOURS).map(hour -> value(tenant, hour)).sum();
            if (!Json.MAPPER.readTree(body).get("totals").findValuesAsText("sum").equals(Collections.nCopies(4, "" + sum))) {
                throw new AssertionError("wrong total for " + uri);
            }
            Thread.sleep(random.nextInt(150));
        }
        System.out.printf("first %.0f ms; ", tookMs[0]);
        Arrays.sort(tookMs);
        System.out.printf("p50 %.0f, p99 %.0f, max %.0f%n", tookMs[reads / 2], tookMs[reads * 99 / 100], tookMs[reads - 1]);
    }
}
