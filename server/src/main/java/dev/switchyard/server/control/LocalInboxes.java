package dev.switchyard.server.control;

import dev.switchyard.core.control.cluster.Inboxes;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.raft.ReplicaHost;
import dev.switchyard.server.inbox.InboxService;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.function.LongPredicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes and deletes this node's replicas of inboxes, as control says.
 *
 * @param ranInThisBoot whether that process of this node's did
 */
record LocalInboxes(String self, ReplicaHost host, LongPredicate ranInThisBoot) {
    private static final Logger LOG = LoggerFactory.getLogger(LocalInboxes.class);

    /** It blocks on the disk. */
    void follow(Inboxes own) {
        List.copyOf(host.replicas().keySet()).stream()
                .filter(group -> group.isInbox() && own.hasSignedOff(group.inbox()))
                .forEach(group -> onDisk(group, () -> host.discard(group)));
        own.seats().forEach((inbox, seat) -> {
            GroupId group = GroupId.inbox(inbox);
            if (host.replicas().containsKey(group)) {
                host.locate(group, seat.nodes());
            } else if (seat.registeredS() > 0) {
                host.rejoin(group, seat.nodes());
            } else {
                boolean sameBoot = ranInThisBoot.test(seat.processes().getOrDefault(self, 0L));
                onDisk(group, () -> host.found(group, seat.nodes(), InboxService.seed(sameBoot)));
            }
        });
    }

    /** A disk may be full, or a process out of descriptors. The next round tries again. */
    private static void onDisk(GroupId group, Runnable step) {
        try {
            step.run();
        } catch (UncheckedIOException e) {
            LOG.warn("Cannot make or delete {}, and will try again: {}", group, e.toString());
        }
    }
}
