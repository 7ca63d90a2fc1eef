import dev.switchyard.client.*;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.*;
import java.util.concurrent.CompletableFuture;

/** URL TOKEN SECOND: sends the same 20,000 events with either release's client, and prints whether each counts. */
public class Send {
    public static void main(String[] args) throws Exception {
        Random r = new Random(1);
        List<CompletableFuture<SendResult>> results = new ArrayList<>();
        try (SwitchyardClient client = SwitchyardClient.builder().url(args[0]).token(args[1]).backfill(false).connect()) {
            for (int i = 0; i < 20_000; i++) {
                String uuid = new UUID(r.nextLong(), r.nextLong()).toString();
                String id = List.of(uuid, uuid.toUpperCase(), "evt_" + uuid, uuid.replace("-", ""), "%08d".formatted(i), "é" + i, i + "-").get(r.nextInt(7));
                Instant time = Instant.ofEpochSecond(Long.parseLong(args[2]) + r.nextInt(15), r.nextInt(1_000_000_000));
                UsageEvent event = UsageEvent.of("java", "m", "s", id, time, BigDecimal.valueOf(r.nextLong() >> r.nextInt(64), r.nextInt(20)))
                        .withData(new TreeMap<>(Map.of("k" + r.nextInt(3), id, "n", List.of(i, "\"\n😀"), "p", BigDecimal.valueOf(i, 2))));
                for (int copies = 1 + r.nextInt(10) / 9; copies > 0; copies--) results.add(client.send(event));
            }
        }
        System.out.println(results.stream().filter(each -> each.join().isCounted()).count() + " of " + results.size() + " count");
    }
}
