package dev.switchyard.core.control.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.control.ControlState;
import dev.switchyard.core.control.cluster.Charter;
import dev.switchyard.core.control.cluster.FirstJob;
import java.util.Map;
import org.junit.jupiter.api.Test;

class DeployedSlipTest {
    @Test
    void statusNamesAMeterThatAnEarlierReleaseTookAndThatBillsNothing() {
        String meters = "[{'name':'m','type':'t','value':'$.tokens'}]".replace('\'', '"');
        FirstJob job = FirstJob.of(null, Map.of("meters", meters));
        Rig rig = new Rig(
                Charter.PREVIOUS_FORMAT,
                Rig.members(3, 0),
                6,
                6,
                fresh -> fresh.state = ControlState.founding(withJob(fresh.charter, job)));

        rig.run(60);

        assertThat(rig.status().warnings()).anyMatch(warning -> warning.contains("$.tokens"));
    }

    private static Charter withJob(Charter stock, FirstJob job) {
        return new Charter(
                stock.format(),
                stock.clusterId(),
                stock.peerSecret(),
                stock.fingerprintKeyHigh(),
                stock.fingerprintKeyLow(),
                stock.operatorTokenHash(),
                stock.settings(),
                stock.retention(),
                stock.tls(),
                stock.founders(),
                false,
                job);
    }
}
