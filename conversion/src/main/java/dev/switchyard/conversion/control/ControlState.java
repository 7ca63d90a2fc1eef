package dev.switchyard.conversion.control;

import dev.switchyard.core.control.TrailEntry;
import dev.switchyard.core.control.cluster.Charter;
import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.Settings;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Control's state machine: a function of its log alone. One thread uses it, and its getters return immutable values. */
final class ControlState {
    static final String GUARD = "(guard)";
    /** The trail's action for an entry that could not be carried out, and so changed nothing. */
    public static final String VOID = "void";

    /** Format 1, up to release 0.3, lacks the last three fields. */
    private static final int SNAPSHOT_FORMAT = 2;

    private static final int MAX_TRAIL = 50_000;
    private static final int MAX_ANSWERS = 1024;
    private static final long UNUSED_JAR_S = 3600;

    public final Settings settings;
    public Timeline timeline;
    public Config config;
    public Roster roster;
    /** How far partitions may have trimmed their logs under earlier settings of retention. */
    private long logTrimmedS;

    private boolean upgraded;
    private Precedence precedence;

    /** The versions whose older builds may still commit. Immutable. */
    private List<String> unfenced;

    private final List<TrailEntry> trail;
    private final Map<String, Outcome> answers = new LinkedHashMap<>();
    private final NavigableMap<String, Jar> jars;

    record Jar(int stored, int count, long touchedS) {}

    record Answer(String id, Outcome outcome) {}

    record Snapshot(
            Timeline timeline,
            Config config,
            Roster roster,
            List<TrailEntry> trail,
            List<Answer> answers,
            Map<String, Jar> jars,
            long logTrimmedS,
            boolean upgraded,
            @Nullable Precedence precedence,
            @Nullable List<String> unfenced) {}

    private ControlState(Settings settings, Snapshot snapshot) {
        this.settings = settings;
        timeline = snapshot.timeline();
        config = snapshot.config();
        roster = snapshot.roster();
        logTrimmedS = snapshot.logTrimmedS();
        upgraded = snapshot.upgraded();
        precedence = Objects.requireNonNullElse(snapshot.precedence(), Precedence.NONE);
        unfenced = Objects.requireNonNullElse(snapshot.unfenced(), List.of());
        trail = new ArrayList<>(snapshot.trail());
        snapshot.answers().forEach(answer -> answers.put(answer.id(), answer.outcome()));
        jars = new TreeMap<>(snapshot.jars());
    }

    /** The state before the first entry. */
    public static ControlState founding(Charter charter) {
        Timeline first =
                Timeline.EMPTY.withEpoch(Map.of(Config.FIRST_VERSION, BucketSet.ALL), Map.of(), charter.settings());
        // Every node has this jar in its charter, so it counts as stored.
        String jar = charter.firstJob().jarSha256();
        Map<String, Jar> jars = jar == null ? Map.of() : Map.of(jar, new Jar(1, 1, 0));
        return new ControlState(
                charter.settings(),
                new Snapshot(
                        first,
                        Config.founding(charter),
                        Roster.founding(charter),
                        List.of(),
                        List.of(),
                        jars,
                        0,
                        false,
                        null,
                        null));
    }

    public static ControlState restore(Settings settings, Bytes snapshot) {
        Decoder in = new Decoder(snapshot).expectFormat(1, SNAPSHOT_FORMAT, "control's snapshot");
        return new ControlState(settings, in.getJson(Snapshot.class));
    }

    public Bytes snapshot() {
        List<Answer> kept = answers.entrySet().stream()
                .map(e -> new Answer(e.getKey(), e.getValue()))
                .toList();
        return new Encoder()
                .putByte(SNAPSHOT_FORMAT)
                .putJson(new Snapshot(
                        timeline, config, roster, trail, kept, jars, logTrimmedS, upgraded, precedence, unfenced))
                .bytes();
    }

    /** Never throws: every replica would, and again at each start. An entry that fails changes only the trail. */
    public void apply(Change change) {
        Runnable undo = undoer();
        try {
            follow(change);
        } catch (RuntimeException failure) {
            undo.run();
            String why = failure instanceof Refusal refusal ? refusal.reason() : failure.toString();
            if (change instanceof Change.Order order) {
                remember(order.request().id(), Outcome.refused("control failed, and changed nothing: " + why));
            }
            String detail = change.getClass().getSimpleName() + ": " + why;
            // A leader proposes an automatic change again for as long as it is called for.
            if (trail.isEmpty() || !trail.get(trail.size() - 1).detail().equals(detail)) {
                note("(cluster)", VOID, detail, null);
            }
        }
        trail.subList(0, Math.max(0, trail.size() - MAX_TRAIL)).clear();
    }

    /** What puts back all that rules can change. */
    private Runnable undoer() {
        Timeline oldTimeline = timeline;
        Config oldConfig = config;
        Roster oldRoster = roster;
        long oldLogTrimmedS = logTrimmedS;
        List<String> oldUnfenced = unfenced;
        int notes = trail.size();
        return () -> {
            timeline = oldTimeline;
            config = oldConfig;
            roster = oldRoster;
            logTrimmedS = oldLogTrimmedS;
            unfenced = oldUnfenced;
            trail.subList(notes, trail.size()).clear();
        };
    }

    private void follow(Change change) {
        if (change instanceof Change.Tick tick) {
            timeline = timeline.withTick(tick.timeS());
            jars.entrySet().removeIf(jar -> timeS() - jar.getValue().touchedS() > UNUSED_JAR_S && !inUse(jar.getKey()));
        } else if (change instanceof Change.Upgrade && !upgraded) {
            upgraded = true;
            new UpgradeRules(this, "(cluster)").upgrade();
        } else if (change instanceof Change.Order order) {
            obey(order);
        } else if (change instanceof Change.Step step && step.revision() == config.revision()) {
            new RampRules(this, "(plan)").step(step);
        } else if (change instanceof Change.Finish finish && finish.revision() == config.revision()) {
            new RampRules(this, "(plan)").finish();
        } else if (change instanceof Change.Abort abort && abort.revision() == config.revision()) {
            new RampRules(this, GUARD).rollback(abort.reason());
        } else if (change instanceof Change.Repair repair && repair.revision() == config.revision()) {
            new RecomputeRules(this, GUARD).repair(repair);
        } else if (change instanceof Change.Replace replace && replace.revision() == config.revision()) {
            new RecomputeRules(this, "(cluster)").replace(replace);
        } else if (change instanceof Change.Loaded loaded) {
            new VersionRules(this, "(cluster)").loaded(loaded);
        } else if (change instanceof Change.Fence fence) {
            new RecomputeRules(this, "(cluster)").fence(fence.version(), fence.build());
        } else if (change instanceof Change.LateUse use) {
            new VersionRules(this, "(cluster)").usedLate(use);
        } else if (change instanceof Change.Joined joined) {
            new ClusterRules(this, "(cluster)").join(joined.members());
        } else if (change instanceof Change.Moves moves && moves.rosterRevision() == roster.revision()) {
            new ClusterRules(this, "(cluster)").move(moves);
        } else if (change instanceof Change.Split split && split.rosterRevision() == roster.revision()) {
            new ClusterRules(this, "(cluster)").split(split);
        } else if (change instanceof Change.Born born && born.rosterRevision() == roster.revision()) {
            roster = roster.withoutBirths();
        } else if (change instanceof Change.JarChunk chunk) {
            store(chunk);
        }
    }

    public Config config() {
        return config;
    }

    /** Whether it has applied a {@link Change.Upgrade}. */
    public boolean isUpgraded() {
        return upgraded;
    }

    /** The versions that have a new build, and no fence yet against their older ones. */
    public List<String> unfenced() {
        return unfenced;
    }

    /** Whether a patch of the version is loading, or its older builds may still commit. */
    public boolean isChangingBuild(String name) {
        JobVersion version = config.version(name);
        return unfenced.contains(name) || (version != null && version.trial() != null);
    }

    void setUnfenced(String version, boolean lacksFence) {
        List<String> next = new ArrayList<>(unfenced);
        next.remove(version);
        if (lacksFence && upgraded) {
            next.add(version);
        }
        unfenced = List.copyOf(next);
    }

    /** Whether a new build may have the jar. The founding jar looks incomplete while it is uploaded again. */
    boolean hasJar(String sha256) {
        return jarChunks(sha256) > 0 || (upgraded && inUse(sha256));
    }

    /** The newest entries before a revision, oldest first. */
    public List<TrailEntry> trail(long beforeRevision, int limit) {
        List<TrailEntry> older = trail.stream()
                .filter(entry -> entry.revision() < beforeRevision)
                .toList();
        return older.subList(Math.max(0, older.size() - Math.max(0, limit)), older.size());
    }

    /** How many chunks a jar has; 0 unless all of them are stored. */
    public int jarChunks(String sha256) {
        Jar jar = jars.get(sha256);
        return jar != null && jar.stored() == jar.count() ? jar.count() : 0;
    }

    public long timeS() {
        return timeline.timeS();
    }

    /** Every partition still has its log after this time, and keeps it if the ledger asks before the next tick. */
    long logKeptAfterS() {
        return Math.max(logTrimmedS, timeS() - config.retention().logS());
    }

    void remember(String id, Outcome outcome) {
        answers.put(id, outcome);
        if (answers.size() > MAX_ANSWERS) {
            answers.remove(answers.keySet().iterator().next());
        }
    }

    void note(String actor, String action, String detail, @Nullable Long epoch) {
        long revision = trail.isEmpty() ? 1 : trail.get(trail.size() - 1).revision() + 1;
        trail.add(new TrailEntry(revision, Instant.ofEpochSecond(timeS()), actor, action, detail, epoch));
    }

    boolean noted(String action, String detail) {
        return trail.stream()
                .anyMatch(
                        entry -> entry.action().equals(action) && entry.detail().equals(detail));
    }

    private void obey(Change.Order order) {
        Request request = order.request();
        if (order.revision() != config.revision() || answers.containsKey(request.id())) {
            return;
        }
        if (upgraded && isRevoked(request.actor())) {
            remember(request.id(), Outcome.refused("the token " + request.actor() + " has been revoked"));
            return;
        }
        if (precedence.isOvertaken(request, config.ramp())) {
            remember(request.id(), Outcome.refused(Precedence.OVERTAKEN));
            return;
        }
        Runnable undo = undoer();
        Outcome outcome;
        try {
            outcome = decide(order, request.command(), request.actor());
        } catch (Refusal refusal) {
            undo.run();
            outcome = Outcome.refused(refusal.reason());
        }
        remember(request.id(), outcome);
        // One that finds nothing to stop must hold too, against a first step that is still on its way.
        boolean holds = outcome.succeeded()
                || (order.refusalHolds()
                        ? Precedence.stopsRamp(request.command())
                        : request.command() instanceof Command.Rollback && config.ramp() == null);
        if (upgraded && Precedence.subject(request.command()) != null && holds) {
            config = config.revision() == order.revision() ? config.revised() : config;
            precedence = precedence.after(request.command(), config.revision());
        }
    }

    /** The node that took the command may not have heard yet. */
    private boolean isRevoked(String token) {
        return config.tokens().values().stream().noneMatch(grant -> grant.name().equals(token))
                && noted("token_revoke", token);
    }

    private Outcome decide(Change.Order order, Command command, String actor) {
        VersionRules versions = new VersionRules(this, actor);
        RampRules ramps = new RampRules(this, actor);
        RecomputeRules recomputes = new RecomputeRules(this, actor);
        if (command instanceof Command.Deploy deploy) {
            return versions.deploy(deploy);
        } else if (command instanceof Command.Patch patch) {
            return patch.recompute()
                    ? recomputes.patch(patch, order)
                    : new CopiedRowsRules(this, actor).patch(patch, order);
        } else if (command instanceof Command.Retire retire) {
            return versions.retire(retire.version(), order.objection());
        } else if (command instanceof Command.RampSet set) {
            return ramps.set(set, order.buckets(), order.objection());
        } else if (command instanceof Command.RampStart start) {
            return ramps.start(start, order.guards());
        } else if (command instanceof Command.Pause) {
            return ramps.pause();
        } else if (command instanceof Command.Resume) {
            return ramps.resume();
        } else if (command instanceof Command.Rollback rollback) {
            String last = ramps.lastRamp().candidate();
            Refusal.unless(
                    rollback.candidate() == null || last.equals(rollback.candidate()),
                    "the last ramp is now that of " + last + ", so nothing was rolled back");
            return rollback.recompute() ? recomputes.rollback(order) : ramps.rollback("rolled back by " + actor);
        } else if (command instanceof Command.Waive waive) {
            return recomputes.waive(waive.version(), order);
        } else if (command instanceof Command.SetRetention) {
            logTrimmedS = logKeptAfterS();
        }
        return new ClusterRules(this, actor).decide(command, order.objection());
    }

    private void store(Change.JarChunk chunk) {
        int stored = jars.getOrDefault(chunk.sha256(), new Jar(0, 0, 0)).stored();
        jars.put(chunk.sha256(), new Jar(chunk.index() == stored ? stored + 1 : stored, chunk.count(), timeS()));
    }

    private boolean inUse(String sha256) {
        return config.builds().values().stream().anyMatch(build -> sha256.equals(build.jarSha256()));
    }
}
