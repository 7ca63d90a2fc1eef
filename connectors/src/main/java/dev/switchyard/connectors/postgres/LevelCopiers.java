package dev.switchyard.connectors.postgres;

import dev.switchyard.client.api.ClusterApi;
import dev.switchyard.core.backup.BackupRecord;
import java.time.Instant;
import java.util.List;
import java.util.Map;

/** One pass over the levels of every size. */
record LevelCopiers(List<LevelCopier> bySize) implements AutoCloseable {
    /** None, unless the cluster has levels or the schema has those of a lost one. */
    static LevelCopiers of(
            ClusterApi api, Sql sql, Schema schema, BackupRecord.Start cluster, long throughPosition, Instant logTime) {
        boolean any =
                cluster.history().eras().stream().anyMatch(era -> era.routing().hasLevels())
                        || !sql.query("SELECT 1 FROM level_feed").isEmpty();
        sql.commit();
        List<Long> sizesS = any ? schema.selection().among(cluster.settings().windowsS()) : List.of();
        return new LevelCopiers(sizesS.stream()
                .map(sizeS -> new LevelCopier(api, sql, schema, cluster, sizeS, throughPosition, logTime))
                .toList());
    }

    void fetchCorrections() {
        bySize.forEach(LevelCopier::fetchCorrection);
    }

    /** Leaves the commit to its caller. A second call does nothing. */
    void storeCorrections() {
        bySize.forEach(LevelCopier::stageCorrection);
        bySize.forEach(LevelCopier::storeCorrection);
    }

    boolean areCorrected() {
        return bySize.stream().allMatch(LevelCopier::isCorrected);
    }

    /**
     * Returns whether all are up to date. Otherwise another sink has got in the way.
     *
     * @param keptFrom by size, where an earlier choice had the schema begin
     */
    boolean extend(Map<Long, Instant> keptFrom) {
        bySize.forEach(size -> size.extend(keptFrom));
        return areCorrected();
    }

    @Override
    public void close() {
        bySize.forEach(LevelCopier::close);
    }
}
