package dev.switchyard.worker;

import dev.switchyard.job.Event;
import dev.switchyard.job.Job;
import dev.switchyard.job.Meters;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;

/**
 * Catches a job that keeps state. It has an instance of its own, which sees only a sample of the events, and each of those twice.
 * So it never has the history of the instance that bills. See journal/stateful-jobs.md.
 */
final class Witness {
    /** While checks take under a thousandth of the time, every second event gets one. */
    private static final int TIME_PER_CHECKING = 1000;

    /** The first checks load classes and are interpreted, so they have more credit. */
    private static final int SLOW_CHECKS = 1000;

    private static final long FIRST_CREDIT_NANOS = 1_000_000_000;
    private static final long MOST_CREDIT_NANOS = 50_000_000;
    private static final long MOST_DEBT_NANOS = 1_000_000;
    /** Twice the mean number of events between checks, once there is no credit. */
    private static final int MOST_UNCHECKED = 2048;

    /** Any further ones are sampled as one. */
    private static final int MOST_TYPES = 32;

    /** Each type of event is sampled by itself, so that a rare one does not hide among busy ones. */
    private static final class Type {
        long sinceSample;
        long unchecked;
        long sampledAt;

        /** Lets its own share pass of so many events of all types, of which there have been that many so far. */
        void letPass(int ofAll, long events) {
            unchecked = ofAll * sinceSample / (events - sampledAt);
            sinceSample = 0;
            sampledAt = events;
        }
    }

    private final Job own;
    private final Consumer<IllegalStateException> onDifference;
    private final RandomGenerator random;
    private final LongSupplier nanos;
    private final Lock inUse = new ReentrantLock();
    private long checks;
    private long creditNanos = FIRST_CREDIT_NANOS;
    private long creditedAtNanos;

    Witness(Job own, Consumer<IllegalStateException> onDifference, RandomGenerator random, LongSupplier nanos) {
        this.own = own;
        this.onDifference = onDifference;
        this.random = random;
        this.nanos = nanos;
        creditedAtNanos = nanos.getAsLong();
    }

    /** That job, but it throws on an event for which the witness adds anything else. */
    Job watching(Job billing) {
        return new Job() {
            private final Map<String, Type> types = new HashMap<>();
            private final Type others = new Type();
            private long events;

            @Override
            public void process(Event event, Meters meters) {
                Type type = types.size() < MOST_TYPES
                        ? types.computeIfAbsent(event.meter(), first -> new Type())
                        : types.getOrDefault(event.meter(), others);
                events++;
                if (++type.sinceSample <= type.unchecked || !inUse.tryLock()) {
                    billing.process(event, meters);
                    return;
                }
                try {
                    type.letPass(sample(billing, event, meters), events);
                } finally {
                    inUse.unlock();
                }
            }
        };
    }

    /** Returns how many events to let pass. */
    private int sample(Job billing, Event event, Meters meters) {
        if (random.nextBoolean()) {
            billing.process(event, meters);
            return 0;
        }
        long beganAtNanos = nanos.getAsLong();
        MeterCalls billed = new MeterCalls(meters);
        billing.process(event, billed.meters());
        // A job that has caught a refusal would go another way here, where nothing is refused.
        if (!billed.wasAnyRefused()) {
            requireSame(billed, event);
            requireSame(billed, event);
        }
        long earnedNanos = (beganAtNanos - creditedAtNanos) / TIME_PER_CHECKING;
        creditedAtNanos = nanos.getAsLong();
        long mostNanos = ++checks < SLOW_CHECKS ? FIRST_CREDIT_NANOS : MOST_CREDIT_NANOS;
        creditNanos = Math.max(
                -MOST_DEBT_NANOS, Math.min(mostNanos, creditNanos + earnedNanos) - (creditedAtNanos - beganAtNanos));
        return creditNanos > 0 ? 0 : random.nextInt(MOST_UNCHECKED);
    }

    private void requireSame(MeterCalls billed, Event event) {
        MeterCalls again = new MeterCalls(null);
        try {
            own.process(event, again.meters());
        } catch (RuntimeException e) {
            throw differs(event, billed, "threw " + e);
        }
        if (!again.areSameAs(billed)) {
            throw differs(event, billed, "added " + again);
        }
    }

    private IllegalStateException differs(Event event, MeterCalls billed, String otherwise) {
        IllegalStateException difference = new IllegalStateException(
                ("the job keeps state, or depends on more than the event and its settings: for event %s of tenant %s at %s"
                                + " it added %s, and another instance %s")
                        .formatted(event.id(), event.tenant(), event.time(), billed, otherwise));
        onDifference.accept(difference);
        return difference;
    }
}
