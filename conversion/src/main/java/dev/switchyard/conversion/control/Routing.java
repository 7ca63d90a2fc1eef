package dev.switchyard.conversion.control;

import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** An unbroken run of epochs, oldest first, and the one rule of ownership. Immutable. */
record Routing(List<Epoch> epochs) {
    public static final Routing EMPTY = new Routing(List.of());

    public long newestNumber() {
        return epochs.isEmpty() ? 0 : newest().number();
    }

    public Epoch newest() {
        return epochs.get(epochs.size() - 1);
    }

    /** How many logs there are as of its newest epoch. */
    public int logs(Settings settings) {
        return epochs.isEmpty() ? settings.logs() : newest().logCount(settings);
    }

    /** Adds the epochs that it lacks. */
    public Routing with(List<Epoch> more) {
        Routing routing = this;
        for (Epoch epoch : more) {
            if (epoch.number() > routing.newestNumber() + 1) {
                throw new IllegalArgumentException("epoch " + epoch.number() + " follows " + routing.newestNumber());
            }
            if (epoch.number() > routing.newestNumber()) {
                routing = new Routing(
                        Stream.concat(routing.epochs.stream(), Stream.of(epoch)).toList());
            }
        }
        return routing;
    }

    /** The epoch of the windows that start then. It is fixed once log time has reached that start. */
    public Epoch at(long windowStartS) {
        return epochs.get(indexAt(windowStartS));
    }

    /** What guards the candidate's rows in the windows that start then, also once they are sealed. Null if nothing does. */
    public @Nullable GuardTerms guardOf(long windowStartS) {
        int index = indexAt(windowStartS);
        GuardTerms guard = epochs.get(index).guard();
        if (guard == null || epochs.get(index).guardedBuckets().isEmpty()) {
            return null;
        }
        boolean waived = epochs.subList(index, epochs.size()).stream()
                .map(Epoch::order)
                .anyMatch(order -> order != null
                        && order.kind() == LedgerOrder.Kind.WAIVE
                        && order.version().equals(guard.candidate()));
        return waived ? null : guard;
    }

    /** The log time through which a lane must commit, for the windows opened by {@code timeS}; 0 if it has none. */
    public long busyUntilS(Lane lane, long timeS, Settings settings) {
        long untilS = 0;
        long latestS = timeS;
        for (int i = epochs.size() - 1; i >= 0; i--) {
            Epoch epoch = epochs.get(i);
            if (!epoch.buckets(lane).isEmpty()) {
                for (long sizeS : sizesOf(lane, settings)) {
                    Window last = Window.containing(sizeS, latestS);
                    if (last.startS() >= epoch.effectiveFromS()) {
                        untilS = Math.max(
                                untilS,
                                lane.role() == Lane.Role.SHADOW ? settings.closesAtS(last) : settings.sealsAtS(last));
                    }
                }
            }
            latestS = Math.min(latestS, epoch.effectiveFromS() - 1);
        }
        return untilS;
    }

    private int indexAt(long windowStartS) {
        int index = epochs.size() - 1;
        while (index > 0 && epochs.get(index).effectiveFromS() > windowStartS) {
            index--;
        }
        return index;
    }

    /** The sizes of the windows that a lane computes. */
    public static List<Long> sizesOf(Lane lane, Settings settings) {
        return lane.role() == Lane.Role.SHADOW ? settings.windowsS().subList(0, 1) : settings.windowsS();
    }
}
