package dev.switchyard.server.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.timeline.Lane;
import dev.switchyard.core.worker.Build;
import dev.switchyard.core.worker.WorkerReport;
import dev.switchyard.job.internal.JobCall;
import dev.switchyard.protocol.Settings;
import dev.switchyard.server.control.ClusterLink;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SupervisedTest {
    private final Semaphore ready = new Semaphore(0);

    @TempDir
    Path data;

    @Test
    void aPatchedLaneKeepsItsOldWorkerUntilTheNewOneIsReady() throws InterruptedException {
        Supervised old = stock("old");
        Supervised patched = stock("patched");
        try {
            old.look(0);
            ready.acquire();
            WorkerProcess oldProcess = old.ready();

            patched.succeed(old, 0);
            assertThat(patched.ready()).isNotNull().isSameAs(oldProcess);
            assertThat(patched.report().ready()).isFalse();

            patched.look(0);
            ready.acquire();
            assertThat(patched.ready()).isNotNull().isNotSameAs(oldProcess);
            assertThat(patched.report().ready())
                    .as("while the old one may commit")
                    .isFalse();
            patched.look(0);
            assertThat(patched.report().ready()).isTrue();
            while (old.ready() != null) {
                Thread.sleep(5);
            }
        } finally {
            old.stop();
            patched.stop();
        }
    }

    @Test
    void theOldWorkerIsStoppedBeforeControlGivesUpWaitingForTheNewOne() throws InterruptedException {
        Supervised old = stock("old");
        Supervised patched = stock("patched");
        try {
            old.look(0);
            ready.acquire();
            WorkerProcess oldProcess = old.ready();
            patched.succeed(old, 0);
            patched.look(Build.HANDOVER_MS);
            assertThat(patched.ready()).isNotSameAs(oldProcess);
        } finally {
            old.stop();
            patched.stop();
        }
    }

    @Test
    void aBuildThatAddedTooLateIsStuckAfterItsNodeRestartsAndItsPatchIsNot() {
        new LateUses(data).add(new Build("old", null, Map.of()), JobCall.LATE_USE);

        Supervised restarted = stock("old");
        restarted.look(0);
        assertThat(restarted.ready()).isNull();
        assertThat(restarted.report().stuck()).singleElement().matches(WorkerReport.Stuck::spoilsCommits);
        assertThat(stock("patched").report().stuck()).isEmpty();
    }

    @Test
    void aProcessThatTheNodeCannotStartIsReportedAndNotBlamedOnTheJob() {
        Supervised refused = stock("no command may hold \0", "old");
        refused.look(0);
        assertThat(refused.report().stuck())
                .singleElement()
                .matches(WorkerReport.Stuck::isOfTheMachine)
                .matches(stuck -> stuck.error().contains("null character"));
    }

    @Test
    void onlyAWorkerThatDiesYoungWaitsAndLongestIfAnEventWasToBlame() {
        assertThat(Supervised.nextPauseMs(10_000, 60_000, true)).isZero();
        assertThat(Supervised.nextPauseMs(0, 1_000, false)).isEqualTo(250);
        assertThat(Supervised.nextPauseMs(0, 1_000, true)).isEqualTo(5_000);
        assertThat(Supervised.nextPauseMs(5_000, 1_000, true)).isEqualTo(10_000);
    }

    private Supervised stock(String build) {
        return stock("v1", build);
    }

    private Supervised stock(String version, String build) {
        ClusterLink unused = (ClusterLink) Proxy.newProxyInstance(
                ClusterLink.class.getClassLoader(), new Class<?>[] {ClusterLink.class}, (proxy, method, arguments) -> {
                    throw new UnsupportedOperationException("the stock job needs no jar");
                });
        Settings settings = Settings.of(List.of(60L), 900, 300, 2, 1);
        return new Supervised(
                Lane.owner(version),
                new Build(build, null, Map.of()),
                settings,
                unused,
                new LateUses(data),
                new UnmatchedEvents(() -> 0),
                ready::release);
    }
}
