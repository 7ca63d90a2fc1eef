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

    String describe(String tenant, Step winner) {
        return "the key '%s' of the level %s of the tenant '%s' "
                        .formatted(LevelFold.text(winner.key()), LevelFold.text(winner.meter()), tenant)
                + words.formatted(
                        Instant.ofEpochSecond(0, winner.timeNanos()),
                        Objects.requireNonNull(winner.amount()).toPlainString());
    }
}
