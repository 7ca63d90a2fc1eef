package dev.switchyard.core.inbox;

import dev.switchyard.core.block.PackedRun;
import dev.switchyard.core.inbox.Bundle.Parcel;
import dev.switchyard.core.timeline.Floors;
import dev.switchyard.core.timeline.Timeline;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Verdicts;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Sends a leader's {@link Backlog} to the homes, in slow rounds, until every event of a parcel counts. No other answer ends a
 * delivery: an event that its home keeps refusing holds that home's time, and is never dropped.
 */
final class Courier {
    /** No sender waits for a round, so they are slow and a home's entries are few. */
    private static final long ROUND_MS = 200;

    /** By the golden ratio, so that any number of inboxes are spread evenly. */
    private static final int PHASE_STEP_MS = 123;

    private static final int MOST_PARCELS_ON_THEIR_WAY = 8;

    /** A home that catches up gets events only a little ahead of its time, or it would have to park them all. */
    private static final long MOST_AHEAD_S = 10;

    /** The calls to one home. */
    private static final class Line {
        int parcels;

        /** It then gets only its oldest parcel, once a round. */
        boolean isFailing;
    }

    /** One sending of a parcel. */
    private static final class Attempt {
        int awaited;
        boolean allCount = true;
    }

    final Floods floods = new Floods();

    private final InboxHost host;
    private final Backlog backlog;
    private final Map<Integer, Line> lines = new HashMap<>();
    private Floors floors = Floors.all(0);
    private long nowMs;
    private long round;
    private long roundAtMs = Long.MIN_VALUE;
    private long phaseMs;
    private boolean isReading;
    private boolean closed;

    Courier(InboxHost host) {
        this.host = host;
        backlog = new Backlog(host.settings());
    }

    /** Rounds that came together would keep every machine busy at once, and its acks waiting. */
    void takeTurn(int inbox) {
        phaseMs = (long) inbox * PHASE_STEP_MS;
    }

    /** @param runs null if they are only on the disk */
    void add(InboxState.Stored stored, @Nullable Contents runs) {
        backlog.add(stored, runs);
    }

    /** Returns the time of the next round. */
    long poll(Timeline timeline, Floors newest, long timeMs) {
        nowMs = timeMs;
        if (nowMs >= roundAtMs) {
            roundAtMs = nowMs + ROUND_MS - Math.floorMod(nowMs - phaseMs, ROUND_MS);
            round++;
            floors = floors.raisedTo(newest);
            backlog.follow(timeline, floors);
            sendAll();
        }
        return roundAtMs;
    }

    private void sendAll() {
        backlog.homes().forEach(this::sendTo);
        backlog.shed(host.limits().memoryBytes());
    }

    private void sendTo(int home) {
        Line line = lines.computeIfAbsent(home, first -> new Line());
        for (Parcel parcel : backlog.queueOf(home)) {
            if (line.parcels >= MOST_PARCELS_ON_THEIR_WAY || parcel.bundle.loggedByS > floors.of(home) + MOST_AHEAD_S) {
                return;
            }
            if (!parcel.isOnItsWay && parcel.triedInRound < round) {
                if (parcel.runs == null) {
                    readBack(parcel.bundle);
                    return;
                }
                send(parcel, parcel.runs, line);
            }
            if (line.isFailing) {
                return;
            }
        }
    }

    private void send(Parcel parcel, List<Bytes> runs, Line line) {
        line.parcels++;
        parcel.isOnItsWay = true;
        parcel.triedInRound = round;
        // Never at the first try, so that a flood always shows.
        boolean due = parcel.wasTurnedAway && parcel.bundle.loggedByS <= floors.of(parcel.home);
        Attempt attempt = new Attempt();
        attempt.awaited = runs.size();
        for (Bytes run : runs) {
            host.deliver(new Delivery(parcel.home, parcel.bundle.loggedByS, due, run), verdicts -> {
                line.isFailing = verdicts.outcome() != Verdicts.Outcome.JUDGED;
                attempt.allCount &= hear(parcel, run, verdicts);
                if (--attempt.awaited == 0 && !closed) {
                    line.parcels--;
                    parcel.isOnItsWay = false;
                    if (attempt.allCount) {
                        backlog.remove(parcel);
                    }
                    sendTo(parcel.home);
                }
            });
        }
    }

    /** Returns whether all of the run's events count. */
    private boolean hear(Parcel parcel, Bytes run, Verdicts verdicts) {
        if (verdicts.outcome() == Verdicts.Outcome.NO_ROOM) {
            parcel.wasTurnedAway = true;
            floods.pause(PackedRun.buckets(run, place -> true), nowMs);
        }
        if (verdicts.outcome() != Verdicts.Outcome.JUDGED) {
            return false;
        }
        if (verdicts.loggedAtS() > parcel.bundle.loggedByS) {
            // Only their true home's floor waited for them. The floors will say so, once the bundle is settled.
            return false;
        }
        if (!verdicts.details().isEmpty()) {
            parcel.wasTurnedAway = true;
            floods.pause(PackedRun.buckets(run, verdicts.details()::containsKey), nowMs);
        }
        return IntStream.range(0, verdicts.codes().length)
                .allMatch(place -> verdicts.get(place).isCounted());
    }

    /** One at a time, so that a long backlog takes little memory. */
    private void readBack(Bundle bundle) {
        if (isReading) {
            return;
        }
        isReading = true;
        host.read(bundle.indexes, entries -> {
            isReading = false;
            if (!entries.isEmpty() && !closed) {
                backlog.fill(
                        bundle,
                        entries.stream()
                                .flatMap(entry -> InboxEntry.decode(entry).runs().stream())
                                .toList());
                sendAll();
            }
        });
    }

    /** See {@link Backlog#floors}. */
    Floors floors(long unstoredS) {
        return backlog.floors(unstoredS);
    }

    boolean isEmpty() {
        return backlog.isEmpty();
    }

    void close() {
        closed = true;
    }
}
