package dev.switchyard.core.control;

import java.util.Collections;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a command that was held up on its way from landing after a later one about the same thing. Immutable.
 *
 * @param revisions by subject, the config's revision just after the last command about it
 */
public record Precedence(Map<String, Long> revisions) {
    public static final String OVERTAKEN =
            "this attempt was not carried out, since a later command or another attempt of this one came first;"
                    + " if you sent it twice, it may be in effect; see status, and run it again if it is still wanted";

    static final Precedence NONE = new Precedence(Map.of());

    private static final int MAX_SUBJECTS = 1024;
    private static final String STEPS = "steps";

    boolean isOvertaken(Request request, @Nullable Ramp ramp) {
        Long seen = request.seenRevision();
        // Its token may have been revoked since, and its name given to another.
        return seen != null
                && Stream.concat(Stream.of("token " + request.actor()), undoneBy(request.command(), ramp))
                        .anyMatch(subject -> revisions.getOrDefault(subject, 0L) > seen);
    }

    /** A command that stops a ramp is urgent, so it gives way only to those that it would really undo. */
    private static Stream<String> undoneBy(Command command, @Nullable Ramp ramp) {
        if (command instanceof Command.Rollback rollback && rollback.recompute() && ramp != null) {
            return Stream.of(STEPS, "version " + ramp.candidate());
        }
        return stopsRamp(command) ? Stream.of(STEPS) : Stream.ofNullable(subject(command));
    }

    public static boolean stopsRamp(Command command) {
        return command instanceof Command.Rollback || command instanceof Command.Pause;
    }

    /** For a command that has a {@link #subject}. */
    Precedence after(Command command, long revision) {
        Precedence next = with(Objects.requireNonNull(subject(command)), revision);
        if (command instanceof Command.RampSet
                || command instanceof Command.RampStart
                || command instanceof Command.Resume) {
            return next.with(STEPS, revision);
        } else if (command instanceof Command.Patch patch) {
            return next.with("version " + patch.version(), revision);
        }
        return command instanceof Command.Waive waive ? next.with("version " + waive.version(), revision) : next;
    }

    private Precedence with(String subject, long revision) {
        Map<String, Long> next = new TreeMap<>(revisions);
        next.put(subject, revision);
        if (next.size() > MAX_SUBJECTS) {
            next.remove(Collections.min(next.entrySet(), Map.Entry.comparingByValue())
                    .getKey());
        }
        return new Precedence(next);
    }

    /** Null for a command that can undo no other. */
    static @Nullable String subject(Command command) {
        if (command instanceof Command.Deploy
                || command instanceof Command.KeepBuild
                || command instanceof Command.Note
                || command instanceof Command.DeclareCurrent
                || command instanceof Command.GiveUpInbox
                || command instanceof Command.FinalizeUpgrade
                || command instanceof Command.OpenRestored
                || command instanceof Command.LastBackups
                || command instanceof Command.OfRestore
                || command instanceof Command.Widen
                || command instanceof Command.ConfirmTime) {
            return null;
        } else if (command instanceof Command.CreateToken create) {
            return "token " + create.name();
        } else if (command instanceof Command.RevokeToken revoke) {
            return "token " + revoke.name();
        } else if (command instanceof Command.Drain drain) {
            return "node " + drain.node();
        } else if (command instanceof Command.Undrain undrain) {
            return "node " + undrain.node();
        } else if (command instanceof Command.RemoveNode remove) {
            return "node " + remove.node();
        } else if (command instanceof Command.ReplaceAfter) {
            return "replacement";
        } else if (command instanceof Command.Close || command instanceof Command.Reopen) {
            return "closing";
        }
        return command instanceof Command.SetRetention ? "retention" : "versions and ramps";
    }
}
