package dev.switchyard.server.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.control.cluster.Inboxes;
import dev.switchyard.raft.ReplicaHost;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class LocalInboxesTest {
    private static final Inboxes.Seat PLACED = new Inboxes.Seat("n0", Map.of("n0", 1L), 100, 0, false);

    private final List<String> calls = new ArrayList<>();

    private final ReplicaHost onFullDisk = (ReplicaHost) Proxy.newProxyInstance(
            getClass().getClassLoader(), new Class<?>[] {ReplicaHost.class}, (host, method, arguments) -> {
                if (method.getName().equals("replicas")) {
                    return Map.of();
                }
                calls.add(method.getName() + " " + arguments[0]);
                if (method.getName().equals("found")) {
                    throw new UncheckedIOException(new IOException("No space left on device"));
                }
                return null;
            });

    @Test
    void anInboxThatAFullDiskCannotFoundStopsNoOtherAndOneThatHasRegisteredIsNeverFounded() {
        new LocalInboxes("n0", onFullDisk, process -> true)
                .follow(Inboxes.NONE.with(PLACED).with(PLACED.registeredAt(101)));

        assertThat(calls).containsExactly("found inbox-0", "rejoin inbox-1");
    }
}
