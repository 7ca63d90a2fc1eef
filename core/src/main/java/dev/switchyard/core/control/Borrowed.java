package dev.switchyard.core.control;

import dev.switchyard.core.worker.Build;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The parts of a version's build that were taken from another version, in place of its own. While any is left, a ramp to
 * the version ships the old code under the new name.
 *
 * @param from the version that they came from
 * @param jar whether its own jar was another one
 * @param settings the keys for which it had other values, or none
 * @param chosen whether an operator named that code with {@code patch --like}, so that a ramp only says so and is not refused
 */
public record Borrowed(String from, boolean jar, List<String> settings, boolean chosen) {
    private static final int MOST_KEYS_NAMED = 5;

    /** Once the version runs the model's code. A trial is its own code too, though it never ran. */
    static Borrowed by(JobVersion version, JobVersion model) {
        Build taken = model.build();
        Borrowed earlier = version.borrowed();
        boolean jar = earlier != null && earlier.jar;
        Set<String> keys = new TreeSet<>(earlier == null ? List.of() : earlier.settings);
        for (Build own : Stream.concat(Stream.of(version.build()), Stream.ofNullable(version.trial()))
                .toList()) {
            jar |= !Objects.equals(own.jarSha256(), taken.jarSha256());
            Stream.concat(own.settings().keySet().stream(), taken.settings().keySet().stream())
                    .filter(key -> !Objects.equals(
                            own.settings().get(key), taken.settings().get(key)))
                    .forEach(keys::add);
        }
        return new Borrowed(model.name(), jar, List.copyOf(keys), false);
    }

    Borrowed chosen(boolean byOperator) {
        return new Borrowed(from, jar, settings, byOperator);
    }

    /** For the reply to a ramp. */
    static String clause(JobVersion version) {
        Borrowed borrowed = version.borrowed();
        return borrowed != null && borrowed.any()
                ? "; %s runs %s's code, and not what it was deployed with".formatted(version.name(), borrowed.from)
                : "";
    }

    /** What a patch names is the operator's choice, even if it is what the version runs already. */
    Borrowed without(Command.Patch patch) {
        return new Borrowed(
                from,
                jar && patch.jarSha256() == null,
                settings.stream()
                        .filter(key -> !patch.settings().containsKey(key))
                        .toList(),
                chosen);
    }

    public boolean any() {
        return jar || !settings.isEmpty();
    }

    /** Why the version may get no more traffic; null if it may. */
    public static @Nullable String objection(ControlState state, JobVersion version) {
        Borrowed borrowed = version.borrowed();
        if (borrowed != null) {
            return borrowed.any() && !borrowed.chosen
                    ? objection(version.name(), borrowed.from, borrowed.options())
                    : null;
        }
        // Before cluster version 3, only the trail says so.
        String patched = version.name() + " to " + VersionRules.describe(version.build()) + VersionRules.LIKE;
        return state.trail.stream()
                .filter(entry ->
                        entry.action().equals("patch") && entry.detail().startsWith(patched))
                .findAny()
                .map(entry -> objection(
                        version.name(), entry.detail().substring(patched.length()), "with its own jar and settings"))
                .orElse(null);
    }

    private static String objection(String version, String from, String options) {
        return ("%s has had %s's code since its rollback, so a ramp would not ship its own;"
                        + " deploy under a new name, or first run: switchyard patch %s %s")
                .formatted(version, from, version, options);
    }

    private String options() {
        List<String> options = new ArrayList<>(jar ? List.of("--jar FILE") : List.of());
        settings.stream().limit(MOST_KEYS_NAMED).forEach(key -> options.add("--set " + key + "=VALUE"));
        if (settings.size() > MOST_KEYS_NAMED) {
            options.add("and " + (settings.size() - MOST_KEYS_NAMED) + " more settings");
        }
        return String.join(" ", options) + (settings.isEmpty() ? "" : " (an empty VALUE removes a setting)");
    }
}
