package dev.switchyard.worker;

import dev.switchyard.core.worker.StockJob;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.worker.Pipe.Kind;
import dev.switchyard.worker.Pipe.Message;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Tells the node of the first unmatched event of each type in each beat, since a {@code where} may pass over nearly all.
 * Any thread may call it.
 */
final class UnmatchedSample implements StockJob.Unmatched {
    private final Set<String> told = ConcurrentHashMap.newKeySet();
    private final Consumer<Message> out;

    UnmatchedSample(Consumer<Message> out) {
        this.out = out;
    }

    @Override
    public void saw(String type, Supplier<String> example) {
        if (!told.contains(type) && told.add(type)) {
            out.accept(new Message(
                    Kind.UNMATCHED,
                    0,
                    0,
                    new Encoder().putString(type).putString(example.get()).bytes()));
        }
    }

    void beat() {
        told.clear();
    }
}
