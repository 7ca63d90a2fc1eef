package dev.switchyard.conversion.control;

import dev.switchyard.conversion.control.JobVersion.Stage;
import dev.switchyard.core.control.TrailEntry;
import java.util.List;

/** Gives a state that an earlier release left what today's rules take for granted. */
final class UpgradeRules {
    private final ControlState state;
    private final String actor;

    UpgradeRules(ControlState state, String actor) {
        this.state = state;
        this.actor = actor;
    }

    void upgrade() {
        JobVersion base = state.config.version(state.config.base());
        if (base != null && base.stage() == Stage.RETIRED) {
            state.config = state.config.withVersion(base.at(Stage.DEPLOYED));
            state.note(actor, "deploy", base.name() + " is back from retirement, as the base of a ramp", null);
        }
        new RampRules(state, actor).guardOlderPlan();
        List<TrailEntry> trail = state.trail(Long.MAX_VALUE, Integer.MAX_VALUE);
        for (JobVersion version : state.config.versions()) {
            boolean patched = trail.stream()
                    .anyMatch(entry ->
                            entry.action().equals("patch") && entry.detail().startsWith(version.name() + " "));
            if (patched && version.stage() == Stage.DEPLOYED) {
                state.setUnfenced(version.name(), true);
            }
        }
    }
}
