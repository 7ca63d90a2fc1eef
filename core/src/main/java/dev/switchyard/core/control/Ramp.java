package dev.switchyard.core.control;

import dev.switchyard.core.control.leader.Status.Phase;
import org.jspecify.annotations.Nullable;

/**
 * A move of buckets from one version to a candidate.
 *
 * @param step the candidate and where it stands
 * @param reply what the command that last set it was told, and is told again
 * @param guard the number of the guard that may roll it back; 0 if there is none
 * @param next a step by hand that waits for its time
 */
public record Ramp(
        String from,
        Command.RampSet step,
        Phase phase,
        @Nullable Plan plan,
        @Nullable String reason,
        Outcome reply,
        long guard,
        Command.@Nullable RampSet next) {
    public Ramp(
            String from,
            Command.RampSet step,
            Phase phase,
            @Nullable Plan plan,
            @Nullable String reason,
            Outcome reply,
            long guard) {
        this(from, step, phase, plan, reason, reply, guard, null);
    }

    public String candidate() {
        return step.version();
    }

    /** Whether it still keeps a second candidate out. */
    public boolean unfinished() {
        return !undone() && step.percent() < 100;
    }

    boolean undone() {
        return phase == Phase.STOPPED || phase == Phase.ROLLED_BACK;
    }

    /** Its plan, while that is running or paused. */
    public @Nullable Plan livePlan() {
        return phase == Phase.SHADOW || phase == Phase.RAMPING ? plan : null;
    }

    public Ramp withGuard(long number) {
        return new Ramp(from, step, phase, plan, reason, reply, number, next);
    }

    Ramp with(Phase nextPhase, Plan nextPlan) {
        return new Ramp(from, step, nextPhase, nextPlan, reason, reply, guard);
    }
}
