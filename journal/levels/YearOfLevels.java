import dev.switchyard.job.LevelSource;
import com.fasterxml.jackson.databind.JsonNode;
import dev.switchyard.core.backup.*;
import dev.switchyard.core.control.cluster.Retention;
import dev.switchyard.core.ledger.reply.WindowHeader;
import dev.switchyard.core.rows.*;
import dev.switchyard.core.timeline.*;
import dev.switchyard.job.Aggregate;
import dev.switchyard.protocol.*;
import java.io.*;
import java.net.URI;
import java.net.http.*;
import java.nio.file.*;
import java.time.Instant;
import java.util.*;

/**
 * A year of hours in which 40,000 tenants each run 125 machines, and replace each every LIFE hours. With the jars of a build
 * on the class path, and END an hour's boundary in Unix seconds that is at least two hours ago:
 *
 * <pre>
 * java YearOfLevels.java END LIFE write FILE
 * switchyard up --await-restore --meters meters.json --dir DIR && switchyard restore FILE --nothing-lost --dir DIR
 * java YearOfLevels.java END LIFE read URL TOKEN FIRST_TENANT TENANTS MONTHS_BACK
 * java YearOfLevels.java END LIFE check EXPORT.jsonl MONTHS_BACK
 * </pre>
 */
public class YearOfLevels {
    static final int HOURS = 8760, MONTH = 744, TENANTS = 40_000, SLOTS = 125;
    static long firstS;
    static int life;

    public static void main(String[] args) throws Exception {
        firstS = Long.parseLong(args[0]) - 3600L * HOURS;
        life = Integer.parseInt(args[1]);
        switch (args[2]) {
            case "write" -> write(args[3]);
            case "read" -> read(args[3], args[4], Integer.parseInt(args[5]), Integer.parseInt(args[6]), Integer.parseInt(args[7]));
            default -> check(args[3], Integer.parseInt(args[4]));
        }
    }

    static long startS(int slot, int generation) {
        return firstS + 3600L * (slot % life + (long) generation * life) + slot % 3599;
    }

    static int vcpus(int slot, int generation) {
        return 1 + (slot + generation) % 16;
    }

    /** By bucket. */
    static Map<Integer, Encoder> changes(int hour) {
        Map<Integer, Encoder> blocks = new TreeMap<>();
        for (int slot = hour % life; slot < TENANTS * SLOTS; slot += life) {
            int generation = hour / life;
            add(slot, generation, startS(slot, generation), vcpus(slot, generation), blocks);
            if (generation > 0) {
                add(slot, generation - 1, startS(slot, generation), 0, blocks);
            }
        }
        return blocks;
    }

    static void add(int slot, int generation, long timeS, int vcpus, Map<Integer, Encoder> blocks) {
        String tenant = "t-" + slot % TENANTS;
        String member = LevelChange.member(timeS * 1_000_000_000, 0, "vm-" + slot + "-" + generation);
        RowKey key = new RowKey("vcpu_seconds", Aggregate.LEVEL, new TreeMap<>(Map.of("region", "r" + slot / TENANTS % 2)), member);
        Encoder block = blocks.computeIfAbsent(Partitioner.bucket(tenant), bucket -> new Encoder());
        new RowState().set(1, new Amount().set(vcpus, 0)).write(block.putRaw(key.seriesOf(tenant)));
    }

    static long right(int tenant, long fromS, long toS) {
        long value = 0;
        for (int slot = tenant; slot < TENANTS * SLOTS; slot += TENANTS) {
            for (int generation = 0; startS(slot, generation) < toS; generation++) {
                long seconds = Math.min(toS, startS(slot, generation + 1)) - Math.max(fromS, startS(slot, generation));
                value += vcpus(slot, generation) * Math.max(0, seconds);
            }
        }
        return value;
    }

    static void write(String file) throws IOException {
        Settings settings = Settings.of(List.of(60L, 3600L), 900, 300, 2, 6);
        long sealedS = firstS + 3600L * HOURS + 900;
        Routing routing = Timeline.founding("v1", false)
                .withLevels(new LevelMeters("v1", "v1-b0", 0, List.of(new LevelSource("vcpu_seconds", "vm", "vm_id, vcpus"))), settings)
                .routing();
        Era era = new Era(sealedS, routing, Map.of("v1", sealedS), Long.MIN_VALUE);
        try (OutputStream out = new BufferedOutputStream(new FileOutputStream(file))) {
            out.write(BackupFormat.preamble().copy());
            History history = new History(List.of(era), HOURS, Map.of(), 0, firstS);
            out.write(BackupFormat.frame(new BackupRecord.Start("year", settings, Retention.defaults(settings), history)).copy());
            for (int hour = 0; hour < HOURS; hour++) {
                Window window = new Window(3600, firstS + 3600L * hour);
                WindowHeader header = new WindowHeader(window, 1, true, window.endS() + 900, 2, hour + 1, List.of(), Map.of("v1", List.of("v1-b0")));
                out.write(BackupFormat.frame(new BackupRecord.Sealed(header, changes(hour).values().stream().map(Encoder::bytes).toList())).copy());
            }
            out.write(BackupFormat.frame(new BackupRecord.End(HOURS, Map.of())).copy());
        }
    }

    static long toS(int monthsBack) {
        return firstS + 3600L * (HOURS - MONTH * monthsBack);
    }

    static void read(String url, String token, int first, int tenants, int monthsBack) throws Exception {
        HttpClient http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
        double[] tookMs = new double[tenants];
        for (int i = 0; i < tenants; i++) {
            URI uri = URI.create("%s/v1/tenants/t-%d/usage?from=%s&to=%s"
                    .formatted(url, first + i, Instant.ofEpochSecond(toS(monthsBack + 1)), Instant.ofEpochSecond(toS(monthsBack))));
            long startNs = System.nanoTime();
            String body = http.send(HttpRequest.newBuilder(uri).header("Authorization", "Bearer " + token).build(), HttpResponse.BodyHandlers.ofString()).body();
            tookMs[i] = (System.nanoTime() - startNs) / 1e6;
            long billed = Json.MAPPER.readTree(body).path("adjusted_totals").findValues("value").stream().mapToLong(JsonNode::asLong).sum();
            if (billed != right(first + i, toS(monthsBack + 1), toS(monthsBack))) {
                throw new AssertionError(uri + " gave " + body);
            }
        }
        Arrays.sort(tookMs);
        System.out.printf("all exact; ms: p50 %.1f, p99 %.1f, max %.1f%n", tookMs[tenants / 2], tookMs[tenants * 99 / 100], tookMs[tenants - 1]);
    }

    static void check(String file, int monthsBack) throws IOException {
        long[] billed = new long[TENANTS];
        for (String line : Files.readAllLines(Path.of(file))) {
            JsonNode row = Json.MAPPER.readTree(line);
            billed[Integer.parseInt(row.get("tenant").asText().substring(2))] += row.get("value").asLong();
        }
        for (int tenant = 0; tenant < TENANTS; tenant++) {
            if (billed[tenant] != right(tenant, toS(monthsBack + 1), toS(monthsBack))) {
                throw new AssertionError("t-" + tenant + " is billed " + billed[tenant]);
            }
        }
        System.out.println("all exact");
    }
}
