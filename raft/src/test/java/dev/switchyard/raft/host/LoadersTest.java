package dev.switchyard.raft.host;

import static dev.switchyard.raft.host.Hosts.ABC;
import static dev.switchyard.raft.host.Hosts.await;
import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.protocol.GroupId;
import dev.switchyard.raft.message.Report;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Only one node runs, so a group of three never elects its replica, and a group of one always does. */
class LoadersTest {
    private final CompletableFuture<Void> release = new CompletableFuture<>();
    private final AtomicInteger ordinaryLoadsBegun = new AtomicInteger();
    private Hosts hosts;
    private RatisHost host;
    private ListMachine.Hindrances hindrances;

    @BeforeEach
    void start(@TempDir Path root) throws IOException {
        hosts = new Hosts(root);
        host = hosts.start("a");
        hindrances = hosts.hindrances("a");
    }

    @AfterEach
    void close() {
        release.complete(null);
        hosts.close();
    }

    @Test
    void anElectedReplicaLoadsWhileAllOrdinaryThreadsAreTaken() throws IOException {
        addOrdinaryLoads(Loaders.THREADS + 1);
        await("all threads are taken", () -> ordinaryLoadsBegun.get() >= Loaders.THREADS);

        assertAnElectedReplicaLoads();
        assertThat(ordinaryLoadsBegun).hasValue(Loaders.THREADS);

        release.complete(null);
        await("the last load begins", () -> ordinaryLoadsBegun.get() == Loaders.THREADS + 1);
    }

    @Test
    void anElectedReplicaLoadsWhileOthersAreHeldForCatchingUp() throws IOException {
        addReplicaThatIsCatchingUp();
        addOrdinaryLoads(1);

        assertAnElectedReplicaLoads();
        assertThat(ordinaryLoadsBegun).hasValue(0);

        release.complete(null);
        await("the held load begins", () -> ordinaryLoadsBegun.get() == 1);
    }

    @Test
    void aPreparedReplicaReportsThatItsNodeIsBusyUntilAnotherHasLoaded() {
        open(hosts.group, ABC);
        GroupId loading = Hosts.newGroup();
        hindrances.preparation = release::join;
        open(loading, ABC);
        await("it reports a busy node", () -> reportOf(hosts.group).busy());
        assertThat(reportOf(hosts.group).unprepared()).isFalse();
        assertThat(reportOf(loading).unprepared()).isTrue();

        release.complete(null);
        await("it reports an idle node", () -> !reportOf(hosts.group).busy());
        assertThat(reportOf(loading).unprepared()).isFalse();
    }

    private void assertAnElectedReplicaLoads() throws IOException {
        CompletableFuture<Boolean> wasElected = new CompletableFuture<>();
        hindrances.preparation =
                () -> wasElected.complete("a".equals(hosts.status("a").leader()));
        hosts.mute("b");
        hosts.hindrances("b").preparation = release::join;
        hosts.start("b").found(hosts.group, List.of("a", "b"));
        hosts.host("b").replica(hosts.group).gate().openForNewcomer();
        open(hosts.group, List.of("a", "b"));
        hosts.append(1, 100);
        assertThat(wasElected).isCompletedWithValue(true);
        // A replica that opens later must not take it, and ask for the status of a node that is being stopped.
        hindrances.preparation = null;
    }

    private void addOrdinaryLoads(int count) {
        hindrances.preparation = () -> {
            ordinaryLoadsBegun.incrementAndGet();
            release.join();
        };
        for (int i = 0; i < count; i++) {
            open(Hosts.newGroup(), ABC);
        }
    }

    /** One that has not opened yet counts as catching up. */
    private void addReplicaThatIsCatchingUp() {
        CompletableFuture<Void> restoring = new CompletableFuture<>();
        hindrances.onRestore = () -> {
            if (restoring.complete(null)) {
                release.join();
            }
        };
        host.found(Hosts.newGroup(), ABC);
        await("it restores", restoring::isDone);
    }

    /** Returns once the replica has taken its preparation, so that the next may be given another. */
    private void open(GroupId group, List<String> nodes) {
        host.found(group, nodes);
        await(group + " is open", () -> !host.reports(group).isEmpty());
    }

    private Report reportOf(GroupId group) {
        return host.reports(group).get(0);
    }
}
