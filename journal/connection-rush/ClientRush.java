import dev.switchyard.client.*;
import dev.switchyard.client.internal.*;
import dev.switchyard.protocol.*;
import dev.switchyard.transport.*;
import java.net.URI;
import java.nio.file.Path;
import java.time.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.LongAdder;

/**
 * 3,000 TLS connections to a local cluster's client ports, each sending 700 KB and then resting for a second, for 45 s.
 * Meanwhile a new client connects and sends one event, again and again.
 *
 * <pre>java -cp 'BUILD/lib/*' ClientRush.java CA_FILE TOKEN URL...</pre>
 */
public class ClientRush {
    static final Map<String, LongAdder> OUTCOMES = new ConcurrentSkipListMap<>();

    public static void main(String[] args) throws Exception {
        Encoder run = new Encoder();
        Bytes name = Bytes.of("rush".getBytes());
        while (run.size() < 700_000) {
            EventFormat.write(run, System.currentTimeMillis() * 1_000_000, name, name, name,
                    Bytes.of(UUID.randomUUID().toString().getBytes()), new Amount(), Bytes.of(("{\"a\":\"" + "x".repeat(200) + "\"}").getBytes()));
        }
        Bytes[] request = Run.encode(List.of(new Run(Partitioner.bucket("rush") % 6, run.bytes())));
        Network network = new Network(4);
        var tls = Tls.client(Path.of(args[0]));
        for (int sender = 0; sender < 3000; sender++) {
            URI node = URI.create(args[2 + sender % (args.length - 2)]);
            send(new RpcClient(network.loops(), args[1], tls), node.getHost() + ":" + (node.getPort() + 1), request);
        }
        for (long endMs = System.currentTimeMillis() + 45_000; System.currentTimeMillis() < endMs; Thread.sleep(2000)) {
            long startMs = System.currentTimeMillis();
            try (var client = SwitchyardClient.builder().url(args[2]).token(args[1]).ca(Path.of(args[0]))
                    .giveUpAfter(Duration.ofSeconds(10)).connect()) {
                var result = client.send(UsageEvent.of("calm", "m", "s", "" + startMs, Instant.now(), 1)).join();
                System.out.print(result.verdict() + " in " + (System.currentTimeMillis() - startMs) + " ms; ");
            } catch (SwitchyardException e) {
                System.out.print("no connection; ");
            }
        }
        System.out.println("\n" + OUTCOMES);
        System.exit(0);
    }

    static void send(Rpc rpc, String address, Bytes[] request) {
        rpc.call(address, IngestProtocol.SUBMIT, Duration.ofSeconds(10), request).whenComplete((reply, failure) -> {
            String outcome = failure == null ? "answered" : failure.getMessage().replace(address, "");
            OUTCOMES.computeIfAbsent(outcome, unused -> new LongAdder()).increment();
            CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS).execute(() -> send(rpc, address, request));
        });
    }
}
