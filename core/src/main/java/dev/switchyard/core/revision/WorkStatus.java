package dev.switchyard.core.revision;

import dev.switchyard.core.worker.Build;
import java.time.Duration;
import java.time.Instant;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * Some {@link Work}, as an operator sees it.
 *
 * @param state {@code running}, {@code done} or {@code failed}
 * @param version null for an audit with the window's owners
 * @param pass counts from 1. A later one takes only the windows that were adjusted meanwhile.
 * @param trouble what it has last had to try again for
 * @param problem why it has failed
 */
public record WorkStatus(
        String id,
        Work.Kind kind,
        String state,
        Instant from,
        Instant to,
        @Nullable String tenant,
        @Nullable String version,
        int pass,
        Instant doneUntil,
        Instant heardAt,
        @Nullable String trouble,
        @Nullable String problem) {
    public static WorkStatus of(Work work) {
        Work.Asked asked = work.asked();
        Work.Outcome outcome = work.outcome();
        boolean isDone = outcome != null && outcome.problem() == null;
        return new WorkStatus(
                HexFormat.of().toHexDigits(asked.id()),
                asked.kind(),
                outcome == null ? "running" : isDone ? "done" : "failed",
                Instant.ofEpochSecond(asked.target().fromS()),
                Instant.ofEpochSecond(asked.target().untilS()),
                asked.target().tenant(),
                asked.build() == null ? null : Build.versionOf(asked.build()),
                work.progress().pass(),
                Instant.ofEpochSecond(
                        isDone ? asked.target().untilS() : work.progress().doneUntilS()),
                Instant.ofEpochSecond(work.heardS()),
                work.trouble(),
                outcome == null ? null : outcome.problem());
    }

    /** In a sentence or two. */
    public String describe() {
        String what = switch (kind) {
            case RESTATE -> "Restating";
            case DRY_RUN -> "A dry run of";
            case AUDIT -> "An audit of";
        };
        long percent = 100
                * Duration.between(from, doneUntil).toSeconds()
                / Duration.between(from, to).toSeconds();
        String standing = switch (state) {
            case "running" -> "has come to %s (%d%%%s)".formatted(doneUntil, percent, pass > 1 ? ", pass " + pass : "");
            case "done" -> "is done";
            default -> "has failed: " + problem;
        };
        return "Work %s: %s %s to %s%s%s %s.%s"
                .formatted(
                        id,
                        what,
                        from,
                        to,
                        tenant == null ? "" : " for " + tenant,
                        version == null ? "" : " with " + version,
                        standing,
                        trouble == null ? "" : " It is trying again, after: " + trouble);
    }
}
