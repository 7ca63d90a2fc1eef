package dev.switchyard.core.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.protocol.Encoder;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class SealingTimesTest {
    @Test
    void windowsStillExpireWhenSealingAlwaysComesInEvenSteps() {
        SealingTimes times = new SealingTimes();
        long endS = 1_000_000;
        for (long nowS = 1000; nowS <= endS; nowS += 15) {
            times.note(nowS, nowS);
        }
        for (long keptS : new long[] {60, 3600, 86_400, 900_000}) {
            assertThat(times.sealedByS(endS - keptS)).isBetween(endS - keptS - 30 - keptS / 10, endS - keptS);
        }
    }

    @Test
    void howeverOftenSealingLagsItStaysSmallAndNeverDatesAWindowTooEarly() {
        Random random = new Random(1);
        SealingTimes times = new SealingTimes();
        TreeMap<Long, Long> throughAtS = new TreeMap<>();
        long throughS = 1000;
        for (long nowS = throughS; nowS < 50_000; nowS += 1 + random.nextInt(20)) {
            throughS = Math.max(throughS, nowS - (throughAtS.isEmpty() ? 0 : random.nextInt(30)));
            times.note(throughS, nowS);
            throughAtS.put(nowS, throughS);
        }

        for (long timeS = 1000; timeS < 50_000; timeS += 7) {
            long trulyS = throughAtS.floorEntry(timeS).getValue();
            assertThat(times.sealedByS(timeS)).isBetween(trulyS - 60 - (50_000 - timeS) / 10, trulyS);
        }
        Encoder out = new Encoder();
        times.write(out);
        assertThat(out.size()).isLessThan(4096);
    }
}
