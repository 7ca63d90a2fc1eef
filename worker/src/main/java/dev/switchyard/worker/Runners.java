package dev.switchyard.worker;

import dev.switchyard.core.timeline.Lane;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;

/** Gives each run a thread. Two roles never share one, so no owner waits for a slow shadow. One thread uses it. */
final class Runners {
    private static final int MOST_FOR_A_ROLE = Math.min(8, Runtime.getRuntime().availableProcessors());

    private final Supplier<Runner> newRunner;
    private final List<Runner> all = new CopyOnWriteArrayList<>();
    private final Map<Lane.Role, List<Runner>> byRole = new EnumMap<>(Lane.Role.class);
    private final Map<Long, Runner> byAttempt = new HashMap<>();

    Runners(Supplier<Runner> newRunner) {
        this.newRunner = newRunner;
    }

    /** Any thread may read it. */
    List<Runner> all() {
        return all;
    }

    Runner open(long attempt, Lane.Role role) {
        List<Runner> own = byRole.computeIfAbsent(role, first -> new ArrayList<>());
        if (own.size() < MOST_FOR_A_ROLE && byAttempt.values().containsAll(own)) {
            Runner added = newRunner.get();
            own.add(added);
            all.add(added);
            new Thread(added, "job-" + all.size()).start();
        }
        Runner chosen = Collections.min(own, Comparator.comparingInt(this::runsOf));
        byAttempt.put(attempt, chosen);
        return chosen;
    }

    private int runsOf(Runner runner) {
        return Collections.frequency(byAttempt.values(), runner);
    }

    Runner of(long attempt) {
        return Objects.requireNonNull(byAttempt.get(attempt));
    }

    Runner close(long attempt) {
        return Objects.requireNonNull(byAttempt.remove(attempt));
    }
}
