package dev.switchyard.server.partition;

import dev.switchyard.core.partition.Inquiry;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.server.runtime.Loop;
import dev.switchyard.transport.GroupCaller;
import java.time.Duration;
import java.util.function.Consumer;

/** Takes a leader's questions to the logs that accepted a wide bucket's events before it. */
record Recalls(GroupCaller caller, Loop loop) implements Inquiry.Peers {
    static final int METHOD = 112;

    /** It outlasts most elections. The runs that wait meanwhile have other tenants' events too. */
    private static final Duration PATIENCE = Duration.ofSeconds(1);

    private static final long GATHER_MS = 5;

    @Override
    public void call(int log, Bytes recall, Consumer<Bytes> reply) {
        var unused = caller.call(
                        GroupId.partition(log),
                        METHOD,
                        PATIENCE,
                        new Encoder().putVarint(log).putRaw(recall).bytes())
                .whenComplete(
                        (answer, failure) -> loop.execute(() -> reply.accept(failure == null ? answer : Bytes.EMPTY)));
    }

    @Override
    public void afterGathering(Runnable task) {
        loop.after(GATHER_MS, task);
    }
}
