package dev.switchyard.load;

import dev.switchyard.load.generate.Batch;
import dev.switchyard.load.generate.Generator;
import dev.switchyard.load.generate.Pacer;
import dev.switchyard.load.generate.TenantGroups;
import dev.switchyard.load.send.Sender;
import dev.switchyard.load.verify.Verifier;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;

/** Sends batches, and tells the verifier and the stopwatches of each. */
final class Traffic {
    private static final long VERIFY_EVERY_MS = 5;

    /** Verdicts wait here, so that no check holds up a socket and adds to the times that are measured. */
    private final Queue<Runnable> unverified = new ConcurrentLinkedQueue<>();

    private final Sender sender;
    private final Verifier verifier;
    private final List<Stopwatch> stopwatches;

    Traffic(Sender sender, Verifier verifier, List<Stopwatch> stopwatches) {
        this.sender = sender;
        this.verifier = verifier;
        this.stopwatches = stopwatches;
    }

    /** Sends until the thread is interrupted. The sender's backpressure bounds how many batches exist. */
    void run(LoadPlan plan, TenantGroups tenants, int stream) throws InterruptedException {
        Pacer pacer = new Pacer(plan.steps, plan.eventsPerS, plan.threads(), plan.burst);
        SplittableRandom sizes = new SplittableRandom(stream);
        int fewest = plan.fewestInBatch();
        int most = plan.mostInBatch();
        while (!Thread.interrupted()) {
            TenantGroups.Group group = tenants.next();
            Generator generator = group.generator();
            Queue<Batch> answered = group.answered();
            Batch batch = Objects.requireNonNullElseGet(answered.poll(), () -> new Batch(most));
            boolean repeats = generator.repeats(batch);
            int size = repeats ? batch.size : sizes.nextInt(fewest, most + 1);
            long dueNs = pacer.await(size);
            if (!repeats) {
                generator.fill(batch, size, System.currentTimeMillis());
            }
            send(batch, dueNs, () -> answered.add(batch));
        }
    }

    void send(Batch batch, long dueNs, Runnable done) throws InterruptedException {
        Verifier.Ticket ticket = verifier.sending();
        try {
            sender.send(batch, () -> {
                int accepted = accepted(batch);
                stopwatches.forEach(stopwatch -> stopwatch.acked(batch, accepted, dueNs));
                unverified.add(() -> {
                    verifier.answered(ticket, batch);
                    done.run();
                });
            });
        } catch (InterruptedException e) {
            verifier.withdraw(ticket);
            throw e;
        }
    }

    /** Hands verdicts to the verifier until the thread is interrupted. */
    void verify() throws InterruptedException {
        while (true) {
            verifyAnswered();
            Thread.sleep(VERIFY_EVERY_MS);
        }
    }

    void verifyAnswered() {
        for (Runnable next = unverified.poll(); next != null; next = unverified.poll()) {
            next.run();
        }
    }

    static int accepted(Batch batch) {
        int accepted = 0;
        for (int event = 0; event < batch.size; event++) {
            accepted += batch.counts(event) ? 1 : 0;
        }
        return accepted;
    }
}
