package dev.switchyard.core.control;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.switchyard.core.control.cluster.ArchiveUrl;
import dev.switchyard.core.control.cluster.Tokens;
import dev.switchyard.core.timeline.Epoch;
import dev.switchyard.core.timeline.LedgerOrder;
import dev.switchyard.protocol.Acks;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.protocol.Widths;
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
    @JsonSubTypes.Type(value = Command.Note.class, name = "note"),
    @JsonSubTypes.Type(value = Command.KeepBuild.class, name = "keep_build"),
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
    @JsonSubTypes.Type(value = Command.FinalizeUpgrade.class, name = "finalize_upgrade"),
    @JsonSubTypes.Type(value = Command.GiveUpInbox.class, name = "give_up_inbox"),
    @JsonSubTypes.Type(value = Command.ConfirmTime.class, name = "confirm_time"),
    @JsonSubTypes.Type(value = Command.Close.class, name = "close"),
    @JsonSubTypes.Type(value = Command.Reopen.class, name = "reopen"),
    @JsonSubTypes.Type(value = Command.LastBackups.class, name = "last_backups"),
    @JsonSubTypes.Type(value = Command.Widen.class, name = "widen"),
    @JsonSubTypes.Type(value = Command.OpenRestored.class, name = "open_restored"),
    @JsonSubTypes.Type(value = Command.SkipPast.class, name = "skip_past"),
    @JsonSubTypes.Type(value = Command.Relive.class, name = "relive"),
    @JsonSubTypes.Type(value = Command.FeedTicks.class, name = "feed_ticks"),
    @JsonSubTypes.Type(value = Command.FinishRecomputes.class, name = "finish_recomputes"),
    @JsonSubTypes.Type(value = Command.SetRetention.class, name = "set_retention")
})
public sealed interface Command {
    /** What a percentage is a share of. */
    enum By {
        @JsonProperty("traffic")
        TRAFFIC,
        @JsonProperty("buckets")
        BUCKETS
    }

    /** With or without leave to end levels, if it takes that. Control never stores it, and release 0.5 cannot read it. */
    default Command endingLevels(boolean allowed) {
        return this;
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

    /** A node sends it before it restates with the build, which then computes those windows' backfills for good. */
    record KeepBuild(String version, String build) implements Command {}

    /** Only for the trail: an operator's call that control does not carry out. */
    record Note(String action, String detail) implements Command {}

    /**
     * One step, by hand and with no guard. It ends any plan.
     *
     * @param first tenants whose buckets move at any step above 0
     * @param last tenants whose buckets move only at 100
     * @param at the boundary at which it takes effect; null for the next
     * @param endLevels true if it may end levels that the version does not define
     */
    record RampSet(
            String version,
            @JsonProperty(required = true) double percent,
            By by,
            List<String> first,
            List<String> last,
            @Nullable Instant at,
            @Nullable Boolean endLevels)
            implements Command {
        public RampSet(
                String version, double percent, By by, List<String> first, List<String> last, @Nullable Instant at) {
            this(version, percent, by, first, last, at, null);
        }

        public RampSet(String version, double percent, By by, List<String> first, List<String> last) {
            this(version, percent, by, first, last, null);
        }

        public RampSet {
            by = Objects.requireNonNullElse(by, By.TRAFFIC);
            first = Objects.requireNonNullElse(first, List.of());
            last = Objects.requireNonNullElse(last, List.of());
        }

        @Override
        public RampSet endingLevels(boolean allowed) {
            return new RampSet(version, percent, by, first, last, at, allowed ? true : null);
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
     * @param expectDiff the meters that may differ, as {@link ExpectedDiff} reads them
     * @param at the boundary of the first step; null for as soon as the shadow allows
     * @param endLevels as in {@link RampSet}, for a plan that allows any difference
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
            List<String> last,
            @Nullable Instant at,
            @Nullable Boolean endLevels)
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

        public RampStart(
                String version,
                List<Double> steps,
                Long overS,
                By by,
                boolean allowDiff,
                double tolerancePercent,
                List<String> expectDiff,
                List<String> first,
                List<String> last) {
            this(version, steps, overS, by, allowDiff, tolerancePercent, expectDiff, first, last, null);
        }

        public RampStart(
                String version,
                List<Double> steps,
                Long overS,
                By by,
                boolean allowDiff,
                double tolerancePercent,
                List<String> expectDiff,
                List<String> first,
                List<String> last,
                @Nullable Instant at) {
            this(version, steps, overS, by, allowDiff, tolerancePercent, expectDiff, first, last, at, null);
        }

        @Override
        public RampStart endingLevels(boolean allowed) {
            return new RampStart(
                    version,
                    steps,
                    overS,
                    by,
                    allowDiff,
                    tolerancePercent,
                    expectDiff,
                    first,
                    last,
                    at,
                    allowed ? true : null);
        }

        public static RampStart of(String version, List<Double> steps, long overS, boolean allowDiff) {
            return new RampStart(version, steps, overS, By.TRAFFIC, allowDiff, 0, List.of(), List.of(), List.of());
        }
    }

    record Pause() implements Command {}

    record Resume() implements Command {}

    /**
     * @param recompute whether the candidate is also patched like the base, and its unsealed windows computed again
     * @param candidate if given, it is refused unless the last ramp is this version's
     */
    record Rollback(boolean recompute, @Nullable String candidate) implements Command {
        public Rollback(boolean recompute) {
            this(recompute, null);
        }

        public Rollback() {
            this(false);
        }
    }

    /** Lets a version's windows seal as they are: with no comparison with a base, and without a recompute that is stuck. */
    record Waive(String version) implements Command {}

    /** The caller makes the token, and sends only {@link Tokens#hash}. */
    record CreateToken(
            String name,
            String sha256,
            Grant.Role role,
            @Nullable String tenant,
            @Nullable Acks acks) implements Command {
        public CreateToken {
            acks = acks == Acks.JUDGED ? null : acks;
        }

        public CreateToken(String name, String sha256, Grant.Role role, @Nullable String tenant) {
            this(name, sha256, role, tenant, null);
        }
    }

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

    /** Raises the cluster version. It names the version, so that one which was held up cannot finalize a later upgrade. */
    record FinalizeUpgrade(@JsonProperty(required = true) int clusterVersion) implements Command {}

    /** Lets log time follow the wall clocks over a jump or a long outage, if they show about this time. */
    record ConfirmTime(Instant time) implements Command {}

    /**
     * Lets time go on without an inbox.
     *
     * @param marked whether the ledger has marked what it may have stored. Only the node that takes the command sets it.
     */
    record GiveUpInbox(GroupId inbox, boolean marked) implements Command {}

    /** Has the logs take no more events, so that a backup can hold them all. Reads go on. */
    record Close() implements Command {}

    /** Replies with the {@linkplain Config#lastBackups last backups}, after adding one if it is named. */
    record LastBackups(@Nullable String added) implements Command {}

    /** @param givenUp the {@linkplain Config#lastBackups last backups} that have been marked as outdated, or deleted */
    record Reopen(@Nullable List<String> givenUp) implements Command {
        public Reopen() {
            this(null);
        }
    }

    /** Opens a cluster that has been closed since its founding. A restore that is run again must not undo a later {@link Close}. */
    record OpenRestored() implements Command {}

    /** What only a restore asks, at a route of its own. */
    sealed interface OfRestore extends Command {}

    /** Begins a restore from a file, which gives the cluster no {@link Past}. */
    record SkipPast() implements OfRestore {}

    /** Begins a restore from an archive. The epochs follow the cluster's own. */
    record Relive(Past past, Jobs jobs, List<Epoch> epochs) implements OfRestore {}

    /** Raises {@link Past#fedThroughS}. */
    record FeedTicks(long throughS) implements OfRestore {}

    /**
     * Has the backfills of the lost cluster's unfinished recomputes put right, once the ledger has their adjustments.
     *
     * @param sealedS by recomputed version, as in {@link LedgerOrder}
     * @param inheritsMends whether the ledger has orders of finished ones
     */
    record FinishRecomputes(Map<String, Map<String, Long>> sealedS, boolean inheritsMends) implements OfRestore {}

    /**
     * Spreads buckets over more logs. A restore does so, that each log need take the identities of only one old log.
     *
     * @param widths as in {@link Widths#with}
     */
    record Widen(@JsonProperty(required = true) Map<Integer, Integer> widths) implements Command {}

    /**
     * Changes what is given, and keeps the rest.
     *
     * @param windowsS by window size, how long a sealed window is kept; 0 for ever
     * @param archive an {@link ArchiveUrl}, or its {@code OFF}
     * @param archiveS how long events stay there; 0 for ever
     */
    record SetRetention(
            @Nullable Long logS,
            Map<Long, Long> windowsS,
            @Nullable Long rememberS,
            @Nullable String archive,
            @Nullable Long archiveS)
            implements Command {
        public SetRetention {
            windowsS = Objects.requireNonNullElse(windowsS, Map.of());
        }

        public SetRetention(@Nullable Long logS, Map<Long, Long> windowsS, @Nullable Long rememberS) {
            this(logS, windowsS, rememberS, null, null);
        }

        public SetRetention(@Nullable Long logS, Map<Long, Long> windowsS) {
            this(logS, windowsS, null);
        }
    }
}
