package dev.switchyard.core.archive;

import static dev.switchyard.core.partition.WrittenLog.FIRST_S;
import static dev.switchyard.core.partition.WrittenLog.SETTINGS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchyard.core.adjustment.BackfillCursor;
import dev.switchyard.core.backup.BackupRecord;
import dev.switchyard.core.backup.Era;
import dev.switchyard.core.backup.History;
import dev.switchyard.core.block.IdentityKey;
import dev.switchyard.core.control.Jobs;
import dev.switchyard.core.control.cluster.Retention;
import dev.switchyard.core.feed.LogEntry;
import dev.switchyard.core.partition.Backfill;
import dev.switchyard.core.partition.CarriedIdentities;
import dev.switchyard.core.partition.Checkpoint;
import dev.switchyard.core.partition.KeySeeds;
import dev.switchyard.core.partition.WrittenLog;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.EventReader;
import dev.switchyard.protocol.Partitioner;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RelivingTest {
    private static final ArchiveOwner OWNER = new ArchiveOwner("one", FIRST_S);
    private static final KeySeeds KEY = new KeySeeds(5, 6);

    private final MemoryStore store = new MemoryStore();

    /** Judges as real logs would, and keeps what comes first. */
    private static final class NewLogs implements Reliving.Logs {
        final Map<String, String> statuses = new HashMap<>();
        final Map<Integer, Long> positions = new HashMap<>();
        long timeS;
        long identities;
        long callsLeft = Long.MAX_VALUE;

        @Override
        public void feedTicksThrough(long throughS) {
            timeS = Math.max(timeS, throughS);
        }

        @Override
        public void send(int log, long atS, boolean backfill, Bytes run) {
            assertThat(atS).isLessThanOrEqualTo(timeS);
            for (EventReader event = new EventReader(run); event.next(); ) {
                boolean inTime =
                        event.timeS() >= timeS - SETTINGS.latenessS() && event.timeS() <= timeS + SETTINGS.maxFutureS();
                statuses.putIfAbsent(event.id(), inTime ? "accepted" : backfill ? "adjusted" : "refused");
            }
        }

        @Override
        public void remember(int log, long position, CarriedIdentities more) {
            identities += position > positions.getOrDefault(log, 0L) ? more.count() : 0;
            positions.merge(log, position, Math::max);
        }

        @Override
        public void await() {
            if (--callsLeft == 0) {
                throw ArchiveException.unreachable("interrupted");
            }
        }
    }

    /** A version that is stuck for 700 s makes the steps longer than a second. */
    @ParameterizedTest
    @ValueSource(ints = {5, 31, 700})
    void eachEventComesOnceAsItselfOrAsAnIdentityHoweverOftenItIsInterrupted(int unsealedS) {
        WrittenLog log = WrittenLog.random(unsealedS, unsealedS + 100, 20);
        log.tick(LogArchiver.SEGMENT_S);
        long recordedS = log.timeS() - unsealedS - 20;
        RestorePoint point = archive(log, log.timeS() - unsealedS, recordedS);
        NewLogs logs = new NewLogs();
        logs.feedTicksThrough(point.firstTickS());

        Random random = new Random(1);
        for (boolean done = false; !done; ) {
            logs.callsLeft = 1L + random.nextInt(60);
            Reliving reliving = new Reliving(point, new Partitioner(3, 3, 1), KEY, logs);
            try {
                reliving.run(logs.timeS, reachedS -> {});
                reliving.sendBackfills();
                done = true;
            } catch (ArchiveException e) {
                assertThat(e).hasMessage("interrupted");
            }
        }

        Map<String, String> relived = log.sent.stream()
                .filter(sent -> sent.timeS() >= point.relivedFromS()
                        || (sent.status().equals("adjusted") && sent.loggedS() >= recordedS))
                .collect(Collectors.toMap(WrittenLog.Sent::id, WrittenLog.Sent::status));
        assertThat(logs.statuses.equals(relived))
                .as("%d events came, for %d", logs.statuses.size(), relived.size())
                .isTrue();
        assertThat(logs.identities).isEqualTo(log.sent.size() - relived.size()).isPositive();
        assertThat(logs.timeS).isEqualTo(log.timeS());
    }

    @Test
    void noEventWhoseIdentityIsLeftBehindCanBeBackfilled() {
        WrittenLog log = WrittenLog.random(1, 300, 20);
        log.tick(LogArchiver.SEGMENT_S);
        archive(log, log.timeS(), log.timeS() - 1);
        RestorePoint point = new RestorePoint(store, ReadAhead.NONE, Long.MAX_VALUE, 100);
        NewLogs logs = new NewLogs();

        Reliving reliving = new Reliving(point, new Partitioner(3, 3, 1), KEY, logs);
        reliving.run(0, reachedS -> {});
        reliving.sendBackfills();

        List<WrittenLog.Sent> left =
                log.sent.subList(0, (int) (log.sent.size() - logs.identities - logs.statuses.size()));
        assertThat(left)
                .isNotEmpty()
                .allMatch(sent -> sent.timeS() <= point.forgottenThroughS() && sent.loggedS() < log.timeS() - 100);
    }

    @Test
    void aHistoryWithBackfillsThatTheLogsLackIsNotRestored() {
        WrittenLog log = WrittenLog.random(1, 50, 20);
        log.tick(LogArchiver.SEGMENT_S);

        assertThatThrownBy(() -> archive(log, log.timeS(), log.timeS())).hasMessageContaining("never came to hold");
    }

    /** @param recordedS the backfills before this log time are adjustments */
    private RestorePoint archive(WrittenLog log, long sealedS, long recordedS) {
        OWNER.claim(store);
        LogArchiver archiver = new LogArchiver(
                SETTINGS,
                new IdentityKey(3, 4),
                new ArchivedLog(store, OWNER, 0),
                new LogArchiver.Source() {
                    @Override
                    public Checkpoint checkpointNear(long timeS) {
                        return Checkpoint.START;
                    }

                    @Override
                    public List<LogEntry> read(long index, int maxBytes) {
                        return index < log.entries.size()
                                ? List.of(new LogEntry(index, log.entries.get((int) index)))
                                : List.of();
                    }
                },
                20_000);
        while (archiver.step(Long.MAX_VALUE)) {}
        Era era = new Era(log.timeS(), log.timeline().routing(), Map.of("v1", sealedS), Long.MIN_VALUE);
        History history = new History(List.of(era), 0, Map.of(), 0, FIRST_S);
        ClusterCut cut = new ClusterCut(
                new BackupRecord.Start("one", SETTINGS, Retention.defaults(SETTINGS), history),
                List.of(new BackfillCursor(Backfill.serial(recordedS, 0), 0, 0)),
                0,
                log.timeline(),
                new Jobs(0, List.of(), null, Map.of(), Map.of()));
        new ArchivedHistory(store, OWNER).create(new ArchivedHistory.Stored(0, 0, cut, history.kept()));
        return new RestorePoint(store, ReadAhead.NONE, Long.MAX_VALUE, Long.MAX_VALUE);
    }
}
