package dev.switchyard.core.control;

import dev.switchyard.core.control.cluster.Inboxes;
import dev.switchyard.core.control.cluster.RosterPatch;
import dev.switchyard.core.timeline.Advance;
import dev.switchyard.core.timeline.Epoch;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What the rules made of some {@link Change}s on the leader: the difference between two states.
 *
 * @param config null if it stays
 * @param roster null if it stays
 * @param inboxes null if they stay
 * @param forgottenJars by hash, when each was last uploaded. One that has been uploaded again since stays.
 */
public record Decision(
        Basis basis,
        @Nullable ConfigPatch config,
        @Nullable RosterPatch roster,
        Inboxes.@Nullable Patch inboxes,
        List<Epoch> epochs,
        List<TrailEntry> notes,
        List<ControlState.Answer> answers,
        Map<String, Long> forgottenJars,
        long logTrimmedS,

        Precedence precedence,
        List<String> unfenced)
        implements ControlEntry {
    /**
     * The state that a decision was made in. In any other it is void: an epoch's boundary, for one, may have passed.
     *
     * @param decisions how many had taken effect
     * @param afterS the last tick that was applied
     * @param ticksS those that were still on their way, ahead of the decision
     */
    public record Basis(long decisions, long afterS, List<Long> ticksS) {
        boolean holdsIn(ControlState state) {
            Advance since =
                    state.timeline.after(afterS, state.timeline.routing().newestNumber());
            List<Long> tickedS = since == null
                    ? List.of()
                    : Arrays.stream(since.ticksS()).boxed().toList();
            return decisions == state.decisions() && ticksS.equals(tickedS);
        }

        /** Whether it holds neither in this state nor in any later one. */
        public boolean hasPassed(ControlState state) {
            return state.decisions() > decisions
                    || state.timeS() > (ticksS.isEmpty() ? afterS : ticksS.get(ticksS.size() - 1));
        }
    }
}
