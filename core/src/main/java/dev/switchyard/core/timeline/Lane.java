package dev.switchyard.core.timeline;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonProperty;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.MalformedException;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * A job version in one role. Each lane has its own workers and its own cursors, so no other lane can hold an owner up.
 *
 * @param number the epoch that began its guard or its replay; 0 for an owner or a shadow
 */
public record Lane(String version, Role role, long number) implements Comparable<Lane> {
    private static final List<Role> ROLES = List.of(Role.values());
    private static final Comparator<Lane> ORDER =
            Comparator.comparing(Lane::version).thenComparing(Lane::role).thenComparingLong(Lane::number);

    /** A role is stored as its place in this list. */
    public enum Role {
        @JsonProperty("owner")
        OWNER,
        /** On trial: computes the smallest windows as of their close, and is skipped ahead if it lags. */
        @JsonProperty("shadow")
        SHADOW,
        /** The base of a guarded ramp: computes all that the candidate owns, until it seals. */
        @JsonProperty("guard")
        GUARD,
        /** Has no worker. Its cursors say through when a candidate's windows have matched the base's. */
        @JsonProperty("clearance")
        CLEARANCE,
        /** Computes its version's unsealed windows again, from the retained log. */
        @JsonProperty("replay")
        REPLAY,
        /** Computes again all that its version has computed as a guard, from the retained log. */
        @JsonProperty("guard_replay")
        GUARD_REPLAY;

        /** As operators know it. */
        public Role shown() {
            return this == GUARD_REPLAY ? GUARD : this;
        }

        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    public static Lane owner(String version) {
        return new Lane(version, Role.OWNER, 0);
    }

    public static Lane shadowOf(String version) {
        return new Lane(version, Role.SHADOW, 0);
    }

    /** Snapshots up to release 0.2 have {@code shadow} in place of a role. */
    @JsonCreator
    static Lane stored(
            @JsonProperty("version") String version,
            @JsonProperty("role") @Nullable Role role,
            @JsonProperty("number") long number,
            @JsonProperty("shadow") boolean shadow) {
        return role != null ? new Lane(version, role, number) : shadow ? shadowOf(version) : owner(version);
    }

    /** Whether it is anything but an owner, so that no window waits for it to turn final. */
    public boolean shadow() {
        return role != Role.OWNER;
    }

    public boolean hasWorker() {
        return role != Role.CLEARANCE;
    }

    public Encoder write(Encoder out) {
        out.putString(version).putByte(ROLES.indexOf(role));
        return isNumbered(role) ? out.putVarint(number) : out;
    }

    public static Lane read(Decoder in) {
        String version = in.getString();
        int place = in.getByte();
        if (place < 0 || place >= ROLES.size()) {
            throw new MalformedException("no such role of a lane: " + place);
        }
        Role role = ROLES.get(place);
        return new Lane(version, role, isNumbered(role) ? in.getVarint() : 0);
    }

    private static boolean isNumbered(Role role) {
        return role != Role.OWNER && role != Role.SHADOW;
    }

    @Override
    public int compareTo(Lane other) {
        return ORDER.compare(this, other);
    }

    @Override
    public String toString() {
        return shadow() ? version + " (" + role + ")" : version;
    }
}
