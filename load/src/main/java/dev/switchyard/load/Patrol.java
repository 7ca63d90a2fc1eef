package dev.switchyard.load;

import dev.switchyard.load.generate.Pacer;
import dev.switchyard.load.verify.Verifier;
import dev.switchyard.load.verify.WindowProgress;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.LongConsumer;

/** Decides which windows to read, and when. Its loops run until their thread is interrupted. */
final class Patrol {
    private static final long ROUND_MS = 250;
    private static final long HEAD_START_MS = 500;
    private static final Duration LONG_POLL = Duration.ofSeconds(1);

    private final Settings settings;
    private final Verifier verifier;
    private final WindowReader reader;
    private volatile boolean sendingIsOver;

    Patrol(Settings settings, Verifier verifier, WindowReader reader) {
        this.settings = settings;
        this.verifier = verifier;
        this.reader = reader;
    }

    void sendingIsOver() {
        sendingIsOver = true;
    }

    /** Is already waiting when each window of one size closes, and reports how many ms it took to turn final. */
    void timeFinality(long sizeS, LongConsumer delays) throws InterruptedException {
        SplittableRandom random = new SplittableRandom(sizeS);
        for (Window window = Window.containing(sizeS, verifier.nowS()); ; window = new Window(sizeS, window.endS())) {
            long closesAtMs = settings.closesAtS(window) * 1000;
            Thread.sleep(Math.max(0, closesAtMs - HEAD_START_MS - System.currentTimeMillis()));
            boolean isFinal = false;
            while (!isFinal) {
                isFinal = reader.readTenant(window, random, LONG_POLL);
            }
            delays.accept(System.currentTimeMillis() - closesAtMs);
        }
    }

    /**
     * Reads all rows of each window when it turns final, when it seals, once more after the last event, and now and
     * then in between. A cheap read of one tenant tells when it is time.
     */
    void checkRows(Duration recheckEvery) throws InterruptedException {
        SplittableRandom random = new SplittableRandom(0);
        long recheckAtNs = System.nanoTime();
        while (true) {
            for (WindowProgress window : closed()) {
                if (awaitsNews(window) && !isDue(window)) {
                    reader.readTenant(window.window(), random, Duration.ZERO);
                }
            }
            for (WindowProgress window : closed()) {
                if (isDue(window)) {
                    reader.readAll(window.window());
                }
            }
            List<WindowProgress> amendable = closed().stream()
                    .filter(window -> window.checked().isFinal())
                    .toList();
            if (!amendable.isEmpty()) {
                WindowProgress any = amendable.get(random.nextInt(amendable.size()));
                reader.readTenant(any.window(), random, Duration.ZERO);
                if (!any.checkedAll() && System.nanoTime() - recheckAtNs >= 0) {
                    reader.readAll(any.window());
                    recheckAtNs = System.nanoTime() + recheckEvery.toNanos();
                }
            }
            Thread.sleep(ROUND_MS);
        }
    }

    /** Reads tenants at random moments, however long earlier reads take. */
    void sampleTenants(int perSecond) throws InterruptedException {
        SplittableRandom random = new SplittableRandom(perSecond);
        for (long dueNs = System.nanoTime(); ; dueNs += random.nextLong(2_000_000_000L / perSecond)) {
            Pacer.sleepUntil(dueNs);
            List<WindowProgress> readable =
                    closed().stream().filter(window -> !window.seen().sealed()).toList();
            if (!readable.isEmpty()) {
                reader.sampleTenant(
                        readable.get(random.nextInt(readable.size())).window(), random);
            }
        }
    }

    private List<WindowProgress> closed() {
        long nowS = verifier.nowS();
        return verifier.progress().stream()
                .filter(window -> settings.closesAtS(window.window()) <= nowS)
                .toList();
    }

    private boolean awaitsNews(WindowProgress window) {
        return !window.seen().isFinal()
                || settings.sealsAtS(window.window()) <= verifier.nowS()
                || (sendingIsOver && !window.checkedAll());
    }

    private boolean isDue(WindowProgress window) {
        return window.seen().isFinal() != window.checked().isFinal()
                || window.seen().sealed() != window.checked().sealed()
                || (sendingIsOver && window.seenAll() && !window.checkedAll());
    }
}
