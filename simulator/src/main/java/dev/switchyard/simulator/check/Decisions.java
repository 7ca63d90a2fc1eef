package dev.switchyard.simulator.check;

import dev.switchyard.core.control.ControlEntry;
import dev.switchyard.core.control.ControlState;
import dev.switchyard.core.control.cluster.Charter;
import dev.switchyard.core.timeline.Epoch;
import dev.switchyard.protocol.Window;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** What control has committed, with the contract's rule of ownership worked out from the order of its log alone. */
public final class Decisions {
    private record Decided(Epoch epoch, long atS) {}

    final Builds builds = new Builds();

    private final ControlState state;
    private final List<Decided> epochs = new ArrayList<>();
    private long timeS;

    Decisions(Charter charter) {
        state = ControlState.founding(charter);
        epochs.add(new Decided(state.timeline().routing().newest(), Long.MIN_VALUE));
        builds.saw(state.config().versions(), state.timeline().routing().newestNumber());
    }

    void read(ControlEntry entry, Predicate<String> isHeld) {
        state.replay(entry);
        if (entry instanceof ControlEntry.Tick tick) {
            timeS = Math.max(timeS, tick.timeS());
        }
        List<Epoch> all = state.timeline().routing().epochs();
        builds.saw(state.config().versions(), state.timeline().routing().newestNumber());
        for (Epoch epoch : all.subList(epochs.size(), all.size())) {
            epochs.add(new Decided(epoch, timeS));
            if (epoch.order() != null) {
                builds.ordered(
                        isByHand(epoch),
                        epoch.number(),
                        epoch.order(),
                        isHeld.test(epoch.order().version()));
            }
        }
    }

    /** The trail puts automatic actors in brackets. */
    private boolean isByHand(Epoch epoch) {
        return state.trail(Long.MAX_VALUE, Integer.MAX_VALUE).stream()
                .anyMatch(note -> Objects.equals(note.epoch(), epoch.number())
                        && !note.actor().startsWith("("));
    }

    /** Control as of the last committed entry, which no real node can be sure to have. */
    public ControlState state() {
        return state;
    }

    public long timeS() {
        return timeS;
    }

    /** The last epoch that was committed before the window opened. */
    Epoch epochOf(Window window) {
        int index = epochs.size() - 1;
        while (epochs.get(index).atS >= window.startS()) {
            index--;
        }
        return epochs.get(index).epoch;
    }

    /** The versions that have held every bucket. */
    Set<String> bases() {
        return epochs.stream()
                .map(each -> each.epoch.owners().keySet())
                .filter(owners -> owners.size() == 1)
                .flatMap(Set::stream)
                .collect(Collectors.toSet());
    }

    /** Empty unless that epoch is committed. */
    Optional<Epoch> epoch(long number) {
        return epochs.stream()
                .map(Decided::epoch)
                .filter(epoch -> epoch.number() == number)
                .findAny();
    }

    /** Whether any of these versions has had a guard or a recompute. */
    boolean mayHold(Collection<String> versions) {
        return epochs.stream()
                .map(Decided::epoch)
                .anyMatch(epoch -> (epoch.guard() != null
                                && versions.contains(epoch.guard().candidate()))
                        || (epoch.order() != null
                                && versions.contains(epoch.order().version())));
    }

    /** Whether all rows of these versions have been computed alike so far. */
    boolean billAsEver(Collection<String> versions) {
        return versions.stream().allMatch(version -> builds.lifelong(version) != null);
    }
}
