package dev.switchyard.server.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.switchyard.protocol.*;
import dev.switchyard.routing.*;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.AtomicLong;

/** One relay between 38 mock gateways and 31 mock leaders: its calls a second, and how long a run stays with it. */
public class RelayCalls {
    static final int LOGS = 31, GATEWAYS = 38, SECONDS = 10;

    public static void main(String[] args) throws Exception {
        for (int spreadMs : new int[] {5, 30}) {
            run(false, spreadMs);
            run(true, spreadMs);
        }
        System.exit(0);
    }

    static void run(boolean gathers, int spreadMs) throws Exception {
        ScheduledExecutorService loop = Executors.newScheduledThreadPool(1), world = Executors.newScheduledThreadPool(1);
        Partitioner partitioner = new Partitioner(LOGS, LOGS, 1);
        AtomicLong calls = new AtomicLong();
        // A leader cuts an entry each 50 ms, and commits it in 10.
        Carrier carrier = (address, runs) -> {
            calls.incrementAndGet();
            return runs.stream().map(run -> {
                int count = 0;
                for (EventReader event = new EventReader(run.events()); event.next(); ) count++;
                byte[] codes = new byte[count];
                Arrays.fill(codes, Verdict.ACCEPTED.code());
                CompletableFuture<Verdicts> answer = new CompletableFuture<>();
                world.schedule(() -> answer.complete(new Verdicts(Verdicts.Outcome.JUDGED, 1, codes)),
                        10 + Math.floorMod(-System.currentTimeMillis(), 50), MILLISECONDS);
                return answer;
            }).toList();
        };
        EventRouter router = new EventRouter(
                partitioner, GroupId::toString, carrier, RoutingPolicy.forGateway(Duration.ofSeconds(5), 1 << 28), loop);
        Relay relay = new Relay(router, loop);
        Map<Integer, Bytes> events = new HashMap<>();
        for (int tenant = 0; events.size() < LOGS; tenant++) {
            Bytes name = Bytes.of(("t" + tenant).getBytes(UTF_8));
            Encoder run = new Encoder();
            EventFormat.write(run, 1, name, name, name, name, new Amount(), Bytes.EMPTY);
            events.put(partitioner.log(Partitioner.bucket("t" + tenant), 0), run.bytes());
        }
        List<Long> stays = Collections.synchronizedList(new ArrayList<>());
        Random random = new Random(1);
        long firstMs = 100 + Math.floorMod(-10 - System.currentTimeMillis(), 100);
        for (int call = 0; call < SECONDS * 10 * GATEWAYS; call++) {
            Runnable gateway = () -> events.forEach((log, run) -> {
                long sentMs = System.currentTimeMillis();
                (gathers ? relay.submit(log, run) : router.submit(run, 1, Map.of()))
                        .thenRun(() -> stays.add(System.currentTimeMillis() - sentMs));
            });
            world.schedule(gateway, firstMs + call / GATEWAYS * 100 + random.nextInt(spreadMs), MILLISECONDS);
        }
        Thread.sleep(SECONDS * 1000 + 600);
        Collections.sort(stays);
        System.out.printf("gathers %b, arrivals within %d ms: %d calls/s, median %d ms, p99 %d ms%n", gathers, spreadMs,
                calls.get() / SECONDS, stays.get(stays.size() / 2), stays.get(stays.size() * 99 / 100));
    }
}
