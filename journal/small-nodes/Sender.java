import com.fasterxml.jackson.databind.ObjectMapper;
import dev.switchyard.client.api.Endpoints;
import dev.switchyard.load.*;
import dev.switchyard.load.generate.*;
import java.net.URI;
import java.time.Duration;
import java.util.*;

/** Sender KEY=VALUE...: a checked load that prints, each second, the figures of the last second and of the last ten. */
class Sender {
    public static void main(String[] words) throws Exception {
        Properties given = new Properties();
        given.load(new java.io.StringReader(String.join("\n", words)));
        java.util.function.ToIntBiFunction<String, Integer> number =
                (key, usual) -> Integer.parseInt(given.getProperty(key, usual.toString()));
        Shape meterline = new Shape()
                .prefix(given.getProperty("name"))
                .tenants(number.applyAsInt("tenants", 40_000))
                .fields(Shape.Fields.REGULAR)
                .sources(4000)
                .meters(4)
                .resent(0.01)
                .late(0.02)
                .early(0)
                .stray(number.applyAsInt("stray", 0) / 100.0)
                .decimals(3);
        int batch = number.applyAsInt("batch", 1000);
        LoadPlan plan = new LoadPlan(meterline)
                .via(LoadPlan.Via.valueOf(given.getProperty("via", "HTTP")))
                .rate(number.applyAsInt("rate", 300_000))
                .beginWith(new Pacer.Steps(
                        Collections.nCopies(number.applyAsInt("warm", 0), 200_000L), Duration.ofSeconds(1)))
                .threads(number.applyAsInt("threads", 2))
                .connections(number.applyAsInt("connections", 256))
                .gzipped(number.applyAsInt("gzipped", 0) / 100.0)
                .batch(batch, batch)
                .reads(number.applyAsInt("reads", 20))
                .recheckEvery(Duration.ofSeconds(10));
        List<URI> urls = Arrays.stream(given.getProperty("urls").split(",")).map(URI::create).toList();
        ObjectMapper json = new ObjectMapper();
        try (Load load = Load.start(new Endpoints(urls, given.getProperty("token"), null), plan)) {
            Deque<Stopwatch> tens = new ArrayDeque<>();
            long startMs = System.currentTimeMillis();
            for (int second = 1; second <= number.applyAsInt("for", 0); second++) {
                Stopwatch one = load.startStopwatch();
                tens.add(load.startStopwatch());
                Thread.sleep(Math.max(0, startMs + 1000L * second - System.currentTimeMillis()));
                Figures last = one.stop();
                Figures ten = tens.size() == 10 ? tens.remove().stop() : last;
                System.out.println(json.writeValueAsString(Map.of("at", System.currentTimeMillis() / 1e3, "one", last, "ten", ten)));
            }
            System.out.println(json.writeValueAsString(load.finish(Load.Until.SMALLEST_FINAL, Duration.ofSeconds(40))));
        }
        System.exit(0);
    }
}
