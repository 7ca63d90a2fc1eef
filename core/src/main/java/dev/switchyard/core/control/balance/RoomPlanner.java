package dev.switchyard.core.control.balance;

import dev.switchyard.core.control.balance.RoomPlan.Step;
import dev.switchyard.core.control.cluster.Member;
import dev.switchyard.core.control.cluster.Placement;
import dev.switchyard.core.control.cluster.Roster;
import dev.switchyard.protocol.GroupId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Plans how to relieve the nodes that will be full before the others, again and again the fullest. With three logs on a node,
 * giving one away mostly overfills the taker, so a node may also swap a large one for a small one.
 */
final class RoomPlanner {
    /** It runs on the thread that ticks. The next round goes on where this one stopped. */
    private static final int TRADES_WEIGHED_IN_A_ROUND = 60_000;

    private static final int MOST_TAKERS_WEIGHED = 100;

    /** A leader that moves costs senders a handover, so among near equals a follower goes. */
    private static final double COST_OF_A_HANDOVER = RoomOutlook.LEAST_GAIN / 2;

    /** What else bears on a move. */
    interface Rules {
        boolean allow(Step step);

        /** Whether the node can hold the copy beside all that it has now. */
        boolean fits(GroupId group, Member to);

        boolean leads(String node, GroupId group);
    }

    /**
     * @param back what the taker gives in return, if anything
     * @param cost the fill of the fuller of the two afterwards, and a little for each further copy and handover
     */
    private record Trade(
            GroupId out, Member taker, @Nullable GroupId back, double cost) {}

    private final Roster roster;
    private final RoomOutlook outlook;
    private final RoomPlan plan;
    private final Rules rules;
    private int weighingsLeft = TRADES_WEIGHED_IN_A_ROUND;

    /** @param outlook with the plan's steps taken */
    RoomPlanner(Roster roster, RoomOutlook outlook, RoomPlan plan, Rules rules) {
        this.roster = roster;
        this.outlook = outlook;
        this.plan = plan;
        this.rules = rules;
    }

    /** It takes more to begin a plan than to add to one, so that noise does not begin the next. */
    void extend(List<Member> takers, Random random) {
        List<Member> nodes = roster.members();
        List<Member> shuffled = new ArrayList<>(takers);
        Set<Member> beyondHelp = new HashSet<>();
        while (weighingsLeft > 0) {
            Optional<Member> fullest = nodes.stream()
                    .filter(node -> !beyondHelp.contains(node))
                    .filter(node -> plan.isEmpty() ? outlook.isPressed(node.name()) : outlook.isOverAim(node.name()))
                    .max(Comparator.comparingDouble(node -> outlook.fill(node.name())));
            if (fullest.isEmpty()) {
                return;
            }
            Member giver = fullest.get();
            Collections.shuffle(shuffled, random);
            Trade trade = best(giver, shuffled.subList(0, Math.min(shuffled.size(), MOST_TAKERS_WEIGHED)));
            if (trade == null) {
                beyondHelp.add(giver);
                continue;
            }
            take(trade.out, giver, trade.taker);
            if (trade.back != null) {
                take(trade.back, trade.taker, giver);
            }
        }
    }

    private void take(GroupId group, Member from, Member to) {
        plan.add(group, from.name(), to.name());
        outlook.move(group, from.name(), to.name());
    }

    private @Nullable Trade best(Member giver, List<Member> takers) {
        Trade best = null;
        for (GroupId out : outlook.groupsOn(giver.name())) {
            for (Member taker : takers) {
                weighingsLeft--;
                if (mayMove(out, giver, taker) && rules.fits(out, taker)) {
                    best = better(best, giver, out, taker, null);
                    for (GroupId back : outlook.groupsOn(taker.name())) {
                        best = better(best, giver, out, taker, back);
                    }
                }
            }
        }
        return best;
    }

    private @Nullable Trade better(
            @Nullable Trade best, Member giver, GroupId out, Member taker, @Nullable GroupId back) {
        weighingsLeft--;
        double fill = Math.max(outlook.fill(giver.name(), back, out), outlook.fill(taker.name(), out, back));
        if (fill > outlook.fill(giver.name()) - RoomOutlook.LEAST_GAIN) {
            return best;
        }
        double cost = fill + costOfMoving(out, giver) + (back == null ? 0 : costOfMoving(back, taker));
        return (best == null || cost < best.cost) && (back == null || mayMove(back, taker, giver))
                ? new Trade(out, taker, back, cost)
                : best;
    }

    /** One that has yet to be copied there can as well go elsewhere. */
    private double costOfMoving(GroupId group, Member from) {
        return !plan.originOf(group, from.name()).equals(from.name())
                ? 0
                : RoomOutlook.LEAST_GAIN + (rules.leads(from.name(), group) ? COST_OF_A_HANDOVER : 0);
    }

    private boolean mayMove(GroupId group, Member from, Member to) {
        if (!outlook.knows(to.name()) || outlook.groupsOn(to.name()).contains(group)) {
            return false;
        }
        String origin = plan.originOf(group, from.name());
        List<Member> others = roster.members(roster.goalOf(group).stream()
                .filter(node -> !node.equals(origin))
                .map(node -> plan.goalOf(group, node))
                .toList());
        return Placement.overlap(to, others) <= Placement.overlap(from, others)
                && (origin.equals(to.name()) || rules.allow(new Step(group, origin, to.name())));
    }
}
