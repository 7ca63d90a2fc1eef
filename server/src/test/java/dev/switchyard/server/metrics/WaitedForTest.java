package dev.switchyard.server.metrics;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.choice.AckTiming;
import dev.switchyard.choice.Phase;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import org.junit.jupiter.api.Test;

class WaitedForTest {
    @Test
    void aNodeThatIsOftenLastKeepsItsSeriesAmongAThousandThatAreLastOnce() {
        PrometheusRegistry registry = new PrometheusRegistry();
        WaitedFor waitedFor = new WaitedFor(registry);
        for (int node = 0; node < 1000; node++) {
            waitedFor.observe(new AckTiming()
                    .add(Phase.COMMIT, 600_000)
                    .add(Phase.SLOWEST, 500_000)
                    .waitedFor(node, node % 10 == 0 ? "sick" : "n" + node));
        }

        assertThat(((CounterSnapshot) registry.scrape().get(0)).getDataPoints())
                .hasSize(WaitedFor.MOST_SERIES)
                .anySatisfy(series -> {
                    assertThat(series.getLabels().get("node")).isEqualTo("sick");
                    assertThat(series.getLabels().get("phase")).isEqualTo("commit");
                    assertThat(series.getValue()).isEqualTo(50);
                });
    }
}
