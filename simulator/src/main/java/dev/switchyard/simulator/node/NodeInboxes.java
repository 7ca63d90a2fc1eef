package dev.switchyard.simulator.node;

import dev.switchyard.core.control.cluster.InboxNews;
import dev.switchyard.core.control.cluster.Inboxes;
import dev.switchyard.core.inbox.InboxLeader;
import dev.switchyard.core.inbox.Receipt;
import dev.switchyard.protocol.Bytes;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;

/** One node's replicas of inboxes, and what it knows and tells control of them. */
public final class NodeInboxes {
    private final Node node;
    private final List<InboxReplica> replicas = new ArrayList<>();
    private Inboxes known = Inboxes.NONE;
    private boolean wanted;

    NodeInboxes(Node node) {
        this.node = node;
    }

    /** In any inbox that it believes it leads. */
    public void store(Bytes run, Consumer<Receipt> reply) {
        for (InboxReplica replica : replicas) {
            InboxLeader leader = replica.leader();
            if (leader != null && leader.isOpen()) {
                replica.store(leader, run, reply);
                return;
            }
        }
        wanted = true;
        reply.accept(Receipt.nothing());
    }

    void add(InboxReplica replica) {
        replicas.add(replica);
    }

    void forget() {
        known = Inboxes.NONE;
        wanted = false;
    }

    Inboxes known() {
        return known;
    }

    void hear(Inboxes newest) {
        if (newest.revision() > known.revision()) {
            known = newest;
            known.seats().forEach((inbox, seat) -> node.cluster.inboxes.found(inbox, seat, node.cluster));
            replicas.stream().filter(each -> known.hasSignedOff(each.inbox)).forEach(InboxReplica::delete);
            replicas.removeIf(each -> known.hasSignedOff(each.inbox));
        }
        replicas.forEach(InboxReplica::poll);
    }

    /** A real node has the lead of its own inbox handed to it. Here any replica may win. */
    private void askForTheLead() {
        for (InboxReplica replica : replicas) {
            Inboxes.Seat seat = known.seats().get(replica.inbox);
            if (seat != null && !seat.retired() && seat.owner().equals(node.machine.name) && node.machine.isWell()) {
                replica.log.elect();
            }
        }
    }

    void tellControl() {
        InboxNews news = new InboxNews(
                wanted,
                replicas.stream()
                        .map(InboxReplica::leader)
                        .filter(Objects::nonNull)
                        .map(InboxLeader::release)
                        .toList());
        if (wanted) {
            askForTheLead();
        }
        wanted = false;
        if (news.wanted() || !news.releases().isEmpty()) {
            node.cluster.control.stream()
                    .filter(ControlReplica::isLeading)
                    .forEach(control -> node.machine.send(control.machine, () -> control.hearOfInboxes(node, news)));
        }
    }
}
