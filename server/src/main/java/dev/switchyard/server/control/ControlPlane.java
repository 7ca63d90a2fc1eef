package dev.switchyard.server.control;

import dev.switchyard.core.control.Command;
import dev.switchyard.core.control.CommandCheck;
import dev.switchyard.core.control.Grant;
import dev.switchyard.core.control.JobVersion;
import dev.switchyard.core.control.Jobs;
import dev.switchyard.core.control.Outcome;
import dev.switchyard.core.control.Past;
import dev.switchyard.core.control.Request;
import dev.switchyard.core.control.TrailEntry;
import dev.switchyard.core.control.balance.ReplicaInstruction;
import dev.switchyard.core.control.clock.ClockTrouble;
import dev.switchyard.core.control.cluster.InboxNews;
import dev.switchyard.core.control.cluster.Inboxes;
import dev.switchyard.core.control.cluster.Member;
import dev.switchyard.core.control.cluster.NodeReports;
import dev.switchyard.core.control.cluster.Retention;
import dev.switchyard.core.control.cluster.Roster;
import dev.switchyard.core.control.cluster.Tokens;
import dev.switchyard.core.control.leader.Status;
import dev.switchyard.core.restore.Reading;
import dev.switchyard.core.timeline.Hold;
import dev.switchyard.core.timeline.Timeline;
import dev.switchyard.core.worker.Build;
import dev.switchyard.core.worker.WorkerReport;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.ClusterVersion;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.protocol.Json;
import dev.switchyard.protocol.Release;
import dev.switchyard.raft.Replica;
import dev.switchyard.raft.ReplicaHost;
import dev.switchyard.raft.ReplicatedMachine;
import dev.switchyard.server.NodeConfig;
import dev.switchyard.server.inbox.InboxLink;
import dev.switchyard.server.ledger.LedgerClient;
import dev.switchyard.transport.Failures;
import dev.switchyard.transport.GroupCaller;
import dev.switchyard.transport.Loops;
import dev.switchyard.transport.Rpc;
import dev.switchyard.transport.RpcException;
import dev.switchyard.transport.RpcRegistry;
import dev.switchyard.transport.TaskLoop;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's part in control: its copy of what control has decided, the operator's calls, and its replica of the control
 * group if it has one. Make it before the replicas are opened, give them {@link #machine}, and then {@link #start} it.
 */
public final class ControlPlane implements ClusterLink, InboxLink, ControlClient, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ControlPlane.class);
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(15);
    private static final Duration BUILD_TIMEOUT = Duration.ofSeconds(75);
    private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(4);
    private static final Duration LEADERLESS_STATUS_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration REVISION_TIMEOUT = Duration.ofSeconds(1);
    private static final Duration SUCCESSORS_TIMEOUT = Duration.ofMillis(300);
    private static final long HANDOVER_TIMEOUT_MS = 1_000;
    private static final long REJOIN_EVERY_MS = 500;
    private static final long NEW_LOGS_EVERY_MS = 50;

    private final NodeConfig config;
    private final Rpc rpc;
    private final GroupCaller caller;
    private final LedgerClient ledger;
    private final ControlFolder folder;
    private final CharterCheck charter;
    private final ScheduledExecutorService disk = Loops.start("control-disk");
    private final ScheduledExecutorService pauses = Loops.start("control-pauses");
    private final SeenRevision seen;
    private final SeenRevision seenTime;
    private final ViewCopy copy;
    private final KnownVersion version;
    private final NodeClock clock;
    private final LocalReplicas steward;
    private final MovedNodes moved;
    private final Poller poller;
    private final Founder founder;
    private final Jars jars;
    private volatile @Nullable ControlReplica replica;

    /**
     * Registers control's methods, and calls nothing until it is started.
     *
     * @param wallMs this node's wall clock, with any offset for skew tests
     * @throws IOException if the data folder belongs to another cluster or node, or needs another release
     */
    public ControlPlane(
            NodeConfig config,
            Rpc rpc,
            RpcRegistry peers,
            GroupCaller caller,
            LedgerClient ledger,
            LongSupplier wallMs,
            Supplier<List<WorkerReport>> workers,
            Supplier<Vitals> vitals)
            throws IOException {
        this.config = config;
        this.rpc = rpc;
        this.caller = caller;
        this.ledger = ledger;
        folder = new ControlFolder(config);
        charter = new CharterCheck(config.charter(), folder.charter());
        copy = new ViewCopy(config.charter(), folder.view(), disk);
        version = new KnownVersion(folder.version(), Release.THIS, disk);
        copy.onChange(() -> version.hear(timeline().routing()));
        seen = new SeenRevision(Loops::nowMs, () -> copy.get().config().revision());
        seenTime = new SeenRevision(Loops::nowMs, () -> timeline().timeS());
        clock = new NodeClock(folder.witness(), wallMs, disk);
        steward = new LocalReplicas(config, copy, clock, workers, vitals);
        moved = new MovedNodes(config.self(), config.seeds(), rpc, this::members, this::isInTouch, Loops::nowMs);
        poller = new Poller(config, rpc, copy, steward, clock, moved, charter);
        founder = new Founder(config, rpc, copy, charter, folder.founder());
        jars = new Jars(folder.jars(), config.charter().firstJob(), caller, disk);
        register(peers);
    }

    /** The machine for a replica of {@link GroupId#CONTROL}. */
    public ReplicatedMachine machine(Replica log) {
        ControlReplica created = new ControlReplica(config.charter(), log, ledger, new ChunkShelf(folder.chunks()));
        replica = created;
        return created;
    }

    /** The cluster version that every connection's other end must support; empty until the node has first heard it. */
    public OptionalInt knownVersion() {
        return version.get();
    }

    /** Where to call a node; null if the cluster has no other of that name. */
    public @Nullable String peerAddress(String node) {
        if (node.equals(config.self().name())) {
            return config.self().peerAddress();
        }
        Roster.Seat seat = copy.get().roster().seats().get(node);
        // A replica that was rebuilt under another charter could lead.
        return seat == null || !charter.isPassed() ? null : moved.addressOf(seat.member());
    }

    /** From now on it founds this node's replicas of each log that splits off. Call it after {@link #start}. */
    public void foundNewLogs(NewLogs seeds) {
        AtomicBoolean looking = new AtomicBoolean();
        onChange(() -> {
            if (copy.get().roster().births() != null && looking.compareAndSet(false, true)) {
                disk.execute(() -> foundNewLogs(seeds, looking));
            }
        });
    }

    /** A new log takes no events until it is founded, so this looks far more often than control speaks. */
    private void foundNewLogs(NewLogs seeds, AtomicBoolean looking) {
        boolean done = true;
        try {
            // An old copy may show a split that is over, and whose parents have gone on to forget.
            done = isInTouch() && steward.foundNewLogs(seeds);
        } finally {
            looking.set(!done);
        }
        if (!done) {
            disk.schedule(() -> foundNewLogs(seeds, looking), NEW_LOGS_EVERY_MS, TimeUnit.MILLISECONDS);
        }
    }

    /**
     * Founds this node's replicas if it was told to and the cluster is new, which waits for every founder. Then it follows control.
     *
     * @return completes once the node knows the cluster's tokens and members, which needs a peer if its folder is empty
     */
    public CompletableFuture<Void> start(ReplicaHost host) throws IOException {
        steward.bind(host);
        if (!host.replicas().isEmpty()) {
            charter.pass();
        }
        if (founder.decide(!host.replicas().isEmpty(), poller::peek) || folder.founding()) {
            folder.founding(true);
            steward.found();
            copy.confirmFounding();
            folder.founding(false);
        }
        poller.start();
        pauses.scheduleWithFixedDelay(founder::knock, 0, Founder.KNOCK_EVERY_MS, TimeUnit.MILLISECONDS);
        pauses.scheduleWithFixedDelay(seen::look, 0, SeenRevision.LOOK_EVERY_MS, TimeUnit.MILLISECONDS);
        pauses.scheduleWithFixedDelay(seenTime::look, 0, SeenRevision.LOOK_EVERY_MS, TimeUnit.MILLISECONDS);
        disk.scheduleWithFixedDelay(
                () -> steward.rejoin(moved.isAccepted()), 0, REJOIN_EVERY_MS, TimeUnit.MILLISECONDS);
        disk.scheduleWithFixedDelay(
                () -> steward.followInboxes(isInTouch()), 0, REJOIN_EVERY_MS, TimeUnit.MILLISECONDS);
        disk.scheduleWithFixedDelay(() -> jars.keepOnly(copy.get().config().allBuilds()), 1, 1, TimeUnit.HOURS);
        return copy.known().thenRunAsync(charter::pass, disk);
    }

    @Override
    public Timeline timeline() {
        return copy.get().timeline();
    }

    @Override
    public Timeline fedTimeline() {
        View view = copy.get();
        return Past.fed(view.timeline(), view.config().past());
    }

    @Override
    public Hold hold() {
        return copy.get().hold();
    }

    @Override
    public Inboxes inboxes() {
        return copy.get().inboxes();
    }

    @Override
    public void tell(InboxNews news) {
        if (timeline().routing().clusterVersion() >= ClusterVersion.THIRD) {
            var unused = caller.call(
                    GroupId.CONTROL,
                    Methods.INBOXES,
                    REVISION_TIMEOUT,
                    Methods.pack(new Methods.OfInboxes(config.self().name(), news)));
        }
    }

    @Override
    public @Nullable Past past() {
        return copy.get().config().past();
    }

    /** Read it after the {@link #timeline}, so that it has every version that those epochs name. */
    @Override
    public Jobs jobs() {
        return Jobs.of(copy.get().config());
    }

    @Override
    public CompletableFuture<?> beginRestoreOfFile() {
        return past() == null && timeline().routing().neverOpened()
                ? executeForRestore(new Command.SkipPast(), "(cluster)")
                : CompletableFuture.completedFuture(null);
    }

    /** For the commands that only a restore gives. */
    public CompletableFuture<Outcome> executeForRestore(Command command, String actor) {
        return ask(
                Methods.EXECUTE,
                CALL_TIMEOUT,
                new Request(UUID.randomUUID().toString(), actor, command),
                Outcome.class);
    }

    @Override
    public Map<String, Build> builds() {
        return copy.get().config().builds();
    }

    @Override
    public List<JobVersion> versions() {
        return copy.get().config().versions();
    }

    @Override
    public Map<String, Build> keptBuilds() {
        return copy.get().config().keptBuilds();
    }

    @Override
    public CompletableFuture<Outcome> keepBuild(String version, String build) {
        Request request = new Request(UUID.randomUUID().toString(), "(cluster)", new Command.KeepBuild(version, build));
        return ask(Methods.EXECUTE, CALL_TIMEOUT, request, Outcome.class);
    }

    /** While control's leader may be of release 0.5, only this node's log can have it. */
    public CompletableFuture<Outcome> note(String actor, Command.Note note) {
        Request request = new Request(UUID.randomUUID().toString(), actor, note);
        if (timeline().routing().clusterVersion() < ClusterVersion.SECOND) {
            LOG.info("For the trail: {}", Json.MAPPER.valueToTree(request).toString());
            return CompletableFuture.completedFuture(Outcome.done("logged", Map.of()));
        }
        return ask(Methods.EXECUTE, CALL_TIMEOUT, request, Outcome.class);
    }

    @Override
    public Map<String, WorkerReport.Stuck> lateUses() {
        return copy.get().config().lateUses();
    }

    @Override
    public @Nullable ClockTrouble clockTrouble() {
        return clock.trouble();
    }

    @Override
    public OptionalLong latestRealTimeMs() {
        return clock.latestRealTimeMs();
    }

    @Override
    public @Nullable String whyRefused() {
        return poller.objection();
    }

    @Override
    public boolean isInTouch() {
        ClockTrouble trouble = clock.trouble();
        // While log time stands still, control's answers bring no ticks.
        return poller.quietMs() < NodeReports.DOWN_AFTER_MS || (trouble != null && trouble.stopped());
    }

    @Override
    public Retention retention() {
        return copy.get().config().retention();
    }

    @Override
    public long archivedThroughS(int log) {
        return steward.archived.neededAfterS(log, retention());
    }

    /** Fails unless this node leads control. */
    public CompletableFuture<Reading> reading() {
        ControlReplica local = replica;
        if (local == null) {
            throw ControlLeaderHost.notLeader();
        }
        return local.reading();
    }

    /** By hash. */
    public Map<String, Grant> tokens() {
        return copy.get().config().tokens();
    }

    /** What this node's heartbeats say of the archive. */
    public ArchiveProgress archiveProgress() {
        return steward.archived;
    }

    @Override
    public List<Member> members() {
        return copy.get().roster().members();
    }

    @Override
    public Map<GroupId, List<String>> placement() {
        return Collections.unmodifiableMap(copy.get().roster().placement());
    }

    @Override
    public boolean hasFounded(int logs) {
        return copy.get().roster().hasFounded(logs);
    }

    @Override
    public boolean disksAreAmple() {
        return poller.disksAreAmple();
    }

    @Override
    public boolean isSaidToStall() {
        return poller.stalls();
    }

    @Override
    public boolean isOnFullNode(GroupId group) {
        Set<String> full = poller.fullNodes();
        return !full.isEmpty() && copy.get().roster().nodesOf(group).stream().anyMatch(full::contains);
    }

    @Override
    public @Nullable Grant authenticate(String token) {
        return copy.get().config().tokens().get(Tokens.hash(token));
    }

    @Override
    public boolean hasToken(String name) {
        return copy.get().config().tokens().values().stream()
                .anyMatch(grant -> grant.name().equals(name));
    }

    @Override
    public CompletableFuture<Path> jar(String sha256) {
        return jars.get(sha256);
    }

    @Override
    public void onChange(Runnable listener) {
        copy.onChange(TaskLoop.guarded(listener));
    }

    @Override
    public CompletableFuture<Long> seenRevision() {
        return seen.date(ask(Methods.REVISION, REVISION_TIMEOUT, Map.of(), Long.class));
    }

    /** Log time, or what it was before a pause that has just ended. */
    public long seenLogTimeS() {
        return seenTime.look();
    }

    @Override
    public CompletableFuture<Outcome> execute(Command command, Grant grant, long seenRevision) {
        Outcome invalid = CommandCheck.invalid(command, config.charter().settings());
        if (invalid != null) {
            return CompletableFuture.completedFuture(invalid);
        }
        Request request = new Request(UUID.randomUUID().toString(), grant.name(), readable(command), seenRevision);
        if (command instanceof Command.DeclareCurrent declare) {
            return declareCurrent(declare, request);
        }
        if (command instanceof Command.GiveUpInbox giveUp) {
            return LostInboxes.giveUp(
                    giveUp.inbox(),
                    ledger,
                    config.charter().settings(),
                    step -> order(step, new Request(UUID.randomUUID().toString(), grant.name(), step)));
        }
        return ArchiveClaim.objection(command, config.charter(), fedTimeline())
                .thenCompose(objection -> objection.isEmpty()
                        ? order(command, request)
                        : CompletableFuture.completedFuture(Outcome.refused(objection.get())));
    }

    private Command readable(Command command) {
        return timeline().routing().clusterVersion() < ClusterVersion.SECOND ? command.endingLevels(false) : command;
    }

    private CompletableFuture<Outcome> order(Command command, Request request) {

        boolean build = command instanceof Command.Deploy
                || command instanceof Command.Patch
                || (command instanceof Command.Rollback rollback && rollback.recompute());
        return ask(Methods.EXECUTE, build ? BUILD_TIMEOUT : CALL_TIMEOUT, request, Outcome.class)
                .exceptionallyCompose(failure -> Failures.of(failure).kind() == RpcException.Kind.UNREACHABLE
                        ? CompletableFuture.completedFuture(
                                Outcome.refused("control has no leader, so nothing was changed; status shows why"))
                        : CompletableFuture.failedFuture(failure));
    }

    @Override
    public CompletableFuture<Status> status() {
        Duration timeout = poller.quietMs() > STATUS_TIMEOUT.toMillis() ? LEADERLESS_STATUS_TIMEOUT : STATUS_TIMEOUT;
        return ask(Methods.STATUS, timeout, Map.of(), Status.class)
                .exceptionallyCompose(unanswered -> LocalStatus.gather(config, copy.get(), steward.heartbeat(), rpc));
    }

    @Override
    public CompletableFuture<Outcome> preview(Command.RampStart plan) {
        Outcome invalid = CommandCheck.invalid(plan, config.charter().settings());
        return invalid != null
                ? CompletableFuture.completedFuture(invalid)
                : ask(Methods.PREVIEW, CALL_TIMEOUT, readable(plan), Outcome.class);
    }

    @Override
    public CompletableFuture<List<TrailEntry>> trail(long beforeRevision, int limit) {
        return ask(Methods.TRAIL, CALL_TIMEOUT, new Methods.TrailQuery(beforeRevision, limit), TrailEntry[].class)
                .thenApply(List::of);
    }

    @Override
    public CompletableFuture<Outcome> putJar(Bytes jar) {
        return jars.put(jar);
    }

    /** Before a stop. It waits only a moment, since the others may be stopping too, and leaves what it could not hand over. */
    public void handOverLeaders() {
        if (knownVersion().orElse(0) >= ClusterVersion.THIRD
                && steward.replicas().values().stream()
                        .anyMatch(each -> each.status().leading())) {
            ask(Methods.SUCCESSORS, SUCCESSORS_TIMEOUT, config.self().name(), ReplicaInstruction[].class)
                    .thenCompose(errands -> steward.run(List.of(errands), "since this node stops"))
                    .orTimeout(HANDOVER_TIMEOUT_MS, TimeUnit.MILLISECONDS)
                    .exceptionally(unanswered -> null)
                    .join();
        }
    }

    @Override
    public void close() {
        poller.close();
        pauses.shutdown();
        disk.shutdown();
        try {
            // Whoever closes the node may go on to copy or delete its folder.
            disk.awaitTermination(CALL_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    /** Goes straight to the node, since control may be one of the groups that wait. The trail hears of it afterwards. */
    private CompletableFuture<Outcome> declareCurrent(Command.DeclareCurrent command, Request request) {
        Roster.Seat seat = copy.get().roster().seats().get(command.node());
        if (seat == null) {
            return CompletableFuture.completedFuture(
                    Outcome.refused("no node is named " + command.node() + "; status lists them"));
        }
        return rpc.call(moved.addressOf(seat.member()), Methods.DECLARE, CALL_TIMEOUT, Methods.pack(command))
                .thenApply(reply -> {
                    Outcome outcome = Methods.unpack(reply, Outcome.class);
                    if (!outcome.reply().path("groups").isEmpty()) {
                        ask(Methods.EXECUTE, BUILD_TIMEOUT, request, Outcome.class);
                    }
                    return outcome;
                });
    }

    private CompletableFuture<Outcome> declareHere(Command.DeclareCurrent command) {

        return new Declaration(command, steward)
                .run(ledger, config.charter().settings(), () -> timeline().timeS(), version::get);
    }

    private <T> CompletableFuture<T> ask(int method, Duration timeout, Object body, Class<T> type) {
        return caller.call(GroupId.CONTROL, method, timeout, Methods.pack(body))
                .thenApply(reply -> Methods.unpack(reply, type));
    }

    private void register(RpcRegistry peers) {
        peers.register(Methods.PEEK, charter.guard(copy::serve));
        peers.register(Methods.FOUNDER, charter.guard(founder::serve));
        peers.register(Methods.KNOCK, poller::hearKnock);
        peers.register(Methods.MOVED, moved::serve);
        peers.register(Methods.REPORT, body -> CompletableFuture.completedFuture(Methods.pack(steward.heartbeat())));
        peers.register(
                Methods.DECLARE,
                body -> CompletableFuture.completedFuture(Methods.unpack(body, Command.DeclareCurrent.class))
                        .thenComposeAsync(this::declareHere, disk)
                        .thenApply(Methods::pack));
        peers.register(Methods.POLL, charter.guard(body -> term().poll(body)));
        peers.register(Methods.COMPLAIN, body -> term().complain(body));
        peers.register(Methods.SUCCESSORS, body -> term().successors(body));
        peers.register(Methods.EXECUTE, body -> term().execute(body));
        peers.register(Methods.INBOXES, body -> term().hearOfInboxes(body));
        peers.register(Methods.REVISION, body -> term().revision());
        peers.register(Methods.STATUS, body -> term().status());
        peers.register(Methods.PREVIEW, body -> term().preview(body));
        peers.register(Methods.TRAIL, body -> term().trail(body));
        peers.register(Methods.PUT_CHUNK, body -> term().putChunk(body));
        peers.register(Methods.GET_CHUNK, body -> term().getChunk(body));
    }

    private ControlLeaderHost term() {
        ControlReplica local = replica;
        ControlLeaderHost term = local == null ? null : local.term();
        if (term == null) {
            throw ControlLeaderHost.notLeader();
        }
        return term;
    }
}
