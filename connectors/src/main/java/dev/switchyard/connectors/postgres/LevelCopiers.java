package dev.switchyard.connectors.postgres;

import java.util.List;

/** One pass over the levels of every size. A cluster with no levels has none. */
record LevelCopiers(Sql sql, List<LevelCopier> bySize) implements AutoCloseable {
    void fetchCorrections() {
        bySize.forEach(LevelCopier::fetchCorrection);
    }

    /** Leaves the commit to its caller. A second call does nothing. */
    void storeCorrections() {
        bySize.forEach(LevelCopier::stageCorrection);
        bySize.forEach(LevelCopier::storeCorrection);
    }

    /** Returns whether all are up to date. Otherwise another sink has got in the way. */
    boolean finish() {
        storeCorrections();
        sql.commit();
        return bySize.stream().filter(LevelCopier::extend).count() == bySize.size();
    }

    @Override
    public void close() {
        bySize.forEach(LevelCopier::close);
    }
}
