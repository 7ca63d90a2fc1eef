package dev.switchyard.core.control;

import dev.switchyard.core.control.cluster.Charter;
import dev.switchyard.core.control.cluster.Inboxes;
import dev.switchyard.core.control.cluster.MapPatches;
import dev.switchyard.core.control.cluster.Roster;
import dev.switchyard.core.control.cluster.RosterPatch;
import dev.switchyard.core.timeline.Epoch;
import dev.switchyard.core.timeline.Floors;
import dev.switchyard.core.timeline.Hold;
import dev.switchyard.core.timeline.Timeline;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.Settings;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Control's state machine: a function of its log alone. One thread uses it, and its getters return immutable values. */
public final class ControlState {
    static final String GUARD = "(guard)";
    /** The trail's action for a change that could not be carried out, and so changed nothing. */
    public static final String VOID = "void";

    private static final int SNAPSHOT_FORMAT = 3;

    private static final int MAX_TRAIL = 50_000;
    private static final int MAX_ANSWERS = 1024;

    public final Settings settings;
    public Timeline timeline;
    public Config config;
    public Roster roster;

    Inboxes inboxes;

    /** The highest floors that were ever logged. */
    private Hold raised;
    /** How far partitions may have trimmed their logs under earlier settings of retention. */
    long logTrimmedS;

    Precedence precedence;

    /** The versions whose older builds may still commit. Immutable. */
    List<String> unfenced;

    private long decisions;

    final List<TrailEntry> trail;
    final Map<String, Outcome> answers = new LinkedHashMap<>();
    final NavigableMap<String, Jar> jars;

    record Jar(int stored, int count, long touchedS) {}

    public record Answer(String id, Outcome outcome) {}

    record Snapshot(
            Timeline timeline,
            Config config,
            Roster roster,
            List<TrailEntry> trail,
            List<Answer> answers,
            Map<String, Jar> jars,
            long logTrimmedS,
            Precedence precedence,
            List<String> unfenced,
            long decisions,
            @Nullable Inboxes inboxes,
            @Nullable Hold raised) {}

    private ControlState(Settings settings, Snapshot snapshot) {
        this.settings = settings;
        timeline = snapshot.timeline();
        config = snapshot.config();
        roster = snapshot.roster();
        logTrimmedS = snapshot.logTrimmedS();
        precedence = snapshot.precedence();
        unfenced = snapshot.unfenced();
        decisions = snapshot.decisions();
        inboxes = Objects.requireNonNullElse(snapshot.inboxes(), Inboxes.NONE);
        raised = Objects.requireNonNullElse(snapshot.raised(), Hold.NONE);
        trail = new ArrayList<>(snapshot.trail());
        snapshot.answers().forEach(answer -> answers.put(answer.id(), answer.outcome()));
        jars = new TreeMap<>(snapshot.jars());
    }

    /** The state before the first entry. */
    public static ControlState founding(Charter charter) {
        Timeline first = Timeline.founding(Config.FIRST_VERSION, charter.beginsClosed(), charter.firstClusterVersion());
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
                        Precedence.NONE,
                        List.of(),
                        0,
                        null,
                        null));
    }

    public static ControlState restore(Settings settings, Bytes snapshot) {
        Decoder in = new Decoder(snapshot).expectFormat(SNAPSHOT_FORMAT, "control's snapshot");
        return new ControlState(settings, in.getJson(Snapshot.class));
    }

    public Bytes snapshot() {
        return new Encoder().putByte(SNAPSHOT_FORMAT).putJson(contents()).bytes();
    }

    private Snapshot contents() {
        // An earlier release can read the snapshot of a cluster that has never had an inbox.

        return new Snapshot(
                timeline,
                config,
                roster,
                trail,
                keptAnswers(),
                jars,
                logTrimmedS,
                precedence,
                unfenced,
                decisions,
                inboxes.revision() > 0 ? inboxes : null,
                raised.revision() > 0 ? raised : null);
    }

    private List<Answer> keptAnswers() {
        return answers.entrySet().stream()
                .map(kept -> new Answer(kept.getKey(), kept.getValue()))
                .toList();
    }

    /** Applies an entry of the log. What it does with one may never change, since replicas replay from different snapshots. */
    public void replay(ControlEntry entry) {
        if (entry instanceof ControlEntry.Tick tick) {
            timeline = timeline.withTick(tick.timeS());
            raise(tick.floors());
        } else if (entry instanceof ControlEntry.JarChunk chunk) {
            store(chunk);
        } else if (entry instanceof Decision decision && decision.basis().holdsIn(this)) {
            take(decision);
        }
        trimTrail();
    }

    private void raise(@Nullable Floors floors) {
        if (floors != null) {
            raised = new Hold(raised.revision() + 1, raised.knownFloors().raisedTo(floors));
        }
    }

    /** Runs the rules on this state itself, past the log. */
    public void apply(Change change) {
        new Rules(this).apply(change);
    }

    /** What the rules make of the changes, once the basis's ticks have come; null if nothing. This state stays as it is. */
    public @Nullable Decision decide(Decision.Basis basis, List<Change> changes) {
        return decide(basis, changes, ControlState::apply);
    }

    /** With other rules, since a test needs one that is faulty. */
    public @Nullable Decision decide(
            Decision.Basis basis, List<Change> changes, BiConsumer<ControlState, Change> rules) {
        try {
            return checked(basis, changes, rules);
        } catch (Refusal ofSome) {
            return decideAroundFaults(basis, changes, rules);
        }
    }

    /** To throw would stop this leader, and then each one that is asked next. Nor may a faulty change hold up a rollback. */
    private Decision decideAroundFaults(
            Decision.Basis basis, List<Change> changes, BiConsumer<ControlState, Change> rules) {
        Map<Change, String> faults = new HashMap<>();
        BiConsumer<ControlState, Change> sparing = (draft, change) -> {
            String fault = faults.get(change);
            if (fault == null) {
                rules.accept(draft, change);
            } else {
                new Rules(draft).fail(change, fault);
            }
        };
        for (int count = 1; count <= changes.size(); count++) {
            try {
                checked(basis, changes.subList(0, count), sparing);
            } catch (Refusal ofLast) {
                faults.put(changes.get(count - 1), ofLast.reason());
            }
        }
        ControlState spared = after(basis);
        changes.forEach(change -> sparing.accept(spared, change));
        return spared.differenceFrom(after(basis), basis);
    }

    /** Throws a {@link Refusal} unless a replica can read the decision, and comes by it to the state that the rules made. */
    private @Nullable Decision checked(
            Decision.Basis basis, List<Change> changes, BiConsumer<ControlState, Change> rules) {
        ControlState draft = after(basis);
        changes.forEach(change -> rules.accept(draft, change));
        ControlState replica = after(basis);
        if (draft.contents().equals(replica.contents())) {
            return null;
        }
        Decision decision = draft.differenceFrom(replica, basis);
        Refusal.unless(canReadBack(decision), "its decision could not be read back");
        replica.replay(decision);
        draft.decisions++;
        draft.trimTrail();
        Refusal.unless(draft.contents().equals(replica.contents()), "its rule changes what a decision does not carry");
        return decision;
    }

    private boolean canReadBack(Decision decision) {
        try {
            after(decision.basis()).replay(ControlEntry.read(new Decoder(decision.encode())));
            return true;
        } catch (RuntimeException unreadable) {
            return false;
        }
    }

    private ControlState after(Decision.Basis basis) {
        ControlState copy = new ControlState(settings, contents());
        basis.ticksS().forEach(tickS -> copy.replay(new ControlEntry.Tick(tickS)));
        return copy;
    }

    private Decision differenceFrom(ControlState before, Decision.Basis basis) {
        List<Epoch> epochs = timeline.routing().epochs();
        Map<String, Long> forgottenJars = new TreeMap<>();
        MapPatches.removed(before.jars, jars)
                .forEach(jar -> forgottenJars.put(
                        jar, Objects.requireNonNull(before.jars.get(jar)).touchedS()));
        return new Decision(
                basis,
                config.equals(before.config) ? null : ConfigPatch.between(before.config, config),
                roster.equals(before.roster) ? null : RosterPatch.between(before.roster, roster),
                inboxes.equals(before.inboxes) ? null : Inboxes.Patch.between(before.inboxes, inboxes),
                List.copyOf(epochs.subList(before.timeline.routing().epochs().size(), epochs.size())),
                List.copyOf(trail.subList(before.trail.size(), trail.size())),
                keptAnswers().stream()
                        .filter(kept -> !kept.outcome().equals(before.answer(kept.id())))
                        .toList(),
                forgottenJars,
                logTrimmedS,
                precedence,
                unfenced);
    }

    private void take(Decision decision) {
        decisions++;
        config = decision.config() == null ? config : decision.config().appliedTo(config);
        roster = decision.roster() == null ? roster : decision.roster().appliedTo(roster);
        inboxes = decision.inboxes() == null ? inboxes : decision.inboxes().appliedTo(inboxes);
        timeline =
                Past.before(new Timeline(timeline.runs(), timeline.routing().with(decision.epochs())), config.past());
        trail.addAll(decision.notes());
        decision.answers().forEach(answer -> remember(answer.id(), answer.outcome()));
        jars.entrySet()
                .removeIf(jar -> Objects.equals(
                        decision.forgottenJars().get(jar.getKey()),
                        jar.getValue().touchedS()));
        logTrimmedS = decision.logTrimmedS();
        precedence = decision.precedence();
        unfenced = decision.unfenced();
    }

    private void trimTrail() {
        trail.subList(0, Math.max(0, trail.size() - MAX_TRAIL)).clear();
    }

    /** How many {@link Decision}s have taken effect. */
    public long decisions() {
        return decisions;
    }

    /** Whether a {@link Change.ForgetJars} is called for. */
    public boolean hasUnusedJars() {
        return !new Rules(this).unusedJars().isEmpty();
    }

    public Timeline timeline() {
        return timeline;
    }

    public Config config() {
        return config;
    }

    public Roster roster() {
        return roster;
    }

    public Inboxes inboxes() {
        return inboxes;
    }

    /** Whether a {@link Change.PlaceInbox} for that node would have an effect. */
    public boolean mayPlaceInbox(String owner) {
        return new InboxRules(this).mayPlace(owner);
    }

    /** Whether a node that has those revisions knows more than this state. */
    public boolean isBehindOnInboxes(long holdRevision, long inboxesRevision) {
        return holdRevision > hold().revision() || inboxesRevision > inboxes.revision();
    }

    /** It goes to the nodes with every change of the timeline. */
    public Hold hold() {
        return new Hold(
                inboxes.revision() + raised.revision(),
                inboxes.seats().isEmpty() ? null : raised.knownFloors(),
                inboxes.givenUp());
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
        if (lacksFence) {
            next.add(version);
        }
        unfenced = List.copyOf(next);
    }

    /** Whether a new build may have the jar. The founding jar looks incomplete while it is uploaded again. */
    boolean hasJar(String sha256) {
        return jarChunks(sha256) > 0 || inUse(sha256);
    }

    /** The newest entries before a revision, oldest first. */
    public List<TrailEntry> trail(long beforeRevision, int limit) {
        List<TrailEntry> older = trail.stream()
                .filter(entry -> entry.revision() < beforeRevision)
                .toList();
        return older.subList(Math.max(0, older.size() - Math.max(0, limit)), older.size());
    }

    /** Log time of the last {@code declare-current} in the trail; 0 if it has none. */
    public long lastDeclaredS() {
        return trail.stream()
                .filter(entry -> entry.action().equals("declare_current"))
                .mapToLong(entry -> entry.time().getEpochSecond())
                .max()
                .orElse(0);
    }

    /** The jars of which any chunk must be kept. */
    public Set<String> jars() {
        return Set.copyOf(jars.keySet());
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
        return Math.max(logTrimmedS, timeS() - config.retention().keptLogS(settings));
    }

    /** The answer to a recent request, or the failure of a recent build. */
    @Nullable
    public Outcome answer(String id) {
        return answers.get(id);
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

    boolean hasLeft(Departure kind, String name) {
        return trail.stream().anyMatch(entry -> kind.isOf(name, entry));
    }

    private void store(ControlEntry.JarChunk chunk) {
        int stored = jars.getOrDefault(chunk.sha256(), new Jar(0, 0, 0)).stored();
        jars.put(chunk.sha256(), new Jar(chunk.index() == stored ? stored + 1 : stored, chunk.count(), timeS()));
    }

    boolean inUse(String sha256) {
        return config.allBuilds().stream().anyMatch(build -> sha256.equals(build.jarSha256()));
    }
}
