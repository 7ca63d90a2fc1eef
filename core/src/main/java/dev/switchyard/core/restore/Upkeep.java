package dev.switchyard.core.restore;

import dev.switchyard.core.archive.ArchiveException;
import dev.switchyard.protocol.GroupId;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * Looks after the cuts that have been made. Each builds on the one before, so an object that the store has lost would leave all later
 * ones hollow, and nobody would know until the cluster is lost too.
 */
public record Upkeep(StateArchive archive, Cutter.Groups groups) {
    /**
     * Has missing entries uploaded again. A missing piece of a snapshot comes again with the
     * group's next one.
     *
     * @return what the cut lacks; empty if nothing. It throws if the store or a group cannot be reached.
     */
    public Optional<String> check(StateCut cut) {
        return cut.getGroupsList().stream()
                .map(this::mend)
                .flatMap(Optional::stream)
                .reduce((first, later) -> first);
    }

    private Optional<String> mend(GroupCut part) {
        GroupArchive own = archive.of(part);
        if (lacking(own, part).isEmpty()) {
            return Optional.empty();
        }
        try {
            OptionalLong gap = own.firstGap(part);
            if (gap.isPresent()) {
                var unused = groups.putEntries(
                                new GroupId(part.getGroup()), part.getLine(), gap.getAsLong() - 1, part.getIndex())
                        .get();
            }
        } catch (ArchiveException trimmedOrUnreachable) {
            // It stays lacking until a later try, or until a snapshot has passed those entries.
        }
        return lacking(own, part);
    }

    private static Optional<String> lacking(GroupArchive own, GroupCut part) {
        try {
            var unused = own.keysOf(part);
            return Optional.empty();
        } catch (ArchiveException e) {
            if (!e.isLasting()) {
                throw e;
            }
            return Optional.ofNullable(e.getMessage());
        }
    }
}
