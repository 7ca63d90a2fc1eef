package dev.switchyard.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.List;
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
        var stored = Json.MAPPER.valueToTree(settings(200)).withObject("").without("logs");
        Partitioner partitioner =
                Json.decode(Json.encode(stored), Settings.class).partitioner();
        assertThat(partitioner.log(4095, 150)).isEqualTo((4095 + 150) % 200);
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

    private static Settings settings(int partitions) {
        return Settings.of(List.of(60L), 900, 300, 2, partitions);
    }
}
