package dev.switchyard.server.restore;

import dev.switchyard.core.Messages;
import dev.switchyard.core.control.Grant;
import dev.switchyard.core.control.cluster.Charter;
import dev.switchyard.core.control.cluster.Member;
import dev.switchyard.core.control.cluster.Placement;
import dev.switchyard.core.control.cluster.Tokens;
import dev.switchyard.core.restore.RestorePlan;
import dev.switchyard.core.restore.Revival;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.protocol.Json;
import java.util.List;
import java.util.Map;

/** What follows from a plan, the same on every node. */
record Heir(RestorePlan plan, Revival revival) {
    private record Grants(Map<String, Grant> byHash) {}

    /** @param founded the charter that the operator gave the node */
    static Heir of(RestorePlan plan, Charter founded) {
        // Nodes start again one by one. With the same secret, a replica of the empty cluster could vote in the restored
        // one.
        String secret = Tokens.hash(founded.peerSecret() + " restored");
        Charter own = new Charter(
                founded.format(),
                founded.clusterId(),
                secret,
                founded.fingerprintKeyHigh(),
                founded.fingerprintKeyLow(),
                founded.operatorTokenHash(),
                founded.settings(),
                founded.retention(),
                founded.tls(),
                List.of(Json.decodeExactly(Messages.bytes(plan.getMembers()), Member[].class)),
                founded.awaitsRestore(),
                founded.firstJob());
        return new Heir(plan, new Revival(plan.getCut(), own, plan.getRestoredAtS()));
    }

    static RestorePlan.Builder planFor(List<Member> members, Map<String, Grant> tokens) {
        return RestorePlan.newBuilder()
                .setMembers(Messages.wrap(Json.encode(members)))
                .setTokens(Messages.wrap(Json.encode(new Grants(tokens))));
    }

    Charter charter() {
        return revival.charter();
    }

    Map<String, Grant> tokens() {
        return Json.decodeExactly(Messages.bytes(plan.getTokens()), Grants.class).byHash;
    }

    List<GroupId> groups() {
        return plan.getCut().getGroupsList().stream()
                .map(group -> new GroupId(group.getGroup()))
                .toList();
    }

    /** As control will have it. */
    Map<GroupId, List<String>> placement() {
        return Placement.founding(
                charter(), (int) groups().stream().filter(GroupId::isPartition).count());
    }
}
