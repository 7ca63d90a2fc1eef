package dev.switchyard.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SettingsTest {
    @ParameterizedTest
    @CsvSource({"6, 1", "200, 1", "256, 8", "400, 20", "401, 1", "402, 2", "2000, 100", "4096, 128"})
    void everyPartitionOfABucketCommitsToThatBucketsShard(int partitions, int shards) {
        Settings settings = settings(partitions);
        assertThat(settings.ledgerShards()).isEqualTo(shards);
        Partitioner partitioner = settings.partitioner();
        for (int bucket = 0; bucket < Partitioner.BUCKETS; bucket++) {
            for (int way = 0; way < settings.spread(); way++) {
                int partition = partitioner.log(bucket, way * (partitions / settings.spread()));
                assertThat(settings.ledgerOf(partition)).isEqualTo(settings.ledgerOf(bucket));
            }
        }
    }

    @Test
    void aFewLogsShareManyPartitionsEvenly() {
        Partitioner partitioner = settings(6).withPartitions(200).partitioner();
        int[] buckets = new int[6];
        for (int bucket = 0; bucket < Partitioner.BUCKETS; bucket++) {
            buckets[partitioner.log(bucket, 0)]++;
        }
        assertThat(Arrays.stream(buckets).boxed()).allMatch(count -> count > 660 && count < 700);
    }

    @Test
    void aClusterOfAnEarlierReleaseKeepsOneLogForEachPartition() {
        var stored = Json.MAPPER.valueToTree(settings(200)).withObject("").without(List.of("logs", "stride"));
        Partitioner partitioner =
                Json.decode(Json.encode(stored), Settings.class).partitioner();
        assertThat(partitioner.log(4095, 150)).isEqualTo((4095 + 150) % 200);
    }

    @Test
    void aTenantOfAnEarlierReleaseKeepsItsPartitions() {
        var stored = Json.MAPPER.valueToTree(settings(200)).withObject("").without(List.of("logs", "stride"));
        assertThat(Json.decode(Json.encode(stored), Settings.class).partitioner())
                .isEqualTo(new Partitioner(200, 200, 4, 50));
    }

    @ParameterizedTest
    @CsvSource({
        "3, 3, 1",
        "3, 12, 1",
        "3, 24, 2",
        "3, 48, 4",
        "3, 192, 4",
        "5, 40, 4",
        "12, 12, 1",
        "24, 24, 2",
        "48, 48, 4"
    })
    void splitsSpreadATenantAsAFoundingAtThatSizeWould(int foundedLogs, int logs, int ways) {
        Partitioner partitioner = growing(foundedLogs).withLogs(logs);
        assertThat(IntStream.range(0, 200)
                        .map(id -> logOf(partitioner, 4095, id))
                        .distinct())
                .hasSize(ways);
    }

    @Test
    void aTenantsWaysShareALogAlsoIfTheLogsDoNotDivideThePartitions() {
        Partitioner partitioner =
                settings(3).withPartitions(200).withSpreadThatGrows().partitioner();
        assertThat(IntStream.range(0, 4).map(way -> partitioner.log(199, way * partitioner.stride())))
                .containsOnly(199 % 3);
    }

    @Test
    void aSplitLeavesAnIdentityInItsLogOrInTheOneThatInheritsFromIt() {
        for (int founded = 3; founded <= 50; founded++) {
            for (int logs = founded; logs < 64 * founded; logs *= 2) {
                Partitioner before = growing(founded).withLogs(logs);
                for (int id = 0; id < 100; id++) {
                    assertThat(logOf(before.withLogs(2 * logs), 41 * id, id) % logs)
                            .isEqualTo(logOf(before, 41 * id, id));
                }
            }
        }
    }

    @Test
    void shardsThatWouldSplitATenantAreRefused() {
        assertThatThrownBy(() -> settings(400).withLedgerShards(8)).hasMessageContaining("logs / spread");
    }

    @Test
    void aLargeClusterThatWasFoundedWithoutShardsKeepsOneLedger() {
        var stored = Json.MAPPER.valueToTree(settings(400)).withObject("").without("ledger_shards");
        assertThat(Json.decode(Json.encode(stored), Settings.class).ledgerOf(7)).isEqualTo(GroupId.LEDGER);
    }

    private static Partitioner growing(int logs) {
        return settings(logs).withPartitions(64 * logs).withSpreadThatGrows().partitioner();
    }

    private static int logOf(Partitioner partitioner, int bucket, int id) {
        return partitioner.log(bucket, new byte[] {(byte) id}, 0, 1);
    }

    private static Settings settings(int partitions) {
        return Settings.of(List.of(60L), 900, 300, 2, partitions);
    }
}
