package dev.switchyard.simulator;

import static dev.switchyard.simulator.Script.FIRST_MINUTE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.ledger.LedgerEntry;
import dev.switchyard.core.ledger.LedgerReads;
import dev.switchyard.core.ledger.Offer;
import dev.switchyard.core.rows.Commit;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.protocol.Verdict;
import dev.switchyard.protocol.Window;
import dev.switchyard.simulator.check.Usage;
import dev.switchyard.simulator.node.LedgerReplica;
import dev.switchyard.simulator.world.Machine;
import dev.switchyard.simulator.world.ModelLog;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ReplayAndZombiesTest {
    private static final String SEVEN = "version 1: v1 counts 1 and sums 7";

    private final Script script = new Script(1);

    @Test
    void aLostReplyAndAWorkerWithANewIdentityLeaveTheTotalUnchanged() {
        script.until(50);
        script.accept(50, 7);
        script.until(59.9);
        Machine machine = script.leader().machine;
        script.await(() -> !commitsWithRows().isEmpty());
        machine.start(false);
        script.until(65);
        script.leader().restartWorkers(true);
        script.until(70);
        assertThat(commitsWithRows().stream().map(Commit::attempt).distinct()).hasSizeGreaterThan(1);
        assertThat(script.read(FIRST_MINUTE)).isEqualTo(SEVEN);
    }

    @Test
    void aWorkerThatRestartsFromOlderStateThanTheCursorSkipsAndDoublesNothing() {
        script.accept(5, 1);
        script.until(35);
        script.accept(35, 2);
        script.leader().restartWorkers(true);
        script.accept(36, 4);
        script.until(63);
        assertThat(script.ignoredCommits()).isGreaterThan(25);
        assertThat(script.read(FIRST_MINUTE)).isEqualTo("version 1: v1 counts 3 and sums 7");
    }

    @Test
    void aFrozenWorkerThatWakesAfterItsWindowIsFinalIsIgnored() {
        script.accept(5, 7);
        script.leader().abandonWorkers(65_000, 10_000);
        script.until(69);
        assertThat(script.read(FIRST_MINUTE)).isEqualTo(SEVEN);
        long ignored = script.ignoredCommits();
        script.until(85);
        assertThat(script.ignoredCommits()).isGreaterThan(ignored + 60);
        assertThat(script.read(FIRST_MINUTE)).isEqualTo(SEVEN);
    }

    @Test
    void anEventCountsOnceIfItsLeaderDiesBetweenReplicationAndTheAck() {
        Usage event = script.event(5, 7);
        Client first = new Client(script.cluster, script.simulation.referee);
        first.send(List.of(event), (same, verdict) -> {});
        script.await(() -> script.simulation.referee.events.count() == 1);
        script.leader().machine.crash();
        first.machine.crash();
        assertThat(first.unanswered()).isEqualTo(1);
        assertThat(script.send(event)).isEqualTo(Verdict.DUPLICATE);
        script.until(63);
        assertThat(script.read(FIRST_MINUTE)).isEqualTo(SEVEN);
    }

    @Test
    void aCommitThatIsRepeatedInTheNextEpochHasNoEffect() {
        script.accept(5, 7);
        script.rampToThousandfold();
        script.until(70);
        List<Commit> old = commitsWithRows();
        assertThat(old).isNotEmpty();
        long position = script.ledger().position();
        var again = new LedgerReplica.Question<>(Offer.of(old), reads -> false, LedgerReads::position);
        long after = script.answer(reply ->
                script.cluster.askLedger(script.simulation.client.machine, GroupId.LEDGER, again, reply, () -> {}));
        assertThat(after).isEqualTo(position);
        script.until(123);
        assertThat(script.read(FIRST_MINUTE)).isEqualTo(SEVEN);
        assertThat(script.read(new Window(60, FIRST_MINUTE.endS()))).isEqualTo("version 1:");
    }

    private List<Commit> commitsWithRows() {
        ModelLog<?> log = script.cluster.ledgerLog(GroupId.LEDGER);
        return LongStream.rangeClosed(0, log.lastIndex())
                .mapToObj(index -> LedgerEntry.decode(log.get(index)))
                .flatMap(entry -> entry.commits().stream())
                .filter(commit -> !commit.blocks().isEmpty())
                .toList();
    }
}
