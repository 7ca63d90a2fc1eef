package dev.switchyard.load.generate;

import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Verdict;
import java.util.SplittableRandom;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Makes one thread's events. The same shape, stream, clock and verdicts give the same events. */
public final class Generator {
    /** A resend has one more than its original. */
    public static final int MAX_UNITS = 10_000;

    private static final int KEPT_FOR_RESENDS = 4096;
    private static final long STRAY_MARGIN_MS = 7_200_000;
    private static final long TOO_LATE_MARGIN_MS = 60_000;
    /** Late and early events keep this far inside the limits, so that few are refused for time spent in a queue. */
    private static final double WITHIN_LIMIT = 0.9;

    private final Shape shape;
    private final Population population;
    private final Settings settings;
    private final SplittableRandom random;
    private final ToIntFunction<SplittableRandom> randomSeries;
    private final long[] sourceSkewMs;
    private final double unusualShare;
    /** Accepted events, replaced at random, so that resends come after every kind of delay. */
    private final Batch kept = new Batch(KEPT_FOR_RESENDS + 1);

    public Generator(Shape shape, Population population, Settings settings, int stream) {
        this.shape = shape;
        this.population = population;
        this.settings = settings;
        unusualShare = shape.lateShare + shape.earlyShare + shape.strayShare + shape.tooLateShare + shape.boundaryShare;
        Shape.require(unusualShare <= 1, "late, early, stray, too late and boundary events add up to more than 100%");
        SplittableRandom root = new SplittableRandom(shape.seed);
        sourceSkewMs =
                root.longs(shape.sources, -shape.skewMs, shape.skewMs + 1).toArray();
        random = Stream.generate(root::split).limit(stream + 1L).toList().get(stream);
        randomSeries = population::randomSeries;
    }

    private Generator(Generator parent, ToIntFunction<SplittableRandom> randomSeries) {
        shape = parent.shape;
        population = parent.population;
        settings = parent.settings;
        unusualShare = parent.unusualShare;
        sourceSkewMs = parent.sourceSkewMs;
        random = parent.random.split();
        this.randomSeries = randomSeries;
    }

    /** One with other ids, whose events are of the series that are drawn so. */
    Generator drawing(ToIntFunction<SplittableRandom> series) {
        return new Generator(this, series);
    }

    /** Replaces the events of a batch. Those that it held, if they were accepted, are where resends come from. */
    public void fill(Batch batch, int size, long nowMs) {
        for (int event = 0; event < size; event++) {
            if (random.nextDouble() < shape.resentShare
                    && (batch.verdict(event) == Verdict.ACCEPTED || isFirstStored(batch, event))) {
                resend(batch, event, nowMs);
            } else {
                create(batch, event);
                batch.timeMs[event] =
                        timeMs(nowMs + sourceSkewMs[population.source(batch.series[event], batch.idHigh[event])]);
            }
            batch.answer(event, Verdict.UNKNOWN, 0);
            batch.inDoubt[event] = false;
        }
        batch.size = size;
    }

    private static boolean isFirstStored(Batch batch, int event) {
        return batch.verdict(event) == Verdict.STORED && !batch.resent[event];
    }

    /** Now and then readies an answered batch to be sent again as it is, and says so. */
    public boolean repeats(Batch batch) {
        if (shape.repeatedShare == 0 || batch.size == 0 || random.nextDouble() >= shape.repeatedShare) {
            return false;
        }
        if (IntStream.range(0, batch.size).anyMatch(event -> batch.inDoubt[event])) {
            return false;
        }
        for (int event = 0; event < batch.size; event++) {
            batch.resentStored[event] |= isFirstStored(batch, event);
            batch.resent[event] |= batch.counts(event);
            batch.answer(event, Verdict.UNKNOWN, 0);
        }
        return true;
    }

    /** New events that all have one time. */
    public Batch at(long timeMs, int size) {
        Batch batch = new Batch(size);
        for (int event = 0; event < size; event++) {
            create(batch, event);
            batch.timeMs[event] = timeMs;
        }
        batch.size = size;
        return batch;
    }

    private void create(Batch batch, int event) {
        batch.series[event] = randomSeries.applyAsInt(random);
        batch.idHigh[event] = (random.nextLong() & ~0xF000L) | 0x4000L;
        batch.idLow[event] = (random.nextLong() >>> 2) | Long.MIN_VALUE;
        batch.units[event] = 1 + (((random.nextLong() >>> 32) * (MAX_UNITS - 1)) >>> 32);
        batch.resent[event] = false;
        batch.resentStored[event] = false;
    }

    private void resend(Batch batch, int event, long nowMs) {
        int slot = random.nextInt(KEPT_FOR_RESENDS);
        int spare = KEPT_FOR_RESENDS;
        kept.copy(spare, kept, slot);
        kept.copy(slot, batch, event);
        if (kept.loggedAtS[spare] > nowMs / 1000 - settings.latenessS() / 2) {
            batch.copy(event, kept, spare);
        }
        // Of two copies that differ, a stored one need not win.
        batch.resentStored[event] = batch.verdict(event) == Verdict.STORED;
        batch.units[event] += batch.resentStored[event] ? 0 : 1;
        batch.resent[event] = true;
    }

    private long timeMs(long clockMs) {
        double draw = random.nextDouble();
        return draw >= unusualShare ? clockMs : unusualTimeMs(clockMs, draw);
    }

    private long unusualTimeMs(long clockMs, double draw) {
        long latenessMs = settings.latenessS() * 1000;
        long futureMs = settings.maxFutureS() * 1000;
        if (draw < shape.lateShare) {
            return clockMs - (long) (random.nextDouble(WITHIN_LIMIT) * latenessMs);
        }
        if (draw < shape.lateShare + shape.earlyShare) {
            return clockMs + (long) (random.nextDouble(WITHIN_LIMIT) * futureMs);
        }
        if (draw < shape.lateShare + shape.earlyShare + shape.strayShare) {
            return clockMs + (random.nextBoolean() ? futureMs + STRAY_MARGIN_MS : -latenessMs - STRAY_MARGIN_MS);
        }
        if (draw < unusualShare - shape.boundaryShare) {
            return clockMs - latenessMs - random.nextLong(TOO_LATE_MARGIN_MS, STRAY_MARGIN_MS);
        }
        long sizeMs = settings.smallestS() * 1000;
        return (clockMs + sizeMs / 2) / sizeMs * sizeMs - random.nextInt(2);
    }
}
