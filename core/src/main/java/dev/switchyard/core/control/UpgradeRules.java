package dev.switchyard.core.control;

import dev.switchyard.core.control.JobVersion.Stage;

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
        for (JobVersion version : state.config.versions()) {
            if (mayBePatched(version.name()) && version.stage() == Stage.DEPLOYED) {
                state.setUnfenced(version.name(), true);
            }
        }
    }

    /** Release 0.3 left no other trace of a patch than this line, which a refused one has too. */
    boolean mayBePatched(String version) {
        return state.trail(Long.MAX_VALUE, Integer.MAX_VALUE).stream()
                .anyMatch(entry ->
                        entry.action().equals("patch") && entry.detail().startsWith(version + " "));
    }
}
