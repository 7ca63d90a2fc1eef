package dev.switchyard.core.control;

/** Something with a name has left the cluster. Rules ask for that later, so its entry in the trail has only the name. */
enum Departure {
    TOKEN("token_revoke"),
    NODE("node_remove");

    private final String action;

    Departure(String action) {
        this.action = action;
    }

    void note(ControlState state, String actor, String name) {
        state.note(actor, action, name, null);
    }

    boolean isOf(String name, TrailEntry entry) {
        return entry.action().equals(action) && entry.detail().equals(name);
    }
}
