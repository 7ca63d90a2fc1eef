package dev.switchyard.simulator.check;

import dev.switchyard.core.revision.Target;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import dev.switchyard.simulator.world.World;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The restatements that operators have asked for, and what they were told. It knows nothing of how the ledger keeps them. */
public final class Restatements {
    /** One request, from its arrival at a node. */
    public final class Attempt {
        final String version;
        private final @Nullable String tenant;
        final Map<String, String> job;
        private final long beganMs;

        /** Until it is done, also the wider ones that it may have taken. */
        private List<Window> spans;

        private long endedMs = Long.MAX_VALUE;
        private boolean done;
        boolean onlyBackfills;

        private Attempt(Target asked, String version, Map<String, String> job) {
            this.version = version;
            this.job = job;
            tenant = asked.tenant();
            spans = widenings(asked.span());
            beganMs = world.nowMs();
        }

        private Attempt(Attempt old, boolean done) {
            version = old.version;
            job = old.job;
            tenant = old.tenant;
            spans = old.spans;
            beganMs = old.beganMs;
            endedMs = Math.min(old.endedMs, world.nowMs());
            onlyBackfills = old.onlyBackfills;
            this.done = done;
        }

        /** @param leftOut the windows that it reports to lie only partly in its span */
        public void done(Collection<String> leftOut) {
            spans = List.of(cutBy(spans.get(0))
                    .filter(cut -> !leftOut.contains(cut.toString()))
                    .reduce(spans.get(0), Restatements::covering));
            done = true;
            endedMs = world.nowMs();
        }

        /** It was told that nothing has changed. */
        public void refused() {
            attempts.remove(this);
            endedMs = world.nowMs();
            refused.add(this);
        }

        /** It has failed, or its node has crashed. Any part of it may be recorded. */
        public void inDoubt() {
            endedMs = Math.min(endedMs, world.nowMs());
        }

        boolean mayOverlap(Window window) {
            return spans.stream().anyMatch(span -> span.startS() < window.endS() && window.startS() < span.endS());
        }

        boolean mayCover(Window window) {
            return spans.stream().anyMatch(span -> holds(span, window));
        }

        boolean isCertainFor(During read) {
            return done && endedMs < read.beganMs();
        }
    }

    /** A restatement that has wholly taken effect. */
    record Applied(Window span, Map<String, String> job) {}

    private final World world;
    private final Settings settings;
    private final List<Attempt> attempts = new ArrayList<>();
    private final List<Attempt> refused = new ArrayList<>();

    Restatements(World world, Settings settings) {
        this.world = world;
        this.settings = settings;
    }

    public Attempt began(Target asked, String version, Map<String, String> job) {
        Attempt attempt = new Attempt(asked, version, job);
        attempts.add(attempt);
        return attempt;
    }

    /** Takes over those of a lost cluster that a cut from that time can hold. One that had not ended before it is in doubt. */
    void inherit(Restatements lost, During cut) {
        for (Attempt old : lost.attempts) {
            if (old.beganMs <= cut.endedMs()) {
                attempts.add(new Attempt(old, old.done && old.endedMs < cut.beganMs()));
            }
        }
        // It was under way in the cut, and goes on there without whatever ended it afterwards.
        lost.refused.stream()
                .filter(old -> old.beganMs <= cut.endedMs() && old.endedMs >= cut.beganMs())
                .forEach(old -> attempts.add(new Attempt(old, false)));
    }

    /** For {@code restate --later-backfills}, which changes no total. */
    public void handedOver(Target asked, String version, Map<String, String> job) {
        began(asked, version, job).onlyBackfills = true;
    }

    /** Those that may have touched the tenant's rows in the span by then. */
    List<Attempt> touching(Window span, String tenant, long byMs) {
        return attempts.stream()
                .filter(attempt -> attempt.beganMs <= Math.min(byMs, world.nowMs()) && attempt.mayOverlap(span))
                .filter(attempt -> attempt.tenant == null || attempt.tenant.equals(tenant))
                .toList();
    }

    /** Each order in which restatements of the span can have taken effect for a read; none if there are too many. One that is in doubt counts wholly or not at all. */
    Collection<List<Applied>> orders(Window span, String tenant, During read, int most) {
        List<Attempt> all = touching(span, tenant, read.endedMs()).stream()
                .filter(each -> !each.onlyBackfills)
                .toList();
        Set<Step> steps = Set.of(new Step(List.of(), all));
        for (int taken = 0; taken < all.size() && steps.size() <= most; taken++) {
            steps = steps.stream()
                    .flatMap(step -> step.next(read))
                    .collect(Collectors.toCollection(LinkedHashSet::new));
        }
        return steps.size() > most
                ? List.of()
                : steps.stream().map(Step::applied).toList();
    }

    private record Step(List<Applied> applied, List<Attempt> left) {
        Stream<Step> next(During read) {
            return left.stream()
                    .filter(first -> left.stream().noneMatch(other -> other.endedMs < first.beganMs))
                    .flatMap(first -> {
                        List<Attempt> rest = left.stream()
                                .filter(other -> !other.equals(first))
                                .toList();
                        Stream<Step> taken =
                                first.spans.stream().map(span -> new Step(with(new Applied(span, first.job)), rest));
                        return first.isCertainFor(read)
                                ? taken
                                : Stream.concat(Stream.of(new Step(applied, rest)), taken);
                    });
        }

        private List<Applied> with(Applied last) {
            return Stream.concat(applied.stream().filter(each -> !holds(last.span, each.span)), Stream.of(last))
                    .toList();
        }
    }

    private List<Window> widenings(Window asked) {
        List<Window> all = new ArrayList<>(List.of(asked));
        cutBy(asked).forEach(cut -> List.copyOf(all).forEach(span -> all.add(covering(span, cut))));
        return all.stream().distinct().toList();
    }

    private Stream<Window> cutBy(Window span) {
        return settings.windowsS().stream()
                .flatMap(sizeS ->
                        Stream.of(Window.containing(sizeS, span.startS()), Window.containing(sizeS, span.endS() - 1)))
                .filter(window -> !holds(span, window));
    }

    private static Window covering(Window one, Window other) {
        long fromS = Math.min(one.startS(), other.startS());
        return new Window(Math.max(one.endS(), other.endS()) - fromS, fromS);
    }

    static boolean holds(Window span, Window window) {
        return span.startS() <= window.startS() && window.endS() <= span.endS();
    }
}
