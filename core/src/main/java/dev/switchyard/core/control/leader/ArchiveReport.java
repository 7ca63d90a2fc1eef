package dev.switchyard.core.control.leader;

import dev.switchyard.core.control.Words;
import dev.switchyard.core.control.cluster.Archived;
import dev.switchyard.core.control.cluster.Heartbeat;
import dev.switchyard.core.ledger.reply.Sealing;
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
    private final boolean hasCuts;

    /**
     * @param hasCuts whether the cluster archives its state, on which nodes report as control's. Before that they report on its
     *     history, as the ledger's.
     * @param all with the last heartbeats of nodes that are down
     */
    ArchiveReport(@Nullable String url, int logs, boolean hasCuts, List<Heartbeat> all, List<Heartbeat> up) {
        this.hasCuts = hasCuts;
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
                        Stream.of(hasCuts ? GroupId.CONTROL : GroupId.LEDGER),
                        IntStream.range(0, logs).mapToObj(GroupId::partition))
                .map(group -> Optional.ofNullable(furthest.get(group)))
                .toList();
    }

    @Nullable
    Instant through() {
        return time(byGroup.stream()
                .mapToLong(each -> each.map(Archived::throughS).orElse(0L))
                .min());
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

    /** A cut has all that a restore needs, however late the archive began. */
    Optional<String> beginsTooLate(Sealing sealing, Settings settings) {
        return hasCuts ? Optional.empty() : beginsTooLate(since(), sealing, settings);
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
        if (hasCuts && byGroup.get(0).isEmpty()) {
            return Optional.of("The archive has no whole copy of this cluster yet: " + problem.orElseThrow()
                    + ". Until `archived_through` shows a time, keep any earlier archive or backup.");
        }
        return Optional.of(
                "The archive is behind" + problem.map(cause -> ": " + cause).orElse("")
                        + ". The logs keep what it lacks, and take events for as long as the disks have room.");
    }
}
