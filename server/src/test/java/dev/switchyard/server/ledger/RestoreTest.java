package dev.switchyard.server.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.adjustment.AdjustmentBlock;
import dev.switchyard.core.backup.BackupFormat;
import dev.switchyard.core.backup.BackupRecord;
import dev.switchyard.core.backup.BackupRecord.End;
import dev.switchyard.core.backup.BackupRecord.Sealed;
import dev.switchyard.core.backup.BackupRecord.Start;
import dev.switchyard.core.backup.Era;
import dev.switchyard.core.backup.History;
import dev.switchyard.core.backup.KeptWindows;
import dev.switchyard.core.backup.RestoreProgress;
import dev.switchyard.core.backup.RestoreSlice;
import dev.switchyard.core.backup.UnrecordedHolds;
import dev.switchyard.core.control.JobVersion;
import dev.switchyard.core.control.Jobs;
import dev.switchyard.core.control.cluster.Retention;
import dev.switchyard.core.ledger.LedgerEntry;
import dev.switchyard.core.ledger.LedgerLeader;
import dev.switchyard.core.ledger.LedgerReads;
import dev.switchyard.core.ledger.LedgerState;
import dev.switchyard.core.ledger.Offer;
import dev.switchyard.core.ledger.reply.Origin;
import dev.switchyard.core.ledger.reply.Sealing;
import dev.switchyard.core.ledger.reply.Total;
import dev.switchyard.core.ledger.reply.WindowHeader;
import dev.switchyard.core.ledger.reply.WindowView;
import dev.switchyard.core.revision.Cells;
import dev.switchyard.core.revision.Flaw;
import dev.switchyard.core.revision.InvoiceStanding;
import dev.switchyard.core.revision.Order;
import dev.switchyard.core.revision.Recompute;
import dev.switchyard.core.revision.Revise;
import dev.switchyard.core.revision.RevisionBook;
import dev.switchyard.core.revision.Target;
import dev.switchyard.core.revision.Tenants;
import dev.switchyard.core.revision.Unfinished;
import dev.switchyard.core.rows.Commit;
import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.core.timeline.Epoch;
import dev.switchyard.core.timeline.Lane;
import dev.switchyard.core.timeline.LedgerOrder;
import dev.switchyard.core.timeline.LevelMeters;
import dev.switchyard.core.timeline.Routing;
import dev.switchyard.core.timeline.Timeline;
import dev.switchyard.core.worker.Build;
import dev.switchyard.job.LevelSource;
import dev.switchyard.protocol.Amount;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.ClusterVersion;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import dev.switchyard.protocol.WindowRun;
import dev.switchyard.server.api.reads.FeedCursors;
import dev.switchyard.storage.RocksSealedStore;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Backup and restore between ledgers that the test drives entry by entry. */
class RestoreTest {
    private static final Settings SETTINGS = Settings.of(List.of(60L, 3600L), 900, 300, 2, 1);
    private static final long HOUR_S = 1_800_000_000L;
    private static final Window MINUTE = new Window(60, HOUR_S);
    private static final Window HOUR = new Window(3600, HOUR_S);
    private static final long DAY_S = 86_400;
    private static final Retention ONE_DAY = new Retention(0, Map.of(60L, DAY_S));

    @TempDir
    Path folder;

    private final List<RocksSealedStore> stores = new ArrayList<>();

    private boolean clocksJumped;
    private boolean leavesLate;
    private boolean dropLate;
    private @Nullable Integer logsAhead = 0;
    private @Nullable Boolean closed;
    private @Nullable AdjustmentBlock backfill;

    @AfterEach
    void closeStores() {
        stores.forEach(RocksSealedStore::close);
    }

    @Test
    void aRestoreSurvivesRepeatsGapsAndARestartAtAnyByte() throws IOException {
        Ledger old = withSealedHour();
        byte[] backup = old.backup();
        Ledger fresh = new Ledger(SETTINGS, true, "v9", HOUR_S + 7200);
        Random random = new Random(1);
        for (int offset = 0; offset < backup.length; ) {
            assertThat(fresh.read(MINUTE).header()).isNull();
            assertThat(fresh.state.reads().changes(0, 10)).isEmpty();
            int from = Math.max(0, Math.min(backup.length - 1, offset + 50 * (random.nextInt(3) - 1)));
            offset =
                    (int) fresh.offer("a", backup, from, Math.min(backup.length, from + 1 + random.nextInt(200)), false)
                            .offset();
            fresh.restart();
        }
        for (Window window : List.of(MINUTE, HOUR, new Window(60, HOUR_S + 60))) {
            assertThat(fresh.read(window).header())
                    .isNotNull()
                    .isEqualTo(old.read(window).header());
            assertThat(fresh.read(window).totals()).isEqualTo(old.read(window).totals());
            assertThat(fresh.state.reads().owners(window))
                    .isEqualTo(old.state.reads().owners(window));
        }
        assertThat(fresh.state.reads().changes(0, 10))
                .hasSize(2)
                .isEqualTo(old.state.reads().changes(0, 10));
    }

    @Test
    void aWindowInPartsIsRestoredWholeAndAMissingPartIsRefused() throws IOException {
        Ledger old = withSealedHour();
        byte[] whole = old.backup();
        int preamble = BackupFormat.preamble().length();
        Encoder inParts = new Encoder().putRaw(BackupFormat.preamble());
        Encoder lacking = new Encoder().putRaw(BackupFormat.preamble());
        for (BackupRecord record : BackupFormat.readFrames(new Bytes(whole, preamble, whole.length - preamble))) {
            List<? extends BackupRecord> parts =
                    record instanceof Sealed sealed ? oneBlockEach(sealed) : List.of(record);
            for (int i = 0; i < parts.size(); i++) {
                inParts.putRaw(BackupFormat.frame(parts.get(i)));
                lacking.putRaw(i == 3 ? Bytes.EMPTY : BackupFormat.frame(parts.get(i)));
            }
        }
        assertThat(new Ledger(SETTINGS, true, "v1", HOUR_S + 7200)
                        .restore(lacking.bytes().copy(), false)
                        .refusal())
                .contains("lacks a part");

        Ledger fresh = new Ledger(SETTINGS, true, "v1", HOUR_S + 7200);
        byte[] backup = inParts.bytes().copy();
        for (int offset = 0; offset < backup.length; offset += 100) {
            fresh.offer("a", backup, offset, Math.min(backup.length, offset + 100), false);
            fresh.restart();
        }
        assertThat(fresh.read(HOUR).totals())
                .hasSize(20)
                .isEqualTo(old.read(HOUR).totals());
        assertThat(fresh.state
                        .reads()
                        .window(HOUR, "tenant-7")
                        .view(Epoch.first("v1"))
                        .totals())
                .singleElement()
                .isIn(old.read(HOUR).totals());
    }

    private static List<Sealed> oneBlockEach(Sealed sealed) {
        List<Bytes> blocks = sealed.blocks();
        return IntStream.range(0, blocks.size())
                .mapToObj(i -> new Sealed(sealed.header(), blocks.subList(i, i + 1), i, i == blocks.size() - 1))
                .toList();
    }

    @Test
    void aClusterThatWouldMissTheStopsOfTheBackupsLevelsRefusesIt() throws IOException {
        byte[] backup = withLevelOf("id, vcpus", withSealedHour()).backup();

        assertThat(withLevelOf("name, vcpus", new Ledger(SETTINGS, true, "v1", HOUR_S + 7200))
                        .restore(backup, false)
                        .refusal())
                .contains("level cpu", "the old one's --meters");
        assertThat(withLevelOf("id, vcpus", new Ledger(SETTINGS, true, "v1", HOUR_S + 7200))
                        .restore(backup, false)
                        .done())
                .isTrue();
    }

    private static Ledger withLevelOf(String fields, Ledger ledger) {
        ledger.timeline = ledger.timeline.withLevels(
                new LevelMeters("v1", "v1-b2", 0, List.of(new LevelSource("cpu", "vm", fields))), SETTINGS);
        ledger.runUntil(ledger.timeline.timeS() + 1);
        return ledger;
    }

    @Test
    void everyFlippedByteIsRefusedAndTheRightOneIsThenTaken() throws IOException {
        byte[] backup = withSealedHour().backup();
        Ledger fresh = new Ledger(SETTINGS, true, "v1", HOUR_S + 7200);
        int offset = 0;
        for (int at = 0; at < backup.length; at++) {
            byte[] damaged = backup.clone();
            damaged[at] ^= (byte) (1 << at % 8);
            RestoreProgress progress = fresh.offer("a", damaged, offset, backup.length, false);
            assertThat(progress.refusal()).as("byte %d", at).isNotNull();
            offset = (int) progress.offset();
        }
        assertThat(fresh.offer("a", backup, offset, backup.length, false).done())
                .isTrue();
    }

    @Test
    void aWindowThatStraddlesTheFoundingStaysIncompleteThroughASecondRestore() throws IOException {
        Ledger second = new Ledger(SETTINGS, true, "v2", HOUR_S + 7230);
        second.restore(withSealedHour().backup(), false);
        Window straddling = new Window(3600, HOUR_S + 7200);
        Window whole = new Window(60, HOUR_S + 7800);
        second.count(new Window(60, HOUR_S + 6600));
        second.count(whole);
        second.runUntil(HOUR_S + 12_000);

        Ledger third = new Ledger(SETTINGS, true, "v3", HOUR_S + 13_000);
        third.restore(second.backup(), true);
        assertThat(third.read(HOUR).totals()).extracting(Total::owner).containsOnly("v1");
        assertThat(third.read(whole).totals()).extracting(Total::owner).containsOnly("v2");
        assertThat(third.read(straddling).origin()).isEqualTo(Origin.INCOMPLETE);
        assertThat(third.read(straddling).totals()).isEqualTo(third.read(whole).totals());
        assertThat(third.read(new Window(60, HOUR_S + 12_600)).origin())
                .as("nothing was lost")
                .isEqualTo(Origin.OWN);
        assertThat(third.state.reads().changes(0, 3))
                .extracting(WindowHeader::window)
                .containsExactly(MINUTE, HOUR, whole);
    }

    @Test
    void aBackupThatDoesNotFitIsRefusedWithTheCause() throws IOException {
        Ledger old = withSealedHour();
        old.count(new Window(60, HOUR_S + 4500));
        byte[] backup = old.backup();
        Settings other = Settings.of(List.of(60L, 3600L), 600, 300, 2, 1);
        assertThat(new Ledger(other, true, "v1", HOUR_S + 7200)
                        .restore(backup, false)
                        .refusal())
                .contains("--lateness 15m", "--lateness 10m");
        assertThat(new Ledger(SETTINGS, true, "v1", HOUR_S)
                        .restore(backup, false)
                        .refusal())
                .contains("after this cluster was founded");
        Ledger fresh = new Ledger(SETTINGS, true, "v1", HOUR_S + 7200);
        assertThat(fresh.restore(backup, true).refusal()).contains("--nothing-lost cannot be true");
        assertThat(fresh.restore(backup, false).done()).isTrue();
        assertThat(fresh.offer("b", backup, 0, backup.length, false).refusal()).contains("another backup");
    }

    @Test
    void aBackupFromAfterAJumpRestoresThePastAndLeavesTheFutureOpen() throws IOException {
        Ledger old = withSealedHour();
        Window sealedTooSoon = new Window(60, HOUR_S + 4560);
        old.count(sealedTooSoon);
        old.runUntil(HOUR_S + 365 * 86_400);
        Ledger fresh = new Ledger(SETTINGS, true, "v9", HOUR_S + 4800);
        clocksJumped = true;
        assertThat(fresh.restore(old.backup(), true).refusal()).contains("--nothing-lost cannot be true");
        assertThat(fresh.restore(old.backup(), false).done()).isTrue();
        fresh.restart();
        assertThat(fresh.read(HOUR).totals())
                .hasSize(20)
                .isEqualTo(old.read(HOUR).totals());
        Window future = new Window(60, HOUR_S + 6000);
        assertThat(fresh.read(future).header()).as("pending").isNull();
        fresh.count(future);
        fresh.runUntil(HOUR_S + 9000);
        assertThat(fresh.read(future).totals())
                .hasSize(20)
                .extracting(Total::owner)
                .containsOnly("v9");
        assertThat(fresh.read(sealedTooSoon).origin()).isEqualTo(Origin.INCOMPLETE);

        clocksJumped = false;
        Ledger third = new Ledger(SETTINGS, true, "v1", HOUR_S + 9100);
        assertThat(third.restore(fresh.backup(), false).done()).isTrue();
        assertThat(third.read(future).totals()).isEqualTo(fresh.read(future).totals());
    }

    @Test
    void aWindowThatSealsWhileTheRestoreIsAwaitedIsHiddenAndKept() throws IOException {
        Ledger fresh = new Ledger(SETTINGS, true, "v2", HOUR_S + 7200);
        Window early = new Window(60, HOUR_S + 7200);
        fresh.count(early);
        fresh.runUntil(SETTINGS.sealsAtS(early));
        fresh.restart();
        assertThat(fresh.read(early).header()).as("pending").isNull();

        assertThat(fresh.restore(withSealedHour().backup(), true).done()).isTrue();
        assertThat(fresh.read(early).totals())
                .hasSize(20)
                .extracting(Total::owner)
                .containsOnly("v2");
        assertThat(fresh.state.reads().changes(0, 10))
                .allMatch(WindowHeader::sealed)
                .extracting(WindowHeader::window)
                .containsExactly(MINUTE, HOUR, early);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aStandbyCallsNoWindowFromBeforeItsRestoreComplete(boolean afterAJump) throws IOException {
        Ledger old = withSealedHour();
        old.runUntil(HOUR_S + (afterAJump ? 365 * DAY_S : 7000));
        clocksJumped = afterAJump;
        Ledger standby = new Ledger(SETTINGS, true, "v2", HOUR_S + 7200);
        Window meanwhile = new Window(60, HOUR_S + 10_800);
        standby.runUntil(HOUR_S + DAY_S);
        assertThat(standby.read(meanwhile).header()).as("pending").isNull();

        assertThat(standby.restore(old.backup(), false).done()).isTrue();
        standby.restart();
        standby.runUntil(HOUR_S + 2 * DAY_S);

        assertThat(standby.read(meanwhile).origin()).isEqualTo(Origin.INCOMPLETE);
        assertThat(standby.read(new Window(60, HOUR_S + DAY_S + 300)).origin()).isEqualTo(Origin.INCOMPLETE);
        assertThat(standby.read(new Window(60, HOUR_S + DAY_S + 360)).origin()).isEqualTo(Origin.OWN);
        assertThat(standby.state.reads().inheritedThroughS()).contains(HOUR_S + DAY_S + SETTINGS.maxFutureS());
    }

    @Test
    void windowsOfALostClusterSayThroughLaterMovesThatTheyLackItsLastCorrections() throws IOException {
        Ledger lost = withSealedHour();
        Ledger second = new Ledger(SETTINGS, true, "v2", HOUR_S + 7200);
        second.restore(lost.backup(), false);
        second.runUntil(HOUR_S + 12_000);
        Ledger third = new Ledger(SETTINGS, true, "v3", HOUR_S + 13_000);
        third.restore(second.backup(), true);
        long backedUpS = lost.state.reads().history().orElseThrow().newest().timeS();

        for (Ledger ledger : List.of(second, third)) {
            assertThat(List.of(HOUR, new Window(60, HOUR_S + 7800)))
                    .map(window -> new InvoiceStanding.Query("a", List.of(WindowRun.of(window))))
                    .map(query -> ledger.state.reads().invoiceStanding(query).lacksCorrectionsAfter())
                    .containsExactly(Instant.ofEpochSecond(backedUpS), null);
        }
    }

    @Test
    void theMinutesOfAnIncompleteHourOutlastTheirRetentionAlsoInTheNextCluster() throws IOException {
        Window ofWholeHour = new Window(60, HOUR_S - 60);
        Window own = new Window(60, HOUR_S + 1860);
        Window ofNextHour = new Window(60, HOUR.endS());
        Ledger lost = new Ledger(SETTINGS, false, "v1", ofWholeHour.startS());
        List.of(ofWholeHour, MINUTE).forEach(lost::count);
        lost.runUntil(HOUR_S + 1200);
        Ledger second = new Ledger(SETTINGS, true, "v1", HOUR_S + 1800);
        second.restore(lost.backup(), false);
        List.of(own, ofNextHour).forEach(second::count);
        second.runUntil(HOUR_S + 5000);
        for (long afterS = 0; afterS < 7200; afterS += 600) {
            second.runUntil(HOUR_S + DAY_S + afterS);
            second.retain(second.timeline);
            second.restart();
        }
        Ledger third = new Ledger(SETTINGS, true, "v1", HOUR_S + 2 * DAY_S);
        third.restore(second.backup(), false);
        third.runUntil(HOUR_S + 4 * DAY_S);
        third.retain(third.timeline);

        for (Ledger ledger : List.of(second, third)) {
            assertThat(List.of(MINUTE, own))
                    .allSatisfy(part -> assertThat(ledger.read(part).totals()).hasSize(20));
            assertThat(List.of(ofWholeHour, ofNextHour))
                    .allMatch(other -> ledger.read(other).expired() && ledger.store.header(other) == null);
        }
    }

    @Test
    void aMinuteThatHadExpiredBeforeItsHourBecameIncompleteNeverPassesForEmpty() {
        List<WindowRun> hour = List.of(new WindowRun(60, HOUR_S, HOUR.endS()));
        Window next = new Window(60, MINUTE.endS());

        KeptWindows kept = KeptWindows.ALL.from(next, List.of()).from(new Window(60, HOUR_S + DAY_S), hour);

        assertThat(List.of(MINUTE, next)).map(kept::has).containsExactly(false, true);
    }

    @Test
    void aRestoreThatAnEarlierReleaseLoggedStillCountsFromTheFounding() throws IOException {
        Ledger standby = new Ledger(SETTINGS, true, "v2", HOUR_S + 7200);
        standby.runUntil(HOUR_S + DAY_S);
        leavesLate = true;

        standby.apply(new RestoreSlice(
                "a",
                0,
                false,
                false,
                true,
                false,
                0,
                Long.MAX_VALUE,
                null,
                Bytes.of(withSealedHour().backup())));
        standby.restart();

        assertThat(standby.read(new Window(60, HOUR_S + 10_800)).origin()).isEqualTo(Origin.OWN);
    }

    @Test
    void theLedgerItselfRefusesNothingLostWhileLateEventsAreLeftBehind() throws IOException {
        leavesLate = true;
        byte[] backup = withSealedHour().backup();
        Ledger fresh = new Ledger(SETTINGS, true, "v2", HOUR_S + 7200);

        RestoreProgress refused = fresh.restore(backup, true);
        assertThat(refused.refusal()).contains("late list");

        dropLate = true;
        assertThat(fresh.offer("a", backup, (int) refused.offset(), backup.length, true)
                        .done())
                .isTrue();
    }

    @Test
    void theLedgerItselfRefusesAnOldFileThatLacksTheHoldsOfItsRecompute() throws IOException {
        Ledger old = withSealedHour();
        History history = old.state.reads().history().orElseThrow();
        give(old, LedgerOrder.hold("v1", old.timeline.timeS(), "v1-b2", null, null, null));
        Era era = new Era(
                old.state.timeS(), old.timeline.routing(), history.newest().committedS(), Long.MIN_VALUE);
        Start start = new Start(
                "cluster",
                SETTINGS,
                Retention.defaults(SETTINGS),
                new History(List.of(era), 0, Map.of(), 0, 0),
                0,
                null,
                Unfinished.NONE);
        Ledger fresh = new Ledger(SETTINGS, true, "v2", HOUR_S + 7200);

        assertThat(fresh.restore(withoutWindows(start), false).refusal()).contains("during a recompute");
        assertThat(fresh.restore(withoutWindows(UnrecordedHolds.addTo(start, List.of())), false)
                        .done())
                .isTrue();
    }

    private static byte[] withoutWindows(Start start) {
        Encoder out = new Encoder().putRaw(BackupFormat.preamble());
        BackupFormat.writeFrame(start, out);
        BackupFormat.writeFrame(new End(0, KeptWindows.ALL, false), out);
        return out.bytes().copy();
    }

    @Test
    void nothingLostIsRefusedUnlessEveryLogHasVouchedForTheBackup() throws IOException {
        Ledger old = withSealedHour();
        Ledger fresh = new Ledger(SETTINGS, true, "v2", HOUR_S + 7200);
        logsAhead = 1;
        assertThat(fresh.restore(old.backup(), true).refusal()).contains("1 logs had events");
        logsAhead = null;
        byte[] ofOldRelease = old.backup();
        assertThat(fresh.restore(ofOldRelease, true).refusal()).contains("needs proof");

        fresh.apply(
                new RestoreSlice("a", 0, true, false, false, false, 0, Long.MAX_VALUE, null, Bytes.of(ofOldRelease)));
        assertThat(fresh.state.reads().restoreProgress().done())
                .as("what an old release logged does as it did")
                .isTrue();
    }

    @Test
    void afterAMoveResendsAreInDoubtOnlyIfTheFileCouldHaveNoIdentities() throws IOException {
        Ledger fresh = finalizedFromSealedHour(true);
        Window heldBySenders = new Window(60, MINUTE.endS());
        Window lastRemembered = new Window(60, HOUR_S + 7200 + DAY_S);

        assertThat(List.of(heldBySenders, lastRemembered))
                .allSatisfy(window -> assertThat(flawsOf(window, fresh))
                        .singleElement()
                        .asString()
                        .contains("confirm-restore --resends"));
        assertThat(flawsOf(MINUTE, fresh)).isEmpty();
        assertThat(flawsOf(new Window(60, lastRemembered.endS() + 3600), fresh)).isEmpty();
        closed = true;
        assertThat(flawsOf(lastRemembered, finalizedFromSealedHour(true))).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"1, , 1", ", , 1", "0, , 0", "1, false, 0"})
    void backfillsAreInDoubtIfAFileNeitherListsThoseThatWaitedNorRulesThemOut(
            @Nullable Integer logsAhead, @Nullable Boolean closed, int doubts) throws IOException {
        this.logsAhead = logsAhead;
        this.closed = closed;

        assertThat(flawsOf(MINUTE, finalizedFromSealedHour(false)))
                .filteredOn(flaw -> flaw.contains("confirm-restore --backfills"))
                .hasSize(doubts);
    }

    private Ledger finalizedFromSealedHour(boolean nothingLost) throws IOException {
        Ledger fresh = new Ledger(SETTINGS, true, "v2", HOUR_S + 7200);
        fresh.timeline = Timeline.founding("v2", true, ClusterVersion.SECOND);
        fresh.state = fresh.newState();
        fresh.runUntil(HOUR_S + 7200);
        assertThat(fresh.restore(withSealedHour().backup(), nothingLost).done()).isTrue();
        fresh.restart();
        return fresh;
    }

    private static List<String> flawsOf(Window window, Ledger ledger) {
        return ledger.state
                .reads()
                .invoiceStanding(new InvoiceStanding.Query("a", List.of(WindowRun.of(window))))
                .flaws();
    }

    @Test
    void aWindowThatSealsLateIsKeptForTheRetentionFromThen() throws IOException {
        Ledger ledger = new Ledger(SETTINGS, false, "v1", HOUR_S);
        ledger.count(MINUTE);
        ledger.runUntil(HOUR_S + 10 * DAY_S);
        ledger.restart();
        ledger.assertExpiresOneDayFromNow(MINUTE);
    }

    @Test
    void theWindowsOfAnOldBackupAreKeptForTheRetentionFromTheRestore() throws IOException {
        Ledger fresh = new Ledger(SETTINGS, true, "v2", HOUR_S + 40 * DAY_S);
        fresh.runUntil(HOUR_S + 42 * DAY_S);
        assertThat(fresh.state.reads().expiring(ONE_DAY, fresh.state.timeS())).isEmpty();
        fresh.restore(withSealedHour().backup(), false);
        fresh.restart();
        fresh.assertExpiresOneDayFromNow(MINUTE);
    }

    @Test
    void aLeaderWithAnOldViewOfControlDeletesOnlyWhatHadExpiredInThatView() throws IOException {
        Ledger ledger = withSealedHour();
        Timeline oldView = ledger.timeline;
        ledger.runUntil(HOUR_S + 10 * DAY_S);
        ledger.retain(oldView);
        assertThat(ledger.read(MINUTE).totals()).hasSize(20);
        ledger.retain(ledger.timeline);
        assertThat(ledger.read(MINUTE).expired()).isTrue();
    }

    @Test
    void anOpenWindowThatTheOldClusterAdjustedIsThisClustersOwnButForThatAdjustment() throws IOException {
        Ledger old = withSealedHour();
        Window open = Window.containing(3600, old.state.timeS());
        AdjustmentBlock one = AdjustmentBlock.backfilled(open, "v1", rows()).get(0);
        backfill = new AdjustmentBlock(
                1, one.size(), HOUR_S, open, one.bucket(), false, "v1", one.rows(), one.members(), null);
        Ledger fresh = new Ledger(SETTINGS, true, "v2", old.state.timeS() + 60);
        assertThat(fresh.restore(old.backup(), true).done()).isTrue();
        fresh.runUntil(HOUR_S + DAY_S);

        assertThat(fresh.read(open).origin()).isEqualTo(Origin.OWN);
        assertThat(fresh.state.reads().corrections().inheritedPosition()).isEqualTo(backfill.lastPosition());
    }

    @Test
    void onlyAProvenBackupShowsThatNothingCountedAfterItsLastRowOrAdjustment() throws IOException {
        Ledger old = withSealedHour();
        assertThat(inheritedThroughS(old, false)).isEqualTo(old.state.timeS() + 60 + SETTINGS.maxFutureS());
        assertThat(inheritedThroughS(old, true)).isEqualTo(MINUTE.endS() - 1);

        Window later = new Window(60, HOUR_S + 600);
        AdjustmentBlock one = AdjustmentBlock.backfilled(later, "v1", rows()).get(0);
        backfill = new AdjustmentBlock(
                1, one.size(), HOUR_S, later, one.bucket(), false, "v1", one.rows(), one.members(), null);
        assertThat(inheritedThroughS(old, true)).isEqualTo(later.endS() - 1);
    }

    @Test
    void aLargeWindowInWhichAnEpochBeganMayHoldEventsThatNoSmallOneShows() throws IOException {
        Ledger old = new Ledger(SETTINGS, false, "v1", HOUR_S);
        old.count(MINUTE);
        old.timeline = old.timeline.withEpoch(Map.of("v1", BucketSet.ALL), Map.of(), SETTINGS);
        old.runUntil(SETTINGS.sealsAtS(HOUR));

        assertThat(inheritedThroughS(old, true)).isEqualTo(HOUR.endS() - 1);
    }

    @Test
    void finalizingAnUpgradeAddsNoEventsToTheLargeWindowThatWasOpen() throws IOException {
        Ledger old = new Ledger(SETTINGS, false, "v1", HOUR_S);
        old.count(MINUTE);
        old.timeline = old.timeline.withClusterVersion(2, SETTINGS);
        old.runUntil(SETTINGS.sealsAtS(HOUR));

        assertThat(inheritedThroughS(old, true)).isEqualTo(MINUTE.endS() - 1);
    }

    @Test
    void closingTheClusterAddsNoEventsToTheLargeWindowThatWasOpen() throws IOException {
        Ledger old = new Ledger(SETTINGS, false, "v1", HOUR_S);
        old.count(MINUTE);
        old.timeline = old.timeline.withClosed(true, SETTINGS);
        old.runUntil(SETTINGS.sealsAtS(HOUR));

        assertThat(inheritedThroughS(old, true)).isEqualTo(MINUTE.endS() - 1);
    }

    @ParameterizedTest
    @ValueSource(ints = {ClusterVersion.FIRST, ClusterVersion.SECOND})
    void aFenceOfTheFirstBuildCountsAsInRelease05UntilTheUpgradeIsFinalized(int version) throws IOException {
        Ledger old = new Ledger(SETTINGS, false, "v1", HOUR_S);
        old.count(MINUTE);
        old.obey(LedgerOrder.fence("v1", 0, "v1-b2"));
        old.runUntil(SETTINGS.sealsAtS(HOUR));
        Ledger fresh = new Ledger(SETTINGS, true, "v2", old.state.timeS() + 60);
        fresh.timeline = Timeline.founding("v2", true, version);
        fresh.state = fresh.newState();
        fresh.runUntil(old.state.timeS() + 60);

        assertThat(fresh.restore(old.backup(), true).done()).isTrue();

        Window counted = version == ClusterVersion.FIRST ? HOUR : MINUTE;
        assertThat(fresh.state.reads().inheritedThroughS()).contains(counted.endS() - 1);
    }

    @Test
    void aPatchAfterALargeWindowAddsNoEventsToIt() throws IOException {
        Ledger old = withSealedHour();
        give(old, LedgerOrder.fence("v1", old.timeline.timeS(), "v1-b2"));

        assertThat(inheritedThroughS(old, true)).isEqualTo(MINUTE.endS() - 1);
    }

    @Test
    void aRecomputeAfterALargeWindowMayAddEventsToItUnlessItHadSealed() throws IOException {
        for (long heldAtS : List.of(SETTINGS.sealsAtS(HOUR), SETTINGS.sealsAtS(HOUR) - 1)) {
            Ledger old = withSealedHour();
            long nowS = old.timeline.timeS();
            LedgerOrder hold = LedgerOrder.hold("v1", nowS, "v1-b2", null, null, null);
            give(old, hold);
            give(old, hold.replacement(old.timeline.timeS(), Map.of("v1", heldAtS)));

            Window counted = heldAtS < SETTINGS.sealsAtS(HOUR) ? HOUR : MINUTE;
            assertThat(inheritedThroughS(old, true)).isEqualTo(counted.endS() - 1);
        }
    }

    private static void give(Ledger ledger, LedgerOrder order) throws IOException {
        ledger.timeline = ledger.timeline.withEpoch(Map.of("v1", BucketSet.ALL), Map.of(), null, order, SETTINGS);
        ledger.runUntil(ledger.timeline.timeS() + 1);
    }

    private long inheritedThroughS(Ledger old, boolean nothingLost) throws IOException {
        Ledger fresh = new Ledger(SETTINGS, true, "v2", old.state.timeS() + 60);
        assertThat(fresh.state.reads().inheritedThroughS()).isEmpty();
        fresh.restore(old.backup(), nothingLost);
        fresh.restart();
        return fresh.state.reads().inheritedThroughS().orElseThrow();
    }

    @Test
    void afterAJumpOnlyTheAdjustmentsOfRestoredWindowsAreTaken() throws IOException {
        Ledger old = withSealedHour();
        old.runUntil(HOUR_S + 30 * DAY_S);
        clocksJumped = true;
        List<Window> adjusted = new ArrayList<>();
        for (Window window : List.of(HOUR, new Window(3600, HOUR_S + 7200))) {
            AdjustmentBlock one =
                    AdjustmentBlock.backfilled(window, "v1", rows()).get(0);
            backfill = new AdjustmentBlock(
                    1, one.size(), HOUR_S, window, one.bucket(), false, "v1", one.rows(), one.members(), null);
            Ledger fresh = new Ledger(SETTINGS, true, "v2", HOUR_S + 7200);
            fresh.timeline = fresh.timeline.withClusterVersion(ClusterVersion.SECOND, SETTINGS);
            fresh.runUntil(HOUR_S + 7201);
            fresh.restore(old.backup(), false);
            fresh.runUntil(HOUR_S + 7202);
            fresh.state.reads().adjustments().blocksAfter(0).forEach(block -> adjusted.add(block.window()));
        }
        assertThat(adjusted).containsExactly(HOUR);
    }

    @Test
    void afterAJumpAdjustmentsDoNotDisownTheNewClustersWindows() throws IOException {
        Ledger old = withSealedHour();
        old.runUntil(HOUR_S + 30 * DAY_S);
        AdjustmentBlock one = AdjustmentBlock.backfilled(HOUR, "v1", rows()).get(0);
        backfill = new AdjustmentBlock(
                1, one.size(), HOUR_S, HOUR, one.bucket(), false, "v1", one.rows(), one.members(), null);
        Ledger fresh = new Ledger(SETTINGS, true, "v2", HOUR_S + 7200);
        clocksJumped = true;
        assertThat(fresh.restore(old.backup(), false).done()).isTrue();
        fresh.runUntil(HOUR_S + DAY_S);

        assertThat(fresh.read(new Window(3600, HOUR_S + 10_800)).origin()).isEqualTo(Origin.OWN);
    }

    @Test
    void correctionsThatWereUnfinishedInTheBackupStaySoUntilTheyAreAbandoned() throws IOException {
        Ledger old = withSealedHour();
        Order stale = Order.ofRecompute(MINUTE, BucketSet.of(IntStream.of(7)), new Recompute(3, "v1", "v1-b1", null));
        Order torn = new Order(Target.of(HOUR), Cells.of(HOUR, Tenants.ALL), null, 0L, Order.State.OPEN);
        new RevisionBook(
                        SETTINGS,
                        old.store.adjustments(),
                        new RevisionBook.Ledger(() -> 0, () -> Routing.EMPTY, () -> 0, Map::of))
                .restore(new Unfinished(List.of(torn, stale), List.of()), Long.MAX_VALUE);
        old.restart();
        Ledger fresh = new Ledger(SETTINGS, true, "v1", HOUR_S + 7200);
        assertThat(fresh.restore(old.backup(), true).refusal()).contains("restating had not finished");

        assertThat(fresh.restore(old.backup(), false).done()).isTrue();
        fresh.restart();

        assertThat(fresh.state.reads().corrections().unfinished())
                .isEqualTo(old.state.reads().corrections().unfinished());
        assertThat(fresh.state.reads().corrections().unfinished().orders())
                .hasSize(2)
                .noneMatch(Order::needsMending);
        List<Revise> abandon = List.of(new Revise.Abandon(new Revise.Asked(Target.of(HOUR), "", 1)));
        fresh.state.apply(new LedgerEntry(0, null, List.of(), List.of(), List.of(), List.of(), null, List.of(), abandon)
                .encode());
        assertThat(fresh.state.reads().corrections().unfinished().any()).isFalse();

        Ledger third = new Ledger(SETTINGS, true, "v1", HOUR_S + 7300);
        assertThat(third.restore(fresh.backup(), false).done()).isTrue();
        assertThat(third.state.reads().corrections().unfinished().flaws())
                .as("a further restore keeps the mark")
                .extracting(Flaw::cause)
                .containsExactlyInAnyOrder(Flaw.Cause.RESTATEMENT, Flaw.Cause.RECOMPUTE);
    }

    @Test
    void theLedgerSaysWhetherASpanHadSealedWhenItsAdjustmentsWereRead() throws IOException {
        Ledger old = new Ledger(SETTINGS, false, "v1", HOUR_S);
        InvoiceStanding.Query minutes = new InvoiceStanding.Query("a", List.of(new WindowRun(60, HOUR_S, HOUR.endS())));
        old.runUntil(SETTINGS.sealsAtS(HOUR) - 1);
        assertThat(old.state.reads().invoiceStanding(minutes).sealed()).isFalse();
        old.runUntil(SETTINGS.sealsAtS(HOUR));
        assertThat(old.state.reads().invoiceStanding(minutes).sealed()).isTrue();

        Ledger fresh = new Ledger(SETTINGS, true, "v1", HOUR_S + 7200);
        assertThat(fresh.state.reads().invoiceStanding(minutes).sealed()).isFalse();
        fresh.restore(old.backup(), false);
        assertThat(fresh.state.reads().invoiceStanding(minutes).sealed()).isTrue();
    }

    @Test
    void anEmptyWindowKeepsItsVersionThroughASecondRestore() throws IOException {
        Ledger second = withSealedHour().restoredFromArchiveAt(HOUR_S + 7200, Unfinished.NONE);
        second.runUntil(HOUR_S + 5 * 3600);
        Ledger third = second.restoredFromArchiveAt(HOUR_S + 6 * 3600, Unfinished.NONE);
        for (Ledger each : List.of(second, third)) {
            assertThat(Stream.of(60, 6000, 7200)
                            .map(startS -> each.read(new Window(60, HOUR_S + startS))
                                    .header()
                                    .version()))
                    .containsExactly(1L, 1_000_001L, 1L);
        }
    }

    @Test
    void afterAnArchiveAFlawCanStillBePutRightWhereTheEventsHaveComeAlong() throws IOException {
        Cells sealed = Cells.of(HOUR, Tenants.ALL);
        Cells open = Cells.of(new Window(3600, HOUR.endS()), Tenants.ALL);
        Flaw caught = new Flaw(Flaw.Cause.LATE_ADDITION, sealed.union(open), false, "v1");
        Ledger fresh =
                withSealedHour().restoredFromArchiveAt(HOUR_S + 7200, new Unfinished(List.of(), List.of(caught)));
        assertThat(fresh.state.reads().corrections().unfinished().flaws())
                .containsExactly(new Flaw(Flaw.Cause.LATE_ADDITION, sealed, true, null), caught.with(open));
    }

    @Test
    void codeThatIsCaughtTwoRestoresLaterSpoilsOnlyItsOwnWindows() throws IOException {
        Build jar = new Build("v1-b9", "jar", Map.of());
        Ledger first = withSealedHour();
        first.runUntil(HOUR_S + 3 * 3600);
        first.obey(LedgerOrder.fence("v1", first.state.timeS(), jar.id()));
        first.runUntil(HOUR_S + 6 * 3600);
        first.build = jar;
        Ledger second = first.restoredFromArchiveAt(HOUR_S + 7 * 3600, Unfinished.NONE);
        second.runUntil(HOUR_S + 12 * 3600);
        Ledger third = second.restoredFromArchiveAt(HOUR_S + 13 * 3600, Unfinished.NONE);

        third.obey(LedgerOrder.doubt("other", third.state.timeS(), "other-b1", 0)
                .withCode(JobVersion.JarBuild.of(jar).code()));

        assertThat(List.of(0, 4, 9))
                .map(hour -> third.state
                        .reads()
                        .corrections()
                        .unfinished()
                        .meets(Cells.of(new Window(3600, HOUR_S + 3600L * hour), Tenants.ALL)))
                .containsExactly(false, true, false);
    }

    @Test
    void aReaderThatIsPastTheArchivesLastAdjustmentIsRefusedAlsoAfterASecondRestore() throws IOException {
        Ledger second = withSealedHour().restoredFromArchiveAt(HOUR_S + 7200, Unfinished.NONE);
        second.runUntil(HOUR_S + 5 * 3600);
        for (Ledger each : List.of(second, second.restoredFromArchiveAt(HOUR_S + 6 * 3600, Unfinished.NONE))) {
            assertThat(each.state.reads().isForeignAdjustment(0)).isFalse();
            assertThat(each.state.reads().isForeignAdjustment(17)).isTrue();
        }
    }

    @Test
    void aRecomputeOfAVersionThatIsStillBehindLeavesTheLostClustersSealedWindowsAlone() throws IOException {
        Ledger old = new Ledger(SETTINGS, false, "v1", HOUR_S);
        old.runUntil(SETTINGS.sealsAtS(MINUTE));
        AdjustmentBlock one = AdjustmentBlock.backfilled(MINUTE, "v1", rows()).get(0);
        backfill = new AdjustmentBlock(
                1, one.size(), HOUR_S, MINUTE, one.bucket(), false, "v1", one.rows(), one.members(), null);
        Cells sealed = Cells.of(MINUTE, Tenants.ALL);
        Flaw caught = new Flaw(Flaw.Cause.LATE_ADDITION, sealed.union(Cells.of(HOUR, Tenants.ALL)), false, "v1");
        Ledger fresh = old.restoredFromArchiveAt(HOUR_S + 1800, new Unfinished(List.of(), List.of(caught)));

        long atS = fresh.state.timeS();
        LedgerOrder hold = LedgerOrder.hold("v1", atS, "v1-b2", null, null, new LedgerOrder.Reach(0, 0, true, 0, null));
        fresh.obey(hold);
        fresh.obey(hold.replacement(
                atS + 1, fresh.state.reads().summary().sealing().holds().get("v1")));

        assertThat(fresh.state.reads().corrections().unfinished())
                .isEqualTo(new Unfinished(List.of(), List.of(caught.with(sealed))));
    }

    private static Bytes rows() {
        Encoder rows = new Encoder();
        for (int i = 0; i < 20; i++) {
            new Amount()
                    .set(i, 1)
                    .write(rows.putString("tenant-" + i).putString("calls").putVarint(3));
        }
        return rows.bytes();
    }

    @Test
    void aRestoredClusterRefusesAStrangersPosition() throws IOException {
        long strangers = withOwnPositions(HOUR_S + 1).state.reads().position();
        Ledger fresh = new Ledger(SETTINGS, true, "v2", HOUR_S + 7200);
        fresh.restore(withOwnPositions(HOUR_S).backup(), false);
        fresh.runUntil(HOUR_S + 5 * 3600);
        if (!fresh.state.reads().isForeign(Long.MAX_VALUE, fresh.state.reads().position())) {
            throw new IllegalStateException("the restore has not ended");
        }

        assertThat(fresh.state.reads().isForeign(strangers, fresh.state.reads().position()))
                .as("%d is refused", strangers)
                .isTrue();
    }

    @Test
    @ExpectedToFail(value = "there are only 131,072 ranges of positions", withExceptions = AssertionError.class)
    void aClusterRefusesAnEarlierFoundingsPositionWheneverThatWas() throws IOException {
        long earlier = withOwnPositions(HOUR_S).state.reads().position();
        Ledger later = withOwnPositions(HOUR_S + 131_072);
        later.runUntil(later.state.timeS() + 7200);

        assertThat(later.state.reads().isForeign(earlier, later.state.reads().position()))
                .as("%d is refused", earlier)
                .isTrue();
    }

    @Test
    void aClusterRefusesAnEarlierFoundingsCursorWheneverThatWas() throws IOException {
        LedgerReads earlier = withOwnPositions(HOUR_S).state.reads();
        Ledger later = withOwnPositions(HOUR_S + 131_072);
        later.runUntil(later.state.timeS() + 7200);
        String cursor = startIn(earlier, "0").join().cursors().apply(earlier.position());

        assertThat(later.state
                        .reads()
                        .isForeign(earlier.position(), later.state.reads().position()))
                .as("the two foundings share their range of positions")
                .isFalse();
        assertThat(startIn(earlier, cursor).join().position()).isEqualTo(earlier.position());
        assertThat(startIn(later.state.reads(), cursor))
                .failsWithin(Duration.ZERO)
                .withThrowableThat()
                .withMessageContaining("an earlier founding");
    }

    /** Every founding here is from one charter. */
    private static CompletableFuture<FeedCursors.Start> startIn(LedgerReads reads, String cursor) {
        return new FeedCursors(
                        "id", () -> ClusterVersion.NEWEST, () -> CompletableFuture.completedFuture(reads.history()))
                .start(cursor);
    }

    @Test
    void everyAncestorsPositionsStayGoodAlsoThoseFromAfterItsBackup() throws IOException {
        Ledger first = withOwnPositions(HOUR_S);
        Ledger second = new Ledger(SETTINGS, true, "v1", HOUR_S + 7200);
        second.restore(first.backup(), false);
        second.runUntil(HOUR_S + DAY_S);
        Ledger third = second.restoredFromArchiveAt(HOUR_S + 2 * DAY_S, Unfinished.NONE);
        third.runUntil(HOUR_S + 3 * DAY_S);
        Ledger fourth = new Ledger(SETTINGS, true, "v1", HOUR_S + 4 * DAY_S);
        fourth.restore(third.backup(), false);
        LedgerReads reads = fourth.state.reads();

        for (Ledger ancestor : List.of(first, second, third)) {
            long last = ancestor.state.reads().position();
            assertThat(List.of(last, last + 1_000_000))
                    .noneMatch(position -> reads.isForeign(position, reads.position()));
            assertThat(reads.isForeign(last + (1L << 33), reads.position())).isTrue();
        }
    }

    private Ledger withOwnPositions(long foundedS) throws IOException {
        Ledger ledger = new Ledger(SETTINGS, false, "v1", foundedS);
        ledger.state = ledger.newState();
        ledger.state.useOwnPositions();
        ledger.runUntil(foundedS + 1);
        ledger.count(Window.containing(60, foundedS + 60));
        ledger.runUntil(foundedS + 7000);
        return ledger;
    }

    private Ledger withSealedHour() throws IOException {
        Ledger ledger = new Ledger(SETTINGS, false, "v1", HOUR_S);
        ledger.count(MINUTE);
        ledger.runUntil(SETTINGS.sealsAtS(HOUR));
        return ledger;
    }

    private final class Ledger {
        private final Settings settings;
        private final boolean awaitsRestore;
        private final Lane lane;
        private final RocksSealedStore store = RocksSealedStore.open(folder.resolve("store-" + stores.size()), null);
        private Timeline timeline;
        private LedgerState state;
        private Build build = new Build("v1-b2", null, Map.of());

        Ledger(Settings settings, boolean awaitsRestore, String version, long foundedS) throws IOException {
            this.settings = settings;
            this.awaitsRestore = awaitsRestore;
            stores.add(store);
            lane = Lane.owner(version);
            timeline = Timeline.EMPTY.withEpoch(Map.of(version, BucketSet.ALL), Map.of(), settings);
            state = newState();
            runUntil(foundedS);
        }

        private LedgerState newState() {
            return new LedgerState(settings, GroupId.LEDGER, awaitsRestore, store, alarm -> {
                throw new AssertionError(alarm);
            });
        }

        void runUntil(long timeS) {
            commit(timeS, List.of());
        }

        void count(Window minute) {
            commit(Math.max(state.timeS() + 1, minute.endS()), List.of(new Commit.Block(minute.startS(), rows())));
        }

        private void commit(long toS, List<Commit.Block> blocks) {
            long fromS = state.timeS();
            timeline = timeline.withTick(toS);
            Commit commit = new Commit(lane, 0, fromS, toS, "v1-b2", 0, 0, true, blocks);
            state.apply(
                    new LedgerEntry(0, timeline.after(fromS, 0), List.of(commit), List.of(), List.of(), List.of(), null)
                            .encode());
        }

        void obey(LedgerOrder order) {
            timeline = timeline.withEpoch(timeline.routing().newest().owners(), Map.of(), null, order, settings);
            runUntil(state.timeS() + 1);
        }

        void restart() {
            ArrayDeque<Bytes> frames = new ArrayDeque<>();
            state.write(frames::add);
            state = newState();
            state.read(frames::remove);
        }

        WindowView read(Window window) {
            LedgerReads reads = state.reads();
            return reads.window(window, null).view(reads.owners(window).orElse(null));
        }

        Ledger restoredFromArchiveAt(long timeS, Unfinished unfinished) throws IOException {
            long fromS = Sealing.firstUnsealedS(state.timeS(), settings);
            Ledger fresh = new Ledger(settings, true, lane.version(), fromS - settings.maxFutureS() - 2);
            fresh.timeline = fresh.timeline.withClusterVersion(ClusterVersion.SECOND, settings);
            fresh.runUntil(fresh.state.timeS() + 1);
            Jobs jobs = new Jobs(
                    0,
                    List.of(new JobVersion(lane.version(), build, JobVersion.Stage.DEPLOYED, null)),
                    null,
                    Map.of(),
                    Map.of());
            byte[] backup = backup(
                    state.reads().history().orElseThrow().with(jobs).relivedFrom(fromS, state.timeS()), unfinished);
            fresh.apply(new RestoreSlice("a", 0, false, false, false, timeS, Bytes.of(backup)));
            assertThat(fresh.state.reads().restoreProgress().done()).isTrue();
            return fresh;
        }

        byte[] backup() {
            return backup(
                    state.reads().history().orElseThrow(),
                    state.reads().corrections().unfinished());
        }

        private byte[] backup(History history, Unfinished unfinished) {
            Encoder out = new Encoder().putRaw(BackupFormat.preamble());
            long adjustedThrough = backfill == null ? 0 : backfill.lastPosition();
            BackupFormat.writeFrame(
                    new Start(
                            "cluster",
                            settings,
                            Retention.defaults(settings),
                            history,
                            adjustedThrough,
                            logsAhead,
                            unfinished,
                            List.of(),
                            0,
                            closed),
                    out);
            if (backfill != null) {
                BackupFormat.writeFrame(new BackupRecord.Adjusted(backfill), out);
            }
            out.putRaw(state.reads().backupFrames(0, history.position()).get());
            BackupFormat.writeFrame(new End(store.headersAfter(0, 100).size(), history.kept(), leavesLate), out);
            return out.bytes().copy();
        }

        RestoreProgress restore(byte[] backup, boolean nothingLost) {
            return offer("a", backup, 0, backup.length, nothingLost);
        }

        RestoreProgress offer(String name, byte[] backup, int from, int to, boolean nothingLost) {
            RestoreSlice slice = new RestoreSlice(
                    name, from, nothingLost, clocksJumped, dropLate, 0, new Bytes(backup, from, to - from));
            apply(slice);
            return state.reads().restoreProgress();
        }

        void apply(RestoreSlice slice) {
            state.apply(new LedgerEntry(0, null, List.of(), List.of(), List.of(), List.of(), slice).encode());
        }

        void assertExpiresOneDayFromNow(Window window) {
            runUntil(state.timeS() + DAY_S - 1);
            retain(timeline);
            assertThat(read(window).totals()).hasSize(20);
            runUntil(state.timeS() + 1);
            retain(timeline);
            assertThat(read(window).expired()).isTrue();
        }

        /** As a leader does whose node has this view of control. */
        void retain(Timeline view) {
            List<Bytes> log = new ArrayList<>();
            LedgerLeader leader = state.lead((entry, onDoubt) -> log.add(entry), 0);
            leader.poll(view, 0);
            leader.retain(ONE_DAY);
            leader.offer(Offer.NOTHING, 0, new LedgerLeader.Reply() {
                @Override
                public void confirmed(LedgerReads reads) {}

                @Override
                public void inDoubt() {}
            });
            leader.poll(view, 0);
            log.forEach(state::apply);
        }
    }
}
