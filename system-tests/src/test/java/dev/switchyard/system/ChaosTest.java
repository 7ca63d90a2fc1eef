package dev.switchyard.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A short seeded set of faults on real processes. `switchyard chaos` with no options runs them all. */
@Tag("long")
class ChaosTest {
    @Test
    void aNodeThatStuttersGivesWay() {
        assertBorne("stutter");
    }

    @Test
    void workGoesOnWhileOneLinkIsCut() {
        assertBorne("one_way_pair_cut", "client_cut");
    }

    @Test
    void everyStoredEventCountsOnceThroughCrashesCutsAndBadDisks() {
        JsonNode report = Cli.run(
                        "chaos",
                        "--json",
                        "--acks=stored",
                        "--nodes=3",
                        "--rate=300",
                        "--for=1s",
                        "--faults=kill_all,kill_two,cut,empty_disk,full_disks")
                .exits(0)
                .json();

        assertThat(report.get("broken")).isEmpty();
        assertThat(report.get("faults")).hasSize(5);
        assertThat(report.at("/checked/stored").asLong()).isPositive();
    }

    private static void assertBorne(String... faults) {
        String named = "--faults=" + String.join(",", faults);
        JsonNode report = Cli.run("chaos", "--json", "--nodes=3", "--rate=300", "--for=1s", "--commands=ramps", named)
                .exits(0)
                .json();
        assertThat(report.get("broken")).isEmpty();
        assertThat(report.get("faults")).hasSameSizeAs(faults);
    }

    @Test
    void everyPromiseHoldsThroughCrashesCutsAndBadDisks() {
        Cli chaos = Cli.run(
                "chaos",
                "--json",
                "--seed=1",
                "--nodes=3",
                "--rate=300",
                "--for=1s",
                "--faults=kill_all,freeze,one_way_cut,old_disk_alone,empty_disk,torn_logs,full_disks");

        JsonNode report = chaos.exits(0).json();
        assertThat(report.get("broken")).isEmpty();
        assertThat(report.get("faults")).hasSize(7);
        assertThat(report.at("/checked/events").asLong()).isPositive();
        assertThat(report.at("/checked/backfilled").asLong()).isPositive();
        assertThat(report.at("/checked/commands_done").asLong()).isPositive();
    }
}
