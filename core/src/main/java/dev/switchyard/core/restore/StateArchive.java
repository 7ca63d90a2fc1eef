package dev.switchyard.core.restore;

import dev.switchyard.core.Messages;
import dev.switchyard.core.archive.ArchiveException;
import dev.switchyard.core.archive.ObjectStore;
import dev.switchyard.core.control.cluster.Tokens;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.protocol.MalformedException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;

/**
 * The part of an archive that holds a cluster's state. Any thread may call it, and any call may throw an {@link ArchiveException}.
 *
 * <pre>
 * state/cuts/NUMBER   the kept cuts. Whoever creates the next number has made the next cut.
 * state/GROUP/        see {@link GroupArchive}. A later {@link Line} has state/GROUP.LINE/.
 * state/lines/        the lines after the first
 * </pre>
 *
 * @param objectBytes about the size of the largest objects that it writes
 */
public record StateArchive(ObjectStore store, int objectBytes) {
    private static final String CUTS = "state/cuts/";
    private static final int USUAL_OBJECT_BYTES = 16 << 20;

    public StateArchive(ObjectStore store) {
        this(store, USUAL_OBJECT_BYTES);
    }

    public GroupArchive of(GroupId group, long line) {
        return new GroupArchive(store, "state/" + group + (line == 0 ? "" : "." + line) + "/", objectBytes);
    }

    public GroupArchive of(GroupCut cut) {
        return of(new GroupId(cut.getGroup()), cut.getLine());
    }

    /** Of the kept cuts, oldest first. */
    public List<Long> numbers() {
        return store.list(CUTS).stream()
                .filter(name -> name.matches("\\d{12}"))
                .map(Long::valueOf)
                .sorted()
                .toList();
    }

    public Optional<StateCut> newest() {
        return numbers().stream().max(Long::compare).map(this::cut);
    }

    public StateCut cut(long number) {
        Bytes stored = store.read(key(number), 0, Integer.MAX_VALUE);
        if (stored == null) {
            throw ArchiveException.missing(store, key(number));
        }
        Bytes cut = checked(stored).orElseThrow(() -> ArchiveException.changed(store, key(number)));
        StateCut read = Messages.parse(StateCut.parser(), cut);
        if (read.getNumber() != number) {
            throw ArchiveException.changed(store, key(number));
        }
        return read;
    }

    private static Optional<Bytes> checked(Bytes stored) {
        try {
            HashedCut hashed = Messages.parse(HashedCut.parser(), stored);
            return Optional.of(Messages.bytes(hashed.getCut()))
                    .filter(cut -> Tokens.sha256(cut).equals(hashed.getSha256()));
        } catch (MalformedException damaged) {
            return Optional.empty();
        }
    }

    /** False if another has its number, or if the one before it has gone, and with it perhaps objects that it relies on. */
    boolean publish(StateCut cut) {
        HashedCut hashed = HashedCut.newBuilder()
                .setCut(cut.toByteString())
                .setSha256(hashOf(cut))
                .build();
        if (!store.create(key(cut.getNumber()), List.of(Messages.bytes(hashed)))) {
            return false;
        }
        boolean follows = cut.getNumber() == 0 || store.read(key(cut.getNumber() - 1), 0, 1) != null;
        if (!follows) {
            store.delete(key(cut.getNumber()));
        }
        return follows;
    }

    static String hashOf(StateCut cut) {
        return Tokens.sha256(Messages.bytes(cut));
    }

    /**
     * What to offer when a restore has met damage: the newest cut of which every object is there.
     *
     * @param changed the keys of objects that are there, but were found not to be what was archived
     */
    public Optional<StateCut> newestWhole(Set<String> changed) {
        List<Long> numbers = new ArrayList<>(numbers());
        Collections.reverse(numbers);
        // Most cuts lack the same object, and looking at every group of each would take thousands of requests.
        Set<Integer> damaged = new HashSet<>();
        for (long number : numbers) {
            Optional<StateCut> whole = unlessDamaged(() -> cut(number)).filter(cut -> isWhole(cut, changed, damaged));
            if (whole.isPresent()) {
                return whole;
            }
        }
        return Optional.empty();
    }

    private boolean isWhole(StateCut cut, Set<String> changed, Set<Integer> damaged) {
        List<GroupCut> parts = new ArrayList<>(cut.getGroupsList());
        parts.sort(Comparator.comparing(part -> !damaged.contains(part.getGroup())));
        for (GroupCut part : parts) {
            if (unlessDamaged(() -> of(part).keysOf(part))
                    .filter(keys -> Collections.disjoint(keys, changed))
                    .isEmpty()) {
                damaged.add(part.getGroup());
                return false;
            }
        }
        return true;
    }

    /** Empty if it meets an object that is missing or changed. */
    static <T> Optional<T> unlessDamaged(Supplier<T> read) {
        try {
            return Optional.of(read.get());
        } catch (ArchiveException e) {
            if (!e.isLasting()) {
                throw e;
            }
            return Optional.empty();
        }
    }

    /** What to add to the message when a cut has failed. It is empty unless another would do better. */
    public String offer(long failedCut, Set<String> changed) {
        return newestWhole(changed)
                .filter(whole -> whole.getNumber() != failedCut)
                .map(whole -> ".\nAnother cut has all its objects, and reaches to %s. To restore that, add --cut %d"
                        .formatted(Instant.ofEpochSecond(whole.getArchivedThroughS()), whole.getNumber()))
                .orElse("");
    }

    /** Deletes all but so many of the newest cuts, at least two, and then whatever no kept or later cut can need. */
    public void expire(int keptCuts) {
        List<Long> numbers = numbers();
        if (numbers.size() <= keptCuts) {
            return;
        }
        StateCut oldest = cut(numbers.get(numbers.size() - keptCuts));
        // A writer that was held up for long can create a number that has expired. No cut follows from that one.
        if (cut(oldest.getNumber() + 1).getPreviousSha256().equals(hashOf(oldest))) {
            numbers.subList(0, numbers.size() - keptCuts).forEach(number -> store.delete(key(number)));
            oldest.getGroupsList().forEach(this::expireBefore);
        }
    }

    private void expireBefore(GroupCut oldest) {
        of(oldest).expireBefore(oldest.getSnapshot());
        for (long line = 0; line < oldest.getLine(); line++) {
            of(new GroupId(oldest.getGroup()), line).expireAll();
        }
    }

    private static String key(long number) {
        return String.format(Locale.ROOT, "%s%012d", CUTS, number);
    }
}
