package dev.switchyard.server.control;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchyard.core.control.Change;
import dev.switchyard.core.control.Command;
import dev.switchyard.core.control.ControlEntry;
import dev.switchyard.core.control.ControlState;
import dev.switchyard.core.control.Grant;
import dev.switchyard.core.control.Outcome;
import dev.switchyard.core.control.Request;
import dev.switchyard.core.control.cluster.Charter;
import dev.switchyard.core.control.cluster.Heartbeat;
import dev.switchyard.core.control.cluster.Member;
import dev.switchyard.core.control.cluster.Retention;
import dev.switchyard.core.control.cluster.Roster;
import dev.switchyard.core.control.cluster.Tokens;
import dev.switchyard.core.control.leader.Status;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.protocol.Json;
import dev.switchyard.protocol.ReplicaStatus;
import dev.switchyard.protocol.Settings;
import dev.switchyard.raft.Replica;
import dev.switchyard.raft.ReplicaHost;
import dev.switchyard.raft.gate.FoundingRule.Standing;
import dev.switchyard.raft.gate.FoundingRule.Word;
import dev.switchyard.server.NodeConfig;
import dev.switchyard.transport.GroupCaller;
import dev.switchyard.transport.Rpc;
import dev.switchyard.transport.RpcException;
import dev.switchyard.transport.RpcException.Kind;
import dev.switchyard.transport.RpcHandler;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** How a node starts, while control has no leader. */
class ControlPlaneTest {
    private static final Settings SETTINGS = Settings.of(List.of(2L), 10, 5, 1, 1);
    private static final List<Member> FOUNDERS = IntStream.range(0, 3)
            .mapToObj(i -> new Member("n" + i, "host" + i, 7400, null))
            .toList();
    private static final List<GroupId> GROUPS = List.of(GroupId.CONTROL, GroupId.LEDGER, GroupId.partition(0));

    @TempDir
    Path data;

    private final List<GroupId> founded = new ArrayList<>();
    private final BlockingQueue<GroupId> rejoined = new LinkedBlockingQueue<>();
    private final Map<Integer, RpcHandler> handlers = new HashMap<>();
    private volatile View peersKnow;
    private volatile List<String> peersCall = List.of();
    private volatile Duration commandTimeout;
    private final Map<String, Word> foundersSay = new ConcurrentHashMap<>();
    private final Semaphore founderQuestions = new Semaphore(0);
    private boolean crashWhileFounding;
    private CompletableFuture<Void> known;
    private final Map<Integer, Bytes> sent = new ConcurrentHashMap<>();
    private final BlockingQueue<Located> located = new LinkedBlockingQueue<>();
    private final BlockingQueue<String> polled = new LinkedBlockingQueue<>();
    private Set<GroupId> askedFor = Set.of();
    private Map<GroupId, Replica> held = Map.of();

    private record Located(GroupId group, List<String> nodes) {}

    private static Word newDisk(long number) {
        return new Word(Standing.NEW, number, Set.of());
    }

    private Word ownWord() {
        return Methods.unpack(handlers.get(Methods.FOUNDER).handle(Bytes.EMPTY).join(), Founder.Answer.class)
                .word();
    }

    /** Returns once it has asked the others several times, and must not have decided by then. */
    private FutureTask<ControlPlane> startUndecided() throws InterruptedException {
        FutureTask<ControlPlane> starting = new FutureTask<>(() -> start("a", true));
        new Thread(starting).start();
        assertThat(founderQuestions.tryAcquire(8, 20, TimeUnit.SECONDS)).isTrue();
        assertThat(starting).isNotDone();
        return starting;
    }

    @Test
    void nothingIsFoundedUntilEveryFounderIsReadyTo() throws Exception {
        orderFounding();
        foundersSay.put("n1", newDisk(1));
        FutureTask<ControlPlane> starting = startUndecided();
        foundersSay.put("n2", new Word(Standing.WAITING_TO_JOIN, 0, Set.of()));
        founderQuestions.drainPermits();
        founderQuestions.acquire(8);
        assertThat(founded).isEmpty();

        long disk = ownWord().disk();
        foundersSay.put("n2", newDisk(2));
        starting.get().close();
        assertThat(founded).isEqualTo(GROUPS);

        start("a", true).close();
        assertThat(ownWord().standing()).isEqualTo(Standing.MEMBER);
        assertThat(ownWord().foundedOn()).containsExactlyInAnyOrder(disk, 1L, 2L);
    }

    @Test
    void foundersThatAreAllEmptyWaitForAnOrderAndUseItUp() throws Exception {
        foundersSay.putAll(Map.of("n1", newDisk(1), "n2", newDisk(2)));
        FutureTask<ControlPlane> starting = startUndecided();
        // So many rounds outlast the second for which it listens for a knock.
        assertThat(founderQuestions.tryAcquire(40, 20, TimeUnit.SECONDS)).isTrue();
        assertThat(founded).isEmpty();

        orderFounding();
        starting.get().close();
        assertThat(founded).isEqualTo(GROUPS);
        assertThat(NodeConfig.foundingOrderIn(data)).doesNotExist();
    }

    private void orderFounding() throws IOException {
        Files.createFile(NodeConfig.foundingOrderIn(data));
    }

    @Test
    void aFounderFollowsOneThatHasFoundedWithItsDisk() throws Exception {
        FutureTask<ControlPlane> starting = startUndecided();
        foundersSay.put("n1", new Word(Standing.MEMBER, 0, Set.of(ownWord().disk(), 1L, 2L)));
        starting.get().close();
        assertThat(founded).isEqualTo(GROUPS);
    }

    @Test
    void aFounderJoinsOneThatHasFoundedWithAnotherDisk() throws Exception {
        orderFounding();
        foundersSay.put("n1", new Word(Standing.MEMBER, 0, Set.of(0L, 1L, 2L)));
        foundersSay.put("n2", newDisk(3));
        start("a", true).close();
        assertThat(founded).isEmpty();
    }

    @Test
    void aFoundingThatCrashedIsFinishedAtTheNextStart() throws Exception {
        orderFounding();
        foundersSay.putAll(Map.of("n1", newDisk(1), "n2", newDisk(2)));
        crashWhileFounding = true;
        assertThatThrownBy(() -> start("a", true).close()).hasMessage("crash");
        crashWhileFounding = false;
        start("a", false).close();
        assertThat(founded).isEqualTo(GROUPS);
    }

    /** Otherwise a founder that lost its disk just then would never hear of its replicas, for which the others wait. */
    @Test
    void aFoundingIsNotOverUntilTheFounderCanTellOthersOfTheClusterAfterARestart() throws Exception {
        orderFounding();
        foundersSay.putAll(Map.of("n1", newDisk(1), "n2", newDisk(2)));
        Path obstacle = Files.createDirectories(data.resolve("control/view/obstacle"));
        assertThatThrownBy(() -> start("a", true).close()).isInstanceOf(IOException.class);
        Files.delete(obstacle);
        Files.delete(data.resolve("control/view"));

        ControlPlane restarted = start("a", true);
        try (restarted) {
            assertThat(handlers.get(Methods.PEEK).handle(Methods.pack(View.Position.NOTHING)))
                    .isCompleted();
        }
    }

    @Test
    void anEmptyFolderFoundsNothingUnlessToldTo() throws Exception {
        start("a", false).close();
        assertThat(founded).isEmpty();
    }

    @Test
    void aWipedFounderLearnsItsGroupsAndTokensFromAPeerEvenIfToldToFound() throws Exception {
        orderFounding();
        ControlState state = ControlState.founding(charter("a"));
        state.apply(new Change.Joined(FOUNDERS, 0));
        state.replay(new ControlEntry.Tick(1_800_000_000));
        Command create = new Command.CreateToken("reader", Tokens.hash("second"), Grant.Role.READ, null);
        state.apply(
                new Change.Order(new Request("r", "ana", create), 0, null, null, null, false, List.of(), List.of()));
        peersKnow = new View(state.config(), state.roster(), state.timeline());
        try (ControlPlane plane = start("a", true)) {
            assertThat(List.of(rejoined.take(), rejoined.take(), rejoined.take()))
                    .isEqualTo(GROUPS);
            assertThat(founded).isEmpty();
            assertThat(plane.authenticate("second").name()).isEqualTo("reader");
            assertThat(plane.timeline()).isEqualTo(state.timeline());
        }
    }

    @Test
    void anEmptyNodeAsksForAGroupThatIsOnItsWayToIt() throws Exception {
        peersKnowControlElsewhere(Map.of(GroupId.CONTROL, List.of("n0", "n1", "n2")));
        assertThat(firstOf(rejoined)).isEqualTo(GroupId.CONTROL);
    }

    @Test
    void anEmptyNodeAsksForAGroupThatIsPlacedElsewhereOnlyIfItsMembersAskForIt() throws Exception {
        peersKnowControlElsewhere(Map.of());
        assertThat(firstOf(rejoined)).isNotEqualTo(GroupId.CONTROL);
        askedFor = Set.of(GroupId.CONTROL);
        assertThat(firstOf(rejoined)).isEqualTo(GroupId.CONTROL);
    }

    @Test
    void aReplicaThatWaitsForNobodyIsToldWhereItsGroupIs() throws Exception {
        peersKnowControlElsewhere(Map.of());
        hold(new ReplicaStatus(GroupId.CONTROL, false, null, 0, -1, List.of(), List.of(), false, false));
        assertThat(firstOf(located)).isEqualTo(new Located(GroupId.CONTROL, List.of("n1", "n2", "n3")));
    }

    @Test
    void controlsLeaderGetsAHeartbeatThoughTheMoveToItsNodeWasGivenUp() throws Exception {
        peersKnowControlElsewhere(Map.of());
        hold(new ReplicaStatus(GroupId.CONTROL, true, "n0", 3, 9, List.of("n0", "n1", "n2"), List.of(), true, false));
        ControlPlane plane = start("a", true);
        try (plane) {
            known.get(20, TimeUnit.SECONDS);
            polled.clear();
            List<String> searched = new ArrayList<>();
            while (searched.size() < 12) {
                searched.add(polled.poll(20, TimeUnit.SECONDS));
            }
            // The first search may have begun with the charter's places.
            assertThat(searched.subList(6, 12)).contains(FOUNDERS.get(0).peerAddress());
        }
    }

    private void hold(ReplicaStatus status) {
        held = Map.of(status.group(), (Replica) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {Replica.class}, (proxy, method, arguments) -> status));
    }

    private void peersKnowControlElsewhere(Map<GroupId, List<String>> moves) {
        ControlState state = ControlState.founding(charter("a"));
        state.apply(new Change.Joined(FOUNDERS, 0));
        Roster roster = state.roster().withMoves(moves, Map.of(GroupId.CONTROL, List.of("n1", "n2", "n3")));
        peersKnow = new View(state.config(), roster, state.timeline());
    }

    /** What a node that starts first tells its host. */
    private <T> T firstOf(BlockingQueue<T> calls) throws Exception {
        calls.clear();
        ControlPlane plane = start("a", true);
        try (plane) {
            return calls.poll(20, TimeUnit.SECONDS);
        }
    }

    @Test
    void aFolderOfAnotherClusterIsRefused() throws Exception {
        start("a", false).close();
        assertThatThrownBy(() -> start("b", true)).hasMessageContaining("belongs to n0 of cluster a");
    }

    @ParameterizedTest
    @CsvSource({"fingerprint_key_low, fingerprint_key", "lateness_s, settings"})
    void aNodeThatHasRunDoesNotStartWithAChangedCharter(String field, String part) throws Exception {
        peersKnowControlElsewhere(Map.of());
        ControlPlane first = start("a", false);
        try (first) {
            known.get();
        }

        assertThatThrownBy(() -> start(edited(field + "\":", field + "\":1"), false))
                .hasMessageContaining(part + " changed");
        start("a", false).close();
    }

    @Test
    void anEmptyNodeWithAnotherCharterIsToldNothingAndCallsNoReplica() throws Exception {
        try (ControlPlane stranger = start(edited("key_low\":", "key_low\":1"), false)) {
            while (!sent.keySet().containsAll(Set.of(Methods.PEEK, Methods.POLL))) {
                Thread.sleep(10);
            }
            assertThat(stranger.peerAddress("n1")).isNull();
        }
        Map<Integer, Bytes> calls = Map.of(
                Methods.PEEK,
                sent.get(Methods.PEEK),
                Methods.POLL,
                sent.get(Methods.POLL),
                Methods.FOUNDER,
                sent.get(Methods.PEEK));

        ControlPlane member = start("a", false);
        try (member) {
            calls.forEach((method, body) -> assertThatThrownBy(
                            () -> handlers.get(method).handle(body))
                    .hasMessageContaining("differ in fingerprint_key"));
        }
    }

    @Test
    void noFlippedBitInTheOwnerFileStopsANode() throws Exception {
        start("a", false).close();
        Path file = data.resolve("control/owner.json");
        byte[] intact = Files.readAllBytes(file);
        for (int at = 0; at < intact.length; at++) {
            byte[] damaged = intact.clone();
            damaged[at] ^= (byte) (1 << (at % 8));
            Files.write(file, damaged);
            start("a", false).close();
        }
        assertThatThrownBy(() -> start("b", true)).hasMessageContaining("belongs to n0 of cluster a");
    }

    @Test
    void withNoLeaderACommandIsRefusedAndStatusSaysSo() throws Exception {
        try (ControlPlane plane = start("a", false)) {
            Outcome outcome = plane.execute(new Command.Rollback(), new Grant("ana", Grant.Role.OPERATE, null), 0)
                    .get();
            assertThat(outcome.kind()).isEqualTo(Outcome.Kind.REFUSED);
            Status status = plane.status().get();
            assertThat(status.degraded()).contains("no leader");
            assertThat(status.caughtUp()).isFalse();
            assertThat(status.nodes()).extracting(Status.Node::up).containsExactly(true, false, false);
        }
    }

    @Test
    void withNoLeaderANodeIsCalledWhereItSaysItHasMoved() throws Exception {
        peersKnowControlElsewhere(Map.of());
        try (ControlPlane plane = start("a", false)) {
            known.get();
            Member moved = new Member("n1", "elsewhere", 7400, null);
            handlers.get(Methods.MOVED).handle(Methods.pack(moved)).get();

            assertThat(plane.peerAddress("n1")).isEqualTo(moved.peerAddress());
        }
    }

    @Test
    void anEmptyDiskAtANewAddressRebuildsItsReplicasOnlyOnceAPeerCallsItThere() throws Exception {
        ControlState state = ControlState.founding(charter("a"));
        state.apply(new Change.Joined(List.of(new Member("n0", "before", 7400, null)), 0));
        peersKnow = new View(state.config(), state.roster(), state.timeline());

        try (ControlPlane plane = start("a", false)) {
            assertThat(rejoined.poll(1_500, TimeUnit.MILLISECONDS)).isNull();
            peersCall = List.of(plane.peerAddress("n0"));
            assertThat(rejoined.poll(20, TimeUnit.SECONDS)).isEqualTo(GroupId.CONTROL);
        }
    }

    @Test
    void aRecomputeIsGivenLongerThanControlHoldsItsAnswer() throws Exception {
        try (ControlPlane plane = start("a", false)) {
            plane.execute(new Command.Rollback(true), new Grant("ana", Grant.Role.OPERATE, null), 0)
                    .get();
            assertThat(commandTimeout).isGreaterThan(Duration.ofSeconds(30));
        }
    }

    static Charter charter(String cluster) {
        return new Charter(
                Charter.FORMAT,
                cluster,
                "s",
                1,
                2,
                Tokens.hash("first"),
                SETTINGS,
                Retention.defaults(SETTINGS),
                false,
                FOUNDERS);
    }

    private static Charter edited(String from, String to) {
        String text = new String(Json.encode(charter("a")).copy(), UTF_8);
        assertThat(text).contains(from);
        return Json.decode(Bytes.of(text.replace(from, to).getBytes(UTF_8)), Charter.class);
    }

    private ControlPlane start(String cluster, boolean found) throws IOException {
        return start(charter(cluster), found);
    }

    private ControlPlane start(Charter charter, boolean found) throws IOException {
        NodeConfig config =
                new NodeConfig(charter, FOUNDERS.get(0), "host0", List.of(), data, found, null, Duration.ZERO);
        GroupCaller nobody = (group, method, timeout, body) -> {
            if (method == Methods.EXECUTE) {
                commandTimeout = timeout;
            }
            return unreachable();
        };
        ControlPlane plane = new ControlPlane(
                config,
                new Peers(),
                handlers::put,
                nobody,
                null,
                () -> 0,
                List::of,
                () -> new Vitals(
                        Heartbeat.Disk.ENDLESS,
                        Heartbeat.Memory.SPARE,
                        Heartbeat.Remembered.ALL,
                        new Heartbeat.Strain(0, false, false),
                        false,
                        List.of(),
                        List.of(),
                        Map.of(),
                        null));
        known = plane.start(new Host());
        return plane;
    }

    private static CompletableFuture<Bytes> unreachable() {
        return CompletableFuture.failedFuture(new RpcException(Kind.UNREACHABLE, "down"));
    }

    private final class Peers implements Rpc {
        @Override
        public CompletableFuture<Bytes> call(String address, int method, Duration timeout, Bytes... body) {
            sent.put(method, body[0]);
            if (method == Methods.FOUNDER) {
                founderQuestions.release();
                String node = "n" + address.charAt("host".length());
                Word word = foundersSay.get(node);
                return word == null
                        ? unreachable()
                        : CompletableFuture.completedFuture(Methods.pack(new Founder.Answer(node, word)));
            }
            if (method == Methods.POLL) {
                polled.add(address);
            }
            if (method == Methods.MOVED) {
                return CompletableFuture.completedFuture(Methods.pack(peersCall));
            }
            return method == Methods.PEEK && peersKnow != null
                    ? CompletableFuture.completedFuture(new View.Writer()
                            .update(peersKnow, Methods.unpack(body[0], View.Position.class))
                            .bytes())
                    : unreachable();
        }

        @Override
        public void close() {}
    }

    private final class Host implements ReplicaHost {
        @Override
        public void discard(GroupId group) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void found(GroupId group, List<String> nodes, Seed seed) {
            throw new UnsupportedOperationException("no log splits here");
        }

        @Override
        public void found(GroupId group, List<String> nodes) {
            if (crashWhileFounding) {
                throw new IllegalStateException("crash");
            }
            founded.add(group);
        }

        @Override
        public void rejoin(GroupId group, List<String> nodes) {
            rejoined.add(group);
        }

        @Override
        public void locate(GroupId group, List<String> nodes) {
            located.add(new Located(group, nodes));
        }

        @Override
        public boolean lacksEntries(GroupId group) {
            return true;
        }

        @Override
        public boolean mayLackEntries(GroupId group) {
            return true;
        }

        @Override
        public Set<GroupId> takeAskedFor() {
            return askedFor;
        }

        @Override
        public Map<GroupId, Replica> replicas() {
            return held;
        }

        @Override
        public void close() {}
    }
}
