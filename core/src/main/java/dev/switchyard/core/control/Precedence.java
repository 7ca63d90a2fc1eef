package dev.switchyard.core.control;

import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a command that was held up on its way from landing after a later one about the same thing. Immutable.
 *
 * @param revisions by subject, the config's revision just after the last command about it
 */
public record Precedence(Map<String, Long> revisions) {
    public static final String OVERTAKEN =
            "a later command came first, so this one changed nothing; see status, and run it again if it is still wanted";

    static final Precedence NONE = new Precedence(Map.of());

    private static final int MAX_SUBJECTS = 1024;

    boolean isOvertaken(Request request) {
        String subject = subject(request.command());
        Long seen = request.seenRevision();
        // Its token may have been revoked since, and its name given to another.
        return seen != null
                && (revisions.getOrDefault("token " + request.actor(), 0L) > seen
                        || (subject != null && revisions.getOrDefault(subject, 0L) > seen));
    }

    Precedence with(String subject, long revision) {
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
                || command instanceof Command.DeclareCurrent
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
        }
        return command instanceof Command.SetRetention ? "retention" : "versions and ramps";
    }
}
