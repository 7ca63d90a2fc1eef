package dev.switchyard.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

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
        Partitioner partitioner = new Partitioner(partitions, settings.spread());
        for (int bucket = 0; bucket < Partitioner.BUCKETS; bucket++) {
            for (int way = 0; way < settings.spread(); way++) {
                int partition = partitioner.partition(bucket, way * (partitions / settings.spread()));
                assertThat(settings.ledgerOf(partition)).isEqualTo(settings.ledgerOf(bucket));
            }
        }
    }

    @Test
    void shardsThatWouldSplitATenantAreRefused() {
        assertThatThrownBy(() -> settings(400).withLedgerShards(8)).hasMessageContaining("partitions / spread");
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
