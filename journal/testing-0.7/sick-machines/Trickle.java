import dev.switchyard.client.SwitchyardClient;
import dev.switchyard.client.UsageEvent;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalTime;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;

/** Trickle URL CA TOKEN SECONDS: sends 50 events a second for many tenants, and prints each second's verdicts. */
public final class Trickle {
    public static void main(String[] args) throws Exception {
        Map<String, Integer> verdicts = new ConcurrentHashMap<>();
        SwitchyardClient client = SwitchyardClient.builder()
                .url(args[0])
                .ca(java.nio.file.Path.of(args[1]))
                .token(args[2])
                .giveUpAfter(Duration.ofSeconds(60))
                .connect();
        for (int i = 1; i <= 50 * Integer.parseInt(args[3]); i++) {
            String id = UUID.randomUUID().toString();
            client.send(UsageEvent.of("trickle-" + i, "calls", "trickle", id, Instant.now(), 1))
                    .thenAccept(result -> verdicts.merge(result.verdict().toString(), 1, Integer::sum));
            Thread.sleep(20);
            if (i % 50 == 0) {
                System.out.println(LocalTime.now().withNano(0) + " sent " + i + ", so far " + new TreeMap<>(verdicts));
            }
        }
        System.exit(0);
    }
}
