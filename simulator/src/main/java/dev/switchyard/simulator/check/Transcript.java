package dev.switchyard.simulator.check;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.simulator.world.World;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * All that a referee was shown, in order. A sound cut is a history that could have happened by itself, so a new referee that is shown only
 * the cut's part must find nothing wrong, and can go on to judge the restored cluster as strictly as any other.
 */
public final class Transcript {
    /**
     * What a cut holds.
     *
     * @param taken it has all that was committed before that began, and no entry of the ledger from after it ended
     */
    public record Kept(During taken, Map<GroupId, Part> groups) {}

    /**
     * @param lost how many entries the group committed after the cut
     * @param loaded its last entries in the cut, as the restore has changed them
     */
    public record Part(long lost, List<Bytes> loaded) {}

    private sealed interface Line {
        long atMs();
    }

    private record Committed(long atMs, GroupId group, long number, Bytes entry) implements Line {}

    /** @param reply whether it tells of something that was committed */
    private record Call(long atMs, boolean reply, Consumer<Referee> again) implements Line {}

    private final World world;
    private final List<Line> lines = new ArrayList<>();
    private final Map<GroupId, Long> counts = new HashMap<>();

    Transcript(World world) {
        this.world = world;
    }

    void committed(GroupId group, Bytes entry) {
        lines.add(new Committed(world.nowMs(), group, counts.merge(group, 1L, Long::sum), entry));
    }

    void asked(Consumer<Referee> again) {
        lines.add(new Call(world.nowMs(), false, again));
    }

    void told(Consumer<Referee> again) {
        lines.add(new Call(world.nowMs(), true, again));
    }

    void replay(Kept cut, Referee next) {
        for (Line line : lines) {
            world.asOf(line.atMs(), () -> {
                if (line instanceof Committed entry) {
                    inCut(entry, cut).ifPresent(loaded -> next.committed(entry.group, loaded));
                } else if (line instanceof Call call && (!call.reply || call.atMs < cut.taken.beganMs())) {
                    call.again.accept(next);
                }
            });
        }
    }

    private Optional<Bytes> inCut(Committed line, Kept cut) {
        Part part = cut.groups.get(line.group);
        long fromEnd = part == null ? -1 : counts.getOrDefault(line.group, 0L) - part.lost - line.number;
        if (part == null || fromEnd < 0) {
            return Optional.empty();
        }
        return Optional.of(
                fromEnd < part.loaded.size() ? part.loaded.get(part.loaded.size() - 1 - (int) fromEnd) : line.entry);
    }
}
