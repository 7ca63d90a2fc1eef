package dev.switchyard.core.level;

import java.time.Instant;
import java.util.Objects;

/** Why a key's events do not say for sure what runs. A rule decides, and the operator is told. */
enum Ambiguity {
    SAME_TIME(
            "has several events at %s, and the smallest amount holds, which is %s; if another came last, send that again with a time just after"),
    BEFORE_PATCH(
            "was set at %s to %s, before a patch defined that level; if it changed between then and the patch, send that again with a new id");

    private final String words;

    Ambiguity(String words) {
        this.words = words;
    }

    /** It gives no time, since a checkpoint keeps none. */
    static String describeDoubt(String tenant, Step level) {
        return keyOf(tenant, level)
                + "was set just before a patch defined that level, and the build before may have taken its stop. Run"
                + " `switchyard restate` on the largest windows from that event to the patch. Otherwise only spans after"
                + " the key's next event are sure";
    }

    private static String keyOf(String tenant, Step step) {
        return "the key '%s' of the level %s of the tenant '%s' "
                .formatted(LevelFold.text(step.key()), LevelFold.text(step.meter()), tenant);
    }

    String describe(String tenant, Step winner) {
        return keyOf(tenant, winner)
                + words.formatted(
                        Instant.ofEpochSecond(0, winner.timeNanos()),
                        Objects.requireNonNull(winner.amount()).toPlainString());
    }
}
