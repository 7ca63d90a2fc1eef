package dev.switchyard.server.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.block.PackedRun;
import dev.switchyard.core.block.RunPacker;
import dev.switchyard.core.control.cluster.Member;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.ClusterVersion;
import dev.switchyard.protocol.Verdict;
import dev.switchyard.protocol.Verdicts;
import dev.switchyard.protocol.cloudevents.CloudEvents;
import dev.switchyard.routing.Carrier;
import dev.switchyard.routing.Run;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class PackingTest {
    private static final String EVENT =
            "{'id':'i','source':'s','subject':'t','type':'m','time':'2027-01-04T10:05Z','data':{'a':1}}"
                    .replace('\'', '"');
    private static final Bytes ROWS =
            CloudEvents.decodeJson(Bytes.utf8(EVENT.repeat(50)), 50).run();

    @Test
    void aGatewaySendsRowsUntilTheUpgradeIsFinalAndBlocksFromThenOn() {
        AtomicInteger version = new AtomicInteger(ClusterVersion.SECOND);
        List<Run> sent = new ArrayList<>();
        Carrier carrier = new Packing(version::get, () -> true).around((address, runs) -> {
            sent.addAll(runs);
            return List.of();
        });
        carrier.carry("peer", List.of(new Run(2, ROWS)));
        version.set(ClusterVersion.THIRD);
        carrier.carry("peer", List.of(new Run(2, ROWS)));

        assertThat(sent).extracting(Run::partition).containsExactly(2, 2);
        assertThat(sent.get(0).events()).isSameAs(ROWS);
        assertThat(sent.get(1).events().length()).isLessThan(ROWS.length() / 2);
        assertThat(PackedRun.rows(sent.get(1).events()).copy()).isEqualTo(ROWS.copy());
    }

    @Test
    void itSendsBlocksOnlyInAClusterOfSeveralZones() {
        assertThat(sentIn(null, null, null)).isSameAs(ROWS);
        assertThat(sentIn("a", "a", "a")).isSameAs(ROWS);
        assertThat(sentIn("a", "a", "b").length()).isLessThan(ROWS.length());
    }

    private static Bytes sentIn(@Nullable String... zones) {
        List<Member> members =
                Stream.of(zones).map(zone -> new Member("n", "h", 1, zone)).toList();
        List<Run> sent = new ArrayList<>();
        new Packing(() -> ClusterVersion.THIRD, () -> !Member.areInOneZone(members))
                .around((address, runs) -> {
                    sent.addAll(runs);
                    return List.of();
                })
                .carry("peer", List.of(new Run(0, ROWS)));
        return sent.get(0).events();
    }

    @Test
    void theEventsOfABlockThatANodeCannotReadAreUnknownAndNeverInvalid() {
        Carrier carrier = new Packing(() -> ClusterVersion.THIRD, () -> true)
                .around((address, runs) ->
                        List.of(CompletableFuture.completedFuture(Verdicts.of(Verdicts.Outcome.MALFORMED))));
        assertThat(carrier.carry("peer", List.of(new Run(0, ROWS)))
                        .get(0)
                        .join()
                        .get(0))
                .isEqualTo(Verdict.UNKNOWN);
    }

    @Test
    void aBlockFromAClientNeverReachesALeaderWhichWouldTrustIt() {
        CompletableFuture<Verdicts> answer = new ClientCheck()
                .submit(
                        (partition, events) -> CompletableFuture.completedFuture(Verdicts.of(Verdicts.Outcome.JUDGED)),
                        0,
                        new RunPacker().pack(ROWS));
        assertThat(answer.join().outcome()).isEqualTo(Verdicts.Outcome.MALFORMED);
    }
}
