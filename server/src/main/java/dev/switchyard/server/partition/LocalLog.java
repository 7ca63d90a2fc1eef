package dev.switchyard.server.partition;

import dev.switchyard.core.feed.Feed;
import dev.switchyard.core.feed.LogEntry;
import dev.switchyard.core.partition.PartitionState;
import dev.switchyard.raft.Replica;
import dev.switchyard.server.runtime.Loop;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** This node's replica of a partition's log, with the loop that owns its state and the threads that read its files. */
record LocalLog(int partition, PartitionState state, Replica replica, Loop loop, Executor readers)
        implements Feed.Source {
    private static final Logger LOG = LoggerFactory.getLogger(LocalLog.class);

    @Override
    public void onLoop(Runnable task) {
        loop.execute(task);
    }

    @Override
    public void read(long fromIndex, int maxBytes, Consumer<List<LogEntry>> found, Runnable failed) {
        readers.execute(() -> {
            try {
                List<LogEntry> entries = replica.read(fromIndex, maxBytes).stream()
                        .map(entry -> new LogEntry(entry.index(), entry.bytes()))
                        .toList();
                loop.execute(() -> found.accept(entries));
            } catch (IOException | RuntimeException e) {
                LOG.warn("Could not read log {} from index {}: {}", partition, fromIndex, e.toString());
                loop.execute(failed);
            }
        });
    }
}
