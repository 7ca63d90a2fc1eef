package dev.switchyard.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("long")
class LostClusterTest {
    @Test
    void noStoredAckIsLostWithTheInboxesSinceSendersGoBackFarEnough() {
        JsonNode report = Cli.run("chaos", "--lose-cluster", "--acks=stored", "--json", "--rate=300")
                .exits(0)
                .json();

        assertThat(report.get("wrong_invoices")).isEmpty();
        assertThat(report.get("stored").asLong()).isPositive();
    }

    @Test
    void everyInvoiceIsExactAfterTwoClustersAreLostInARampAndRestoredFromTheirArchives() {
        JsonNode report = Cli.run("chaos", "--lose-cluster", "--json", "--rate=300")
                .exits(0)
                .json();

        assertThat(report.get("wrong_invoices")).isEmpty();
        assertThat(report.get("forgotten").asLong()).isZero();
        assertThat(report.get("events").asLong())
                .isGreaterThan(report.get("resent").asLong());
    }
}
