package dev.switchyard.chaos.faults;

import dev.switchyard.chaos.clients.Clients;
import dev.switchyard.chaos.history.Entry;
import dev.switchyard.chaos.history.History;
import dev.switchyard.client.api.ApiException;
import dev.switchyard.client.api.ClusterApi;
import dev.switchyard.client.api.Endpoints;
import dev.switchyard.core.control.Command;
import dev.switchyard.core.control.Outcome;
import dev.switchyard.core.control.cluster.NodeReports;
import dev.switchyard.core.control.leader.Status;
import dev.switchyard.protocol.ClusterVersion;
import dev.switchyard.protocol.GroupId;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Inflicts one fault after another, each at a ramp step or window boundary, and mostly on a node that leads. */
public final class Nemesis {
    private static final Duration RECOVERY_LIMIT = Duration.ofMinutes(2);
    private static final Duration STALL = Duration.ofSeconds(12);
    private static final long LONG_FREEZE_MS = 70_000;
    private static final long VOTED_OUT_MS = 15_000;
    private static final long BORNE_MS = 14_000;
    private static final long MAX_AIM_MS = 10_000;
    private static final long FEW_IDENTITIES = 1;
    private static final long POLL_MS = 250;

    private interface Action {
        void run() throws IOException, InterruptedException;
    }

    private interface Lasting {
        void run(Action meanwhile) throws IOException, InterruptedException;
    }

    private final Machines machines;
    private final Wires wires;
    private final Disks disks;
    private final BadUsers badUsers;
    private final ClusterApi api;
    private final History history;
    private final Clients clients;
    private final SplittableRandom random;
    private final SplittableRandom releases;

    public Nemesis(Machines machines, Wires wires, Endpoints endpoints, History history, Clients clients, long seed) {
        this.machines = machines;
        this.wires = wires;
        api = new ClusterApi(endpoints).withPatience(Duration.ZERO).withTimeout(Duration.ofSeconds(5));
        this.history = history;
        this.clients = clients;
        random = new SplittableRandom(seed);
        releases = new SplittableRandom(seed);
        disks = new Disks(machines, random.split());
        badUsers = new BadUsers(endpoints, new SplittableRandom(seed));
    }

    /** Inflicts each kind once, in a seeded order, and goes on for the duration. It stops early if the cluster does not heal. */
    public void run(List<Fault> kinds, Duration duration, Consumer<String> notes)
            throws IOException, InterruptedException {
        long endUs = history.nowUs() + duration.toMillis() * 1000;
        List<Fault> order = new ArrayList<>(kinds);
        for (int done = 0; done < kinds.size() || history.nowUs() < endUs; done++) {
            if (done % kinds.size() == 0) {
                Collections.shuffle(order, new Random(random.nextLong()));
            }
            Fault fault = order.get(done % kinds.size());
            String victim = victim();
            long aimMs = clients.nextEdgeS() * 1000 + random.nextLong(-300, 300) - history.nowUs() / 1000;
            Thread.sleep(Math.max(0, Math.min(MAX_AIM_MS, aimMs)));
            long beginUs = history.nowUs();
            String what = fault.name().toLowerCase(Locale.ROOT) + " on " + victim;
            notes.accept(Instant.ofEpochMilli(beginUs / 1000) + " " + what);
            inflict(fault, victim);
            history.add(new Entry.Fault(history.since(beginUs), what));
            if (!await(Status::caughtUp)) {
                history.add(
                        new Entry.Surprise(history.since(beginUs), 0, "the replicas did not catch up after " + what));
                return;
            }
            if (doubtsItsDisks()) {
                history.add(new Entry.Surprise(
                        history.since(beginUs), 0, "the cluster says that it has lost entries, after " + what));
                return;
            }
        }
    }

    /** No fault here takes two disks of a group back, so nothing may be given up. */
    private boolean doubtsItsDisks() throws InterruptedException {
        AtomicBoolean doubts = new AtomicBoolean();
        await(status -> {
            doubts.set(
                    status.warnings().stream().anyMatch(warning -> warning.contains("was given an old or empty disk")));
            return true;
        });
        return doubts.get();
    }

    /** Takes one node at a time to this release, back and forward again, each by a stop or a kill, and then finalizes. */
    public void upgrade(Consumer<String> notes) throws InterruptedException {
        long beginUs = history.nowUs();
        boolean done = roll(true, notes)
                && roll(false, notes)
                && roll(true, notes)
                && await(status -> command(new Command.FinalizeUpgrade(ClusterVersion.NEWEST)));
        if (done) {
            notes.accept("The cluster is at version " + ClusterVersion.NEWEST + ".");
            hold();
        } else {
            history.add(new Entry.Surprise(history.since(beginUs), 0, "the upgrade did not get through"));
        }
    }

    private boolean roll(boolean forward, Consumer<String> notes) throws InterruptedException {
        for (String node : machines.names()) {
            long beginUs = history.nowUs();
            boolean kills = releases.nextBoolean();
            String what = (forward ? "upgrade" : "downgrade") + (kills ? " by a kill on " : " on ") + node;
            notes.accept(Instant.ofEpochMilli(beginUs / 1000) + " " + what);
            if (kills) {
                machines.kill(node);
            } else {
                machines.stop(node);
            }
            machines.install(node, forward);
            machines.start(node, Duration.ZERO);
            Thread.sleep(NodeReports.DOWN_AFTER_MS); // Until then, status may speak of the process that has ended.
            history.add(new Entry.Fault(history.since(beginUs), what));
            if (!await(Status::caughtUp)) {
                return false;
            }
        }
        return true;
    }

    private void inflict(Fault fault, String node) throws IOException, InterruptedException {
        List<String> others =
                machines.names().stream().filter(name -> !name.equals(node)).toList();
        String other = others.get(random.nextInt(others.size()));
        Action action = switch (fault) {
            case KILL ->
                () -> restart(node, () -> {
                    disks.save(node);
                    hold();
                });
            case KILL_TWO -> () -> restart(node, () -> restart(other, this::hold));
            case KILL_ALL -> machines::killAll;
            case KILL_WORKERS ->
                () -> machines.pid(node).stream()
                        .boxed()
                        .flatMap(pid -> ProcessHandle.of(pid).stream())
                        .flatMap(ProcessHandle::children)
                        .forEach(ProcessHandle::destroyForcibly);
            case FREEZE -> () -> freeze(List.of(node), this::hold);
            case LONG_FREEZE -> () -> freeze(List.of(node), () -> Thread.sleep(LONG_FREEZE_MS));
            case FREEZE_ALL -> () -> freeze(machines.names(), this::hold);
            case STUTTER -> () -> bear(node + " stuttered", meanwhile -> stutter(node, meanwhile));
            case CUT -> () -> cut(node, others, true, true, this::hold);
            case ONE_WAY_CUT ->
                () -> {
                    boolean outgoing = random.nextBoolean();
                    cut(node, others, outgoing, !outgoing, this::hold);
                };
            case PAIR_CUT -> () -> cutOneLink(node, other, true, true);
            case ONE_WAY_PAIR_CUT ->
                () -> {
                    boolean outgoing = random.nextBoolean();
                    cutOneLink(node, other, outgoing, !outgoing);
                };
            case CLIENT_CUT -> () -> cutOneLink(node, Wires.CLIENTS, true, true);
            case EMPTY_DISK -> () -> restart(node, () -> disks.wipe(node));
            case OLD_DISK ->
                () -> {
                    age(node);
                    restart(node, () -> disks.restore(node));
                };
            case OLD_DISK_ALONE -> () -> oldDiskAlone(node, other, others);
            case OLD_DISK_AFTER_MOVE -> () -> oldDiskAfterMove(node);
            case OLD_DISK_BESIDE_DEAD -> () -> oldDiskBesideDead(node, other);
            case TRADING_PLACES ->
                () -> {
                    cut(node, others, true, true, () -> Thread.sleep(VOTED_OUT_MS));
                    Thread.sleep(random.nextLong(2000));
                    cut(other, machines.names(), true, true, this::hold);
                };
            case TORN_LOGS -> () -> restart(node, () -> disks.tearLogs(node));
            case FLIPPED_LOGS -> () -> restart(node, () -> disks.flipLogs(node));
            case FLIPPED_FILES -> () -> restart(node, () -> disks.flipFiles(node));
            case FULL_DISK -> () -> fill(List.of(node));
            case FULL_DISKS ->
                () -> fill(Stream.concat(Stream.of(node, other), others.stream())
                        .distinct()
                        .limit(random.nextInt(2, 4))
                        .toList());
            case LITTLE_MEMORY -> () -> shrinkMemory(node);
            case NO_DESCRIPTORS ->
                () -> {
                    disks.setOutOfDescriptors(node, true);
                    hold();
                    disks.setOutOfDescriptors(node, false);
                };
            case CLOCK_SKEW -> () -> skew(node, other);
            case HOSTILE_JOB -> () -> clients.runHostileJob(STALL);
            case HOSTILE_TENANT -> badUsers::flood;
            case STALLED_READERS -> () -> badUsers.stall(node, badUsers.flood(), STALL);
        };
        action.run();
    }

    private void restart(String node, Action whileDown) throws IOException, InterruptedException {
        machines.kill(node);
        whileDown.run();
        machines.install(node, releases.nextBoolean());
        machines.start(node, Duration.ZERO);
    }

    private void fill(List<String> nodes) throws IOException, InterruptedException {
        long beginUs = history.nowUs();
        for (String node : nodes) {
            disks.setFull(node, true);
        }
        hold();
        for (String node : nodes) {
            disks.setFull(node, false);
            if (machines.pid(node).isEmpty()) {
                history.add(new Entry.Surprise(history.since(beginUs), 0, node + " exited when its disk was full"));
            }
        }
    }

    private void shrinkMemory(String node) throws IOException, InterruptedException {
        long beginUs = history.nowUs();
        machines.kill(node);
        machines.startWithMemoryFor(node, FEW_IDENTITIES);
        Thread.sleep(NodeReports.DOWN_AFTER_MS);
        boolean relieved = await(status -> status.clusterVersion() < ClusterVersion.THIRD
                || machines.names().size() <= 3
                || status.groups().stream()
                        .filter(group -> group.group().isPartition())
                        .flatMap(log -> log.replicas().stream())
                        .noneMatch(replica -> replica.node().equals(node)));
        if (!relieved) {
            history.add(new Entry.Surprise(history.since(beginUs), 0, node + " kept logs that it had no memory for"));
        }
        hold();
        restart(node, () -> {});
    }

    private void freeze(List<String> nodes, Action meanwhile) throws IOException, InterruptedException {
        nodes.forEach(node -> machines.signal(node, "STOP"));
        meanwhile.run();
        nodes.forEach(node -> machines.signal(node, "CONT"));
    }

    private void stutter(String node, Action meanwhile) throws IOException, InterruptedException {
        long beginUs = history.nowUs();
        try (Stutter unused = new Stutter(machines, node)) {
            meanwhile.run();
            boolean gaveWay = await(status -> status.clusterVersion() < ClusterVersion.THIRD
                    || status.nodes().stream()
                            .anyMatch(each -> each.name().equals(node) && each.slow() && each.leaders() == 0));
            if (!gaveWay) {
                history.add(new Entry.Surprise(history.since(beginUs), 0, node + " stuttered, and did not give way"));
            }
        }
    }

    private void cut(String node, List<String> peers, boolean outgoing, boolean incoming, Action meanwhile)
            throws IOException, InterruptedException {
        for (String peer : peers) {
            if (outgoing) {
                wires.cut(node, peer);
            }
            if (incoming) {
                wires.cut(peer, node);
            }
        }
        meanwhile.run();
        wires.heal();
    }

    private void cutOneLink(String node, String peer, boolean outgoing, boolean incoming)
            throws IOException, InterruptedException {
        String link = node + (incoming ? " <" : " ") + (outgoing ? "-> " : "- ") + peer;
        bear("the link " + link + " was cut", meanwhile -> cut(node, List.of(peer), outgoing, incoming, meanwhile));
    }

    /** Inflicts a fault that must not stop the cluster, while nothing else could. It then lasts a little longer, while the operator is at work again. */
    private void bear(String what, Lasting fault) throws IOException, InterruptedException {
        AtomicInteger version = new AtomicInteger();
        await(status -> version.updateAndGet(old -> status.clusterVersion()) > 0);
        boolean calm = clients.restOperator(RECOVERY_LIMIT);
        long beginUs = history.nowUs();
        fault.run(() -> {
            Thread.sleep(BORNE_MS);
            if (!calm) {
                history.add(new Entry.Surprise(history.since(beginUs), 0, "windows did not turn final before " + what));
            } else if (version.get() >= ClusterVersion.THIRD) {
                history.add(new Entry.Bearable(history.since(beginUs), what));
            }
            clients.wakeOperator();
            hold();
        });
    }

    /** Makes sure that there is a copy of the node's disk, and that the cluster has moved on since. */
    private void age(String node) throws IOException, InterruptedException {
        if (!disks.hasCopy(node)) {
            restart(node, () -> disks.save(node));
            await(Status::caughtUp);
        }
    }

    private void oldDiskAlone(String node, String lagging, List<String> others)
            throws IOException, InterruptedException {
        age(node);
        List<String> witnesses =
                others.stream().filter(name -> !name.equals(lagging)).toList();
        cut(lagging, machines.names(), true, true, () -> {
            hold();
            witnesses.forEach(name -> machines.signal(name, "STOP"));
            restart(node, () -> disks.restore(node));
        });
        hold();
        freeze(witnesses, this::hold);
    }

    private void oldDiskBesideDead(String dead, String node) throws IOException, InterruptedException {
        age(node);
        Action meanwhile = () -> {
            long beginUs = history.nowUs();
            Thread.sleep(VOTED_OUT_MS);
            restart(node, random.nextBoolean() ? () -> disks.restore(node) : () -> disks.wipe(node));
            Thread.sleep(NodeReports.DOWN_AFTER_MS);
            boolean wentOn = await(status -> status.groups().stream()
                    .flatMap(group -> group.replicas().stream())
                    .allMatch(replica -> replica.node().equals(dead) || replica.health() == Status.Health.CURRENT));
            if (!wentOn) {
                history.add(new Entry.Surprise(history.since(beginUs), 0, node + " did not go on without " + dead));
            }
        };
        if (random.nextBoolean()) {
            restart(dead, meanwhile);
        } else {
            freeze(List.of(dead), meanwhile);
        }
    }

    private void oldDiskAfterMove(String node) throws IOException, InterruptedException {
        age(node);
        await(status -> command(new Command.Drain(node)));
        boolean hasRoom = machines.names().size() > 3;
        await(status -> status.caughtUp()
                && status.nodes().stream()
                        .anyMatch(
                                each -> each.name().equals(node) && (hasRoom ? each.replicas() : each.leaders()) == 0));
        restart(node, () -> disks.restore(node));
        hold();
        await(status -> command(new Command.Undrain(node)));
    }

    private void skew(String node, String other) throws IOException, InterruptedException {
        machines.kill(node);
        machines.start(node, Duration.ofSeconds(random.nextBoolean() ? 90 : -90));
        await(Status::caughtUp);
        restart(other, this::hold);
        await(Status::caughtUp);
        restart(node, () -> {});
    }

    private boolean command(Command command) {
        return api.command(command, Outcome.class).succeeded();
    }

    private void hold() throws InterruptedException {
        Thread.sleep(random.nextLong(2000, 6000));
    }

    /** The leader of control, the leader of the ledger, or any node. */
    private String victim() throws InterruptedException {
        int aim = random.nextInt(3);
        AtomicReference<String> victim = new AtomicReference<>(
                machines.names().get(random.nextInt(machines.names().size())));
        await(status -> {
            status.groups().stream()
                    .filter(group -> aim < 2 && group.group().equals(aim == 0 ? GroupId.CONTROL : GroupId.LEDGER))
                    .map(Status.Group::leader)
                    .filter(Objects::nonNull)
                    .forEach(victim::set);
            return true;
        });
        return Objects.requireNonNull(victim.get());
    }

    /** Meanwhile it starts whatever has exited, as a service manager would. */
    private boolean await(Predicate<Status> condition) throws InterruptedException {
        long deadlineS = history.nowS() + RECOVERY_LIMIT.toSeconds();
        while (history.nowS() < deadlineS) {
            machines.names().forEach(node -> machines.start(node, Duration.ZERO));
            try {
                if (condition.test(api.get("/v1/status", Status.class))) {
                    return true;
                }
            } catch (ApiException e) {
                // No node answers yet.
            }
            Thread.sleep(POLL_MS);
        }
        return false;
    }
}
