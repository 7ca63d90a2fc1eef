package dev.switchyard.core.inbox;

import dev.switchyard.core.block.RunSorter;
import dev.switchyard.core.inbox.Bundle.Parcel;
import dev.switchyard.core.timeline.Floors;
import dev.switchyard.core.timeline.Hold;
import dev.switchyard.core.timeline.Timeline;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Partitioner;
import dev.switchyard.protocol.Settings;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What a leader has yet to deliver, by home. An event's home is the log that has it at the event's {@code logged_by}. Until the
 * timeline reaches that, any log may turn out to be it.
 */
final class Backlog {
    private final Settings settings;
    private final RunSorter sorter = Contents.newSorter();

    /** By first index, and so also in the order of {@code logged_by}. */
    private final NavigableMap<Long, Bundle> bundles = new TreeMap<>();

    private final ArrayDeque<Bundle> unsettled = new ArrayDeque<>();

    /** By home, and then as the bundles. None is empty. */
    private final Map<Integer, NavigableMap<Long, Parcel>> queues = new TreeMap<>();

    private long heldBytes;

    Backlog(Settings settings) {
        this.settings = settings;
    }

    /** @param runs null if they are only on the disk */
    void add(InboxState.Stored stored, @Nullable Contents runs) {
        if (unsettled.isEmpty() || !unsettled.getLast().tryAdd(stored, runs)) {
            Bundle bundle = new Bundle(stored, runs);
            bundles.put(bundle.firstIndex(), bundle);
            unsettled.add(bundle);
        }
    }

    /** Sorts what is new, or has other homes now, and drops what an earlier leader has delivered. */
    void follow(Timeline timeline, Floors floors) {
        long leastS = floors.leastS();
        while (!bundles.isEmpty() && bundles.firstEntry().getValue().loggedByS < leastS) {
            Bundle passed = bundles.pollFirstEntry().getValue();
            List.copyOf(passed.parcels.values()).forEach(this::unlist);
        }
        unsettled.removeIf(bundle -> !bundles.containsKey(bundle.firstIndex()));
        if (timeline.timeS() == 0) {
            return;
        }
        for (Bundle bundle : unsettled) {
            Partitioner homes =
                    Hold.upTo(timeline, bundle.loggedByS).routing().newest().partitioner(settings);
            bundle.isSettled = timeline.timeS() >= bundle.loggedByS;
            if (!homes.equals(bundle.sortedBy)) {
                sort(bundle, homes, floors);
            }
        }
        unsettled.removeIf(bundle -> bundle.isSettled);
        for (int home : homes()) {
            queueOf(home).stream()
                    .takeWhile(parcel -> hasPassed(parcel.bundle, home, floors))
                    .toList()
                    .forEach(this::remove);
        }
    }

    private static boolean hasPassed(Bundle bundle, int home, Floors floors) {
        return bundle.isSettled && bundle.loggedByS < floors.of(home);
    }

    /** Answers to the parcels that it had before no longer count. Those that were delivered go again, as duplicates. */
    private void sort(Bundle bundle, Partitioner homes, Floors floors) {
        List.copyOf(bundle.parcels.values()).forEach(this::unlist);
        bundle.sortedBy = homes;
        Map<Integer, List<Bytes>> sorted =
                bundle.unsorted == null ? null : Contents.sort(bundle.unsorted, homes, sorter);
        bundle.unsorted = null;
        IntStream all = sorted == null
                ? IntStream.range(0, homes.logs())
                : sorted.keySet().stream().mapToInt(Integer::intValue);
        all.filter(home -> !hasPassed(bundle, home, floors)).forEach(home -> {
            Parcel parcel = new Parcel(bundle, home);
            bundle.parcels.put(home, parcel);
            queues.computeIfAbsent(home, first -> new TreeMap<>()).put(bundle.firstIndex(), parcel);
            hold(parcel, sorted == null ? null : sorted.get(home));
        });
        if (bundle.parcels.isEmpty()) {
            bundles.remove(bundle.firstIndex());
        }
    }

    /** Takes a bundle's runs as they were read back. */
    void fill(Bundle bundle, List<Bytes> runs) {
        Map<Integer, List<Bytes>> sorted = sorter.sort(runs, Objects.requireNonNull(bundle.sortedBy));
        for (Parcel parcel : List.copyOf(bundle.parcels.values())) {
            if (!sorted.containsKey(parcel.home)) {
                remove(parcel);
            } else if (parcel.runs == null) {
                hold(parcel, sorted.get(parcel.home));
            }
        }
    }

    /** Lets go of the events whose turn comes last, until it holds no more than that. */
    void shed(long mostBytes) {
        for (Bundle bundle : bundles.descendingMap().values()) {
            if (heldBytes <= mostBytes) {
                return;
            }
            bundle.parcels.values().stream()
                    .filter(parcel -> !parcel.isOnItsWay)
                    .forEach(parcel -> hold(parcel, null));
        }
    }

    private void hold(Parcel parcel, @Nullable List<Bytes> runs) {
        heldBytes -= parcel.heldBytes();
        parcel.runs = runs;
        heldBytes += parcel.heldBytes();
    }

    /** It is delivered. Nothing happens if its bundle has been sorted again since. */
    void remove(Parcel parcel) {
        if (parcel.equals(parcel.bundle.parcels.get(parcel.home))) {
            unlist(parcel);
            if (parcel.bundle.parcels.isEmpty()) {
                bundles.remove(parcel.bundle.firstIndex());
                unsettled.remove(parcel.bundle);
            }
        }
    }

    private void unlist(Parcel parcel) {
        hold(parcel, null);
        parcel.bundle.parcels.remove(parcel.home);
        queues.computeIfPresent(parcel.home, (home, queue) -> {
            queue.remove(parcel.bundle.firstIndex());
            return queue.isEmpty() ? null : queue;
        });
    }

    /** Those that have parcels waiting. */
    List<Integer> homes() {
        return List.copyOf(queues.keySet());
    }

    /** Oldest first. */
    Collection<Parcel> queueOf(int home) {
        NavigableMap<Long, Parcel> queue = queues.get(home);
        return queue == null ? List.of() : queue.values();
    }

    boolean isEmpty() {
        return bundles.isEmpty();
    }

    /** @param unstoredS the least {@code logged_by} that the inbox may yet store */
    Floors floors(long unstoredS) {
        Map<Integer, Long> lagging = new TreeMap<>();
        queues.forEach((home, queue) -> lagging.put(home, queue.firstEntry().getValue().bundle.loggedByS));
        return Floors.naming(
                unsettled.isEmpty() ? unstoredS : Math.min(unstoredS, unsettled.element().loggedByS), lagging);
    }
}
