package dev.switchyard.conversion.control;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.switchyard.core.control.Grant;
import dev.switchyard.protocol.GroupId;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What an operator can ask of control. In JSON, {@code command} names the kind. Each is safe to send again. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "command")
@JsonSubTypes({
    @JsonSubTypes.Type(value = Command.Deploy.class, name = "deploy"),
    @JsonSubTypes.Type(value = Command.Patch.class, name = "patch"),
    @JsonSubTypes.Type(value = Command.Retire.class, name = "retire"),
    @JsonSubTypes.Type(value = Command.RampSet.class, name = "ramp_set"),
    @JsonSubTypes.Type(value = Command.RampStart.class, name = "ramp_start"),
    @JsonSubTypes.Type(value = Command.Pause.class, name = "pause"),
    @JsonSubTypes.Type(value = Command.Resume.class, name = "resume"),
    @JsonSubTypes.Type(value = Command.Rollback.class, name = "rollback"),
    @JsonSubTypes.Type(value = Command.Waive.class, name = "waive"),
    @JsonSubTypes.Type(value = Command.CreateToken.class, name = "create_token"),
    @JsonSubTypes.Type(value = Command.RevokeToken.class, name = "revoke_token"),
    @JsonSubTypes.Type(value = Command.Drain.class, name = "drain"),
    @JsonSubTypes.Type(value = Command.Undrain.class, name = "undrain"),
    @JsonSubTypes.Type(value = Command.RemoveNode.class, name = "remove_node"),
    @JsonSubTypes.Type(value = Command.ReplaceAfter.class, name = "replace_after"),
    @JsonSubTypes.Type(value = Command.DeclareCurrent.class, name = "declare_current"),
    @JsonSubTypes.Type(value = Command.ConfirmTime.class, name = "confirm_time"),
    @JsonSubTypes.Type(value = Command.SetRetention.class, name = "set_retention")
})
sealed interface Command {
    /** What a percentage is a share of. */
    enum By {
        @JsonProperty("traffic")
        TRAFFIC,
        @JsonProperty("buckets")
        BUCKETS
    }

    /** Without a jar, the stock job. A jar must have been uploaded first. */
    record Deploy(String version, @Nullable String jarSha256, Map<String, String> settings) implements Command {
        public Deploy {
            settings = Objects.requireNonNullElse(settings, Map.of());
        }
    }

    /**
     * Gives a version another build.
     *
     * @param jarSha256 null keeps the version's jar
     * @param settings are laid over the version's present settings; an empty value removes one
     * @param like the version whose jar and settings to copy, instead of the other two
     * @param recompute whether its unsealed windows are computed again with the new build
     */
    record Patch(
            String version,
            @Nullable String jarSha256,
            Map<String, String> settings,
            @Nullable String like,
            boolean recompute)
            implements Command {
        public Patch {
            settings = Objects.requireNonNullElse(settings, Map.of());
        }

        public Patch(String version, @Nullable String jarSha256, Map<String, String> settings, @Nullable String like) {
            this(version, jarSha256, settings, like, false);
        }
    }

    record Retire(String version) implements Command {}

    /**
     * One step, by hand and with no guard. It ends any plan.
     *
     * @param first tenants whose buckets move at any step above 0
     * @param last tenants whose buckets move only at 100
     */
    record RampSet(
            String version, @JsonProperty(required = true) double percent, By by, List<String> first, List<String> last)
            implements Command {
        public RampSet {
            by = Objects.requireNonNullElse(by, By.TRAFFIC);
            first = Objects.requireNonNullElse(first, List.of());
            last = Objects.requireNonNullElse(last, List.of());
        }

        public static RampSet of(String version, double percent, By by) {
            return new RampSet(version, percent, by, List.of(), List.of());
        }
    }

    /**
     * A guarded plan: a shadow phase, then the steps.
     *
     * @param overS the time from the first step to the last
     * @param allowDiff whether totals may differ by any amount
     * @param tolerancePercent by how much a row's count or sum may differ otherwise
     * @param expectDiff the meters that may differ by any amount
     */
    record RampStart(
            String version,
            List<Double> steps,
            Long overS,
            By by,
            boolean allowDiff,
            double tolerancePercent,
            List<String> expectDiff,
            List<String> first,
            List<String> last)
            implements Command {
        public static final List<Double> DEFAULT_STEPS = List.of(1.0, 5.0, 25.0, 50.0, 100.0);
        public static final long DEFAULT_OVER_S = 3600;

        public RampStart {
            steps = Objects.requireNonNullElse(steps, DEFAULT_STEPS);
            overS = Objects.requireNonNullElse(overS, DEFAULT_OVER_S);
            expectDiff = Objects.requireNonNullElse(expectDiff, List.of());
            by = Objects.requireNonNullElse(by, By.TRAFFIC);
            first = Objects.requireNonNullElse(first, List.of());
            last = Objects.requireNonNullElse(last, List.of());
        }
    }

    record Pause() implements Command {}

    record Resume() implements Command {}

    /**
     * @param recompute whether the candidate is also patched like the base, and its unsealed windows computed again
     * @param candidate if given, it is refused unless the last ramp is this version's
     */
    record Rollback(boolean recompute, @Nullable String candidate) implements Command {}

    /** Lets a version's windows seal as they are: with no comparison with a base, and without a recompute that is stuck. */
    record Waive(String version) implements Command {}

    /** The caller makes the token, and sends only its hash. */
    record CreateToken(
            String name,
            String sha256,
            Grant.Role role,
            @Nullable String tenant) implements Command {}

    record RevokeToken(String name) implements Command {}

    /** Moves a node's leaders and, where there is room, its replicas to other nodes. */
    record Drain(String node) implements Command {}

    record Undrain(String node) implements Command {}

    /** Forgets a node that holds no replica. */
    record RemoveNode(String node) implements Command {}

    /** Sets how long a node may be down before its replicas are rebuilt elsewhere. */
    record ReplaceAfter(long seconds) implements Command {}

    /** Opens the rejoin gate on a node, for one group or (null) for all that wait there. It needs no control leader. */
    record DeclareCurrent(String node, @Nullable GroupId group) implements Command {}

    /** Lets log time follow the wall clocks over a jump or a long outage, if they show about this time. */
    record ConfirmTime(Instant time) implements Command {}

    /**
     * Changes what is given, and keeps the rest.
     *
     * @param windowsS by window size, how long a sealed window is kept; 0 for ever
     */
    record SetRetention(
            @Nullable Long logS,
            Map<Long, Long> windowsS,
            @Nullable Long rememberS) implements Command {
        public SetRetention {
            windowsS = Objects.requireNonNullElse(windowsS, Map.of());
        }
    }
}
