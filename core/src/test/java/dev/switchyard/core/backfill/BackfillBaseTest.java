package dev.switchyard.core.backfill;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.revision.Recompute;
import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.core.timeline.Epoch;
import dev.switchyard.core.timeline.GuardTerms;
import dev.switchyard.core.timeline.Routing;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Who computes the backfills of an owner that is retired. */
class BackfillBaseTest {
    private static final Set<String> DEPLOYED = Set.of("v1", "v2", "v3");

    @Test
    void aCandidateWithEveryBucketIsTheBaseOnceTheNextRampHasEndedItsGuard() {
        GuardTerms guard = new GuardTerms(2, "v2", "v1", 0, List.of());
        Routing watched = new Routing(
                List.of(Epoch.first("v1"), new Epoch(2, 10, Map.of("v2", BucketSet.ALL), Map.of(), guard, null, null)));
        BucketSet few = BucketSet.of(IntStream.of(7));
        Epoch byHand = new Epoch(3, 20, Map.of("v2", few.complement(), "v3", few), Map.of(), null, null, null);

        assertThat(Recompute.baseOf(watched, DEPLOYED)).isEqualTo("v1");
        assertThat(Recompute.baseOf(watched.with(List.of(byHand)), DEPLOYED)).isEqualTo("v2");
    }
}
