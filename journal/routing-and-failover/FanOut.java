import dev.switchyard.client.internal.*;
import dev.switchyard.protocol.*;
import dev.switchyard.transport.*;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;

/**
 * One gateway's router against many mock nodes on loopback, each leading two partitions and accepting everything at once.
 * It sends requests of 100 events, and prints the CPU of the sending and the receiving threads apart.
 *
 * <pre>java -cp 'BUILD/lib/*' FanOut.java NODES EVENTS_PER_S...</pre>
 */
public class FanOut {
    public static void main(String[] args) throws Exception {
        int nodes = Integer.parseInt(args[0]);
        Network theirs = new Network(2);
        LongAdder calls = new LongAdder(), acked = new LongAdder(), waitedNs = new LongAdder();
        String[] addresses = new String[nodes];
        for (int node = 0; node < nodes; node++) {
            RpcServer server = new RpcServer(theirs.loops(), token -> true, 8 << 20, null);
            server.register(IngestProtocol.SUBMIT, request -> {
                calls.increment();
                return CompletableFuture.completedFuture(
                        new Answers(Run.decode(request).stream().map(FanOut::accept).toList(), 0).encode());
            });
            addresses[node] = "127.0.0.1:" + server.listen("127.0.0.1", 0);
        }
        Set<Long> receivers = new HashSet<>();
        theirs.loops().forEach(loop -> receivers.add(
                loop.submit(() -> Thread.currentThread().getId()).syncUninterruptibly().getNow()));
        Router router = new Router(2 * nodes, 4, group -> addresses[group.value() % nodes],
                new RpcCarrier(new RpcClient(new Network(1).loops(), "t", null)),
                RoutingPolicy.forGateway(Duration.ofSeconds(5), 256 << 20));
        Bytes[] bodies = new Bytes[4000];
        Arrays.setAll(bodies, FanOut::body);
        for (int arg = 1; arg < args.length; arg++) {
            int rate = Integer.parseInt(args[arg]);
            long[] before = null;
            for (int seconds : new int[] {arg == 1 ? 8 : 1, 4}) { // The first warms up.
                before = new long[] {calls.sum(), acked.sum(), waitedNs.sum(), cpu(receivers, false), cpu(receivers, true)};
                long startNs = System.nanoTime();
                for (long sent = 0; sent < (long) rate * seconds; sent += 100) {
                    long earlyNs = startNs + sent * 1_000_000_000 / rate - System.nanoTime();
                    if (earlyNs > 1_000_000) LockSupport.parkNanos(earlyNs);
                    long sentNs = System.nanoTime();
                    router.submit(bodies[(int) (sent / 100 % bodies.length)], 100, Map.of()).thenAccept(result -> {
                        acked.add(result.verdict(0) == Verdict.ACCEPTED ? 1 : 0);
                        waitedNs.add(System.nanoTime() - sentNs);
                    });
                }
            }
            double made = calls.sum() - before[0], done = acked.sum() - before[1];
            System.out.printf("%d nodes: %,.0f events/s, %,.0f calls/s, gateway %.2f cores, receivers %.1f us a call, ack %.0f ms%n",
                    nodes, done * 25, made / 4, (cpu(receivers, false) - before[3]) / 4e9,
                    (cpu(receivers, true) - before[4]) / made / 1e3, (waitedNs.sum() - before[2]) / done / 1e6);
        }
        System.exit(0);
    }

    static long cpu(Set<Long> receivers, boolean ofReceivers) {
        var threads = ManagementFactory.getThreadMXBean();
        return Arrays.stream(threads.getAllThreadIds()).filter(id -> receivers.contains(id) == ofReceivers)
                .map(threads::getThreadCpuTime).sum();
    }

    static Bytes body(int seed) {
        Random random = new Random(seed);
        Encoder run = new Encoder();
        for (int i = 0; i < 100; i++) {
            EventFormat.write(run, 0, text("tenant-" + random.nextInt(400_000)), text("egress_bytes"), text("edge-4"),
                    text(new UUID(random.nextLong(), random.nextLong()).toString()), new Amount().set(i, 0),
                    text("{\"data\":{\"region\":\"eu-west-1\"}}"));
        }
        return run.bytes();
    }

    static Bytes text(String text) {
        return Bytes.of(text.getBytes());
    }

    static Optional<Verdicts> accept(Run run) {
        int count = 0;
        for (EventReader event = new EventReader(run.events()); event.next(); ) count++;
        byte[] codes = new byte[count];
        Arrays.fill(codes, Verdict.ACCEPTED.code());
        return Optional.of(new Verdicts(Verdicts.Outcome.JUDGED, 1, codes));
    }
}
