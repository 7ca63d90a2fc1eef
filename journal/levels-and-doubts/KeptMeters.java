import dev.switchyard.job.Job;
import dev.switchyard.job.Meters;
import dev.switchyard.job.testing.JobTester;
import dev.switchyard.job.testing.TestEvent;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;

/** Does a collection tell the jobs that will add late? Run it with the job API on the class path. */
public class KeptMeters {
    static final AtomicReference<Meters> FIELD = new AtomicReference<>();
    static final ThreadLocal<Meters> LOCAL = new ThreadLocal<>();
    static final List<Meters> BATCH = new ArrayList<>();

    public static void main(String[] args) {
        probe("sound, plain", (event, meters) -> meters.addAsSent());
        probe("sound, parallel", (event, meters) -> IntStream.range(0, 99).parallel().forEach(i -> meters.addAsSent()));
        probe("sound, field", (event, meters) -> FIELD.updateAndGet(old -> meters).addAsSent());
        probe("sound, thread-local", (event, meters) -> {
            LOCAL.set(meters);
            LOCAL.get().addAsSent();
        });
        probe("faulty, batching", (event, meters) -> BATCH.add(meters));
    }

    static void probe(String name, Job job) {
        AtomicReference<WeakReference<Meters>> given = new AtomicReference<>();
        Job watched = (event, meters) -> {
            given.set(new WeakReference<>(meters));
            job.process(event, meters);
        };
        JobTester.of(() -> watched).run(TestEvent.of("acme", "calls", 1));
        long beganNanos = System.nanoTime();
        System.gc();
        System.out.printf("%s: kept %b, %d ms%n", name, given.get().get() != null, (System.nanoTime() - beganNanos) / 1_000_000);
    }
}
