package dev.switchyard.connectors;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.client.BatchResult;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Verdict;
import dev.switchyard.protocol.cloudevents.CloudEvents;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class ShipmentTest {
    /** All but the first were in doubt. */
    private record Answers(List<Verdict> verdicts) implements BatchResult {
        @Override
        public int size() {
            return verdicts.size();
        }

        @Override
        public Verdict verdict(int event) {
            return verdicts.get(event);
        }

        @Override
        public long loggedAtS(int event) {
            return 0;
        }

        @Override
        public boolean wasInDoubt(int event) {
            return event > 0;
        }

        @Override
        public @Nullable String problem(int event) {
            return null;
        }

        @Override
        public boolean overloaded() {
            return false;
        }
    }

    @Test
    void duplicatesThatTheClientsOwnRetryMayHaveMadeAreToldApart() {
        Shipment shipment = new Shipment();
        for (int id = 0; id < 3; id++) {
            shipment.add(CloudEvents.decodeOne(Bytes.utf8("""
                    {"id": "%d", "source": "s", "subject": "acme", "type": "calls", "time": "2027-01-04T10:05:59Z"}
                    """.formatted(id))));
        }

        Tally tally = shipment.receipt(new Answers(List.of(Verdict.DUPLICATE, Verdict.DUPLICATE, Verdict.ADJUSTED)))
                .tally();

        assertThat(tally.plus(tally).toString()).contains("6 events", "4 duplicate (2 on a retry", "2 adjusted");
    }
}
