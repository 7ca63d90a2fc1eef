package dev.switchyard.core.control.leader;

import dev.switchyard.core.control.Words;
import dev.switchyard.core.control.cluster.Archived;
import dev.switchyard.core.control.cluster.Heartbeat;
import dev.switchyard.core.ledger.reply.Sealing;
import dev.switchyard.core.timeline.Hold;
import dev.switchyard.core.timeline.Routing;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.protocol.Settings;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the nodes' words on each log add up to. A node goes on giving its word when it no longer leads, so the furthest counts. */
final class ArchiveReport {
    /** Longer than a segment and a failover take. */
    private static final long LATE_S = 20;

    private final List<Optional<Archived>> byGroup;
    private final Optional<String> problem;

    /** @param all with the last heartbeats of nodes that are down */
    ArchiveReport(@Nullable String url, int logs, List<Heartbeat> all, List<Heartbeat> up) {
        problem = words(up, url)
                .flatMap(each -> Stream.ofNullable(each.problem()))
                .findFirst();
        Map<GroupId, Archived> furthest = words(all, url)
                .filter(each -> each.throughS() > 0)
                .collect(Collectors.toMap(
                        Archived::group,
                        each -> each,
                        BinaryOperator.maxBy(Comparator.comparingLong(Archived::throughS))));
        byGroup = Stream.concat(
                        Stream.of(GroupId.LEDGER), IntStream.range(0, logs).mapToObj(GroupId::partition))
                .map(group -> Optional.ofNullable(furthest.get(group)))
                .toList();
    }

    @Nullable
    Instant through() {
        return time(byGroup.stream()
                .mapToLong(each -> each.map(Archived::throughS).orElse(0L))
                .min());
    }

    /** For senders: the archive also has every event that got a stored ack before it. */
    @Nullable
    Instant acknowledgedThrough(Routing routing) {
        Instant logged = through();
        return logged == null ? null : Words.time(Hold.acknowledgedThroughS(logged.getEpochSecond(), routing));
    }

    @Nullable
    Instant since() {
        return time(byGroup.stream()
                .flatMap(Optional::stream)
                .mapToLong(Archived::sinceS)
                .max());
    }

    private static Stream<Archived> words(List<Heartbeat> beats, @Nullable String url) {
        return beats.stream()
                .flatMap(beat -> beat.archived().stream())
                .filter(each -> each.url().equals(url));
    }

    private static @Nullable Instant time(OptionalLong timeS) {
        return timeS.orElse(0) == 0 ? null : Words.time(timeS.getAsLong());
    }

    /** @param since as {@link #since} */
    static Optional<String> beginsTooLate(@Nullable Instant since, Sealing sealing, Settings settings) {
        long neededS = Sealing.firstUnsealedS(Sealing.throughS(sealing.sealedS(), sealing.holds()), settings);
        return Optional.ofNullable(since)
                .map(logged -> logged.plusSeconds(settings.maxFutureS() + 1))
                .filter(whole -> whole.getEpochSecond() > neededS)
                .map(whole -> "The archive cannot be restored until the windows that start before " + whole
                        + " have sealed, since it lacks some of their events. Until then, take backups.");
    }

    Optional<String> warning(long nowS) {
        Instant through = through();

        if (problem.isEmpty() && (through == null || nowS - through.getEpochSecond() <= LATE_S)) {
            return Optional.empty();
        }
        return Optional.of(
                "The archive is behind" + problem.map(cause -> ": " + cause).orElse("")
                        + ". The logs keep what it lacks, and take events for as long as the disks have room.");
    }
}
