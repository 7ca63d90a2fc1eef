package dev.switchyard.server.control;

import dev.switchyard.core.control.cluster.Inboxes;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.raft.ReplicaHost;
import dev.switchyard.server.inbox.InboxService;
import java.util.List;
import java.util.function.LongPredicate;

/**
 * Makes and deletes this node's replicas of inboxes, as control says.
 *
 * @param ranInThisBoot whether that process of this node's did
 */
record LocalInboxes(String self, ReplicaHost host, LongPredicate ranInThisBoot) {
    /** It blocks on the disk. */
    void follow(Inboxes own) {
        List.copyOf(host.replicas().keySet()).stream()
                .filter(group -> group.isInbox() && own.hasSignedOff(group.inbox()))
                .forEach(host::discard);
        own.seats().forEach((inbox, seat) -> {
            GroupId group = GroupId.inbox(inbox);
            if (host.replicas().containsKey(group)) {
                host.locate(group, seat.nodes());
            } else if (seat.registeredS() > 0) {
                host.rejoin(group, seat.nodes());
            } else {
                host.found(
                        group,
                        seat.nodes(),
                        InboxService.seed(ranInThisBoot.test(seat.processes().getOrDefault(self, 0L))));
            }
        });
    }
}
