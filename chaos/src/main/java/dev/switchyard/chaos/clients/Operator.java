package dev.switchyard.chaos.clients;

import com.fasterxml.jackson.databind.JsonNode;
import dev.switchyard.chaos.history.Entry;
import dev.switchyard.chaos.history.Entry.Result;
import dev.switchyard.chaos.history.Gauge;
import dev.switchyard.chaos.history.History;
import dev.switchyard.client.api.ApiException;
import dev.switchyard.client.api.ClusterApi;
import dev.switchyard.core.control.Command;
import dev.switchyard.core.control.Outcome;
import dev.switchyard.core.control.leader.Status;
import dev.switchyard.job.testing.JobPacker;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;

/**
 * A restless operator: deploys, steps, runs plans, rolls back, breaks a version's job and patches it, and retires. The
 * version {@code vN} multiplies values by N, so a total that the wrong version computed shows. Now and then it
 * ramps, with the guard, a {@code subtle} version that bills as the base does but for rare events or late ones, or a
 * {@code twin} that is right, and whose plan it lets reach its end.
 */
final class Operator {
    private static final Duration TIMEOUT = Duration.ofSeconds(8);
    static final Duration STATUS_TIMEOUT = Duration.ofSeconds(1);
    private static final long SLOW_AFTER_MS = 30_000;
    private static final int MAX_VERSIONS = 3;
    private static final Set<Status.Phase> UNDER_WAY =
            Set.of(Status.Phase.MANUAL, Status.Phase.SHADOW, Status.Phase.RAMPING);
    private static final List<Double> STEPS = List.of(5.0, 25.0, 50.0, 100.0);

    private static final String SUBTLE = "subtle-";
    private static final String TWIN = "twin-";
    private static final String METERS = "meters";

    private final List<ClusterApi> nodes;
    private final History history;
    private final SplittableRandom random;
    private final boolean breakJobs;
    private final Set<String> broken = new TreeSet<>();
    private int node;
    private volatile boolean definedMeters;
    private int subtleTried;
    /** A run of the default length then has a slow candidate. It takes most of a minute, which a short run cannot spare. */
    private final long slowDueAtMs = System.currentTimeMillis() + 70_000;

    private int twinsTried;
    private volatile long nextEpochS;
    private volatile long slowUntilS;

    Operator(List<ClusterApi> nodes, History history, SplittableRandom random, boolean breakJobs) {
        this.nodes = nodes;
        this.history = history;
        this.random = random;
        this.breakJobs = breakJobs;
    }

    /** From then on, no version that it has deployed so far is slow on purpose. */
    long slowUntilS() {
        return slowUntilS;
    }

    /** When the newest epoch that it asked for takes effect. */
    long nextEpochS() {
        return nextEpochS;
    }

    /** Whether every version now has the definitions of {@link Gauge}. Those that it deploys have them from the start. */
    boolean definedMeters() {
        return definedMeters;
    }

    synchronized void act() {
        try {
            node = random.nextInt(nodes.size());
            Status status = api().withTimeout(STATUS_TIMEOUT).get("/v1/status", Status.class);
            if (!definedMeters && !defineMeters(status)) {
                return;
            }
            noteBrokenCopies(status);
            if (!broken.isEmpty() && (random.nextInt(4) > 0 || !mendJobs())) {
                return;
            }
            if (tendSubtle(status) || awaitsTwin(status)) {
                return;
            }
            List<Status.Version> live = status.versions().stream()
                    .filter(version -> !version.name().startsWith(SUBTLE))
                    .filter(version -> version.state() != Status.VersionState.RETIRED)
                    .toList();
            if (live.size() <= MAX_VERSIONS && rampTwin(status)) {
                return;
            }
            if (live.size() < 2 || (live.size() < MAX_VERSIONS && random.nextInt(4) == 0)) {
                deploy(status.versions().size() + 1);
            } else {
                order(choose(status, live));
            }
        } catch (ApiException e) {
            // No status or no upload from that node. The next turn asks another.
        }
    }

    private boolean defineMeters(Status status) {
        definedMeters = status.versions().stream()
                .filter(version -> version.state() != Status.VersionState.RETIRED)
                .allMatch(version -> order(patch(version.name(), METERS, Gauge.DEFINITIONS)) == Result.DONE);
        return definedMeters;
    }

    /** Takes a subtle version one step through its life, which no other command touches. Returns whether it took the turn. */
    private boolean tendSubtle(Status status) {
        Status.Ramp ramp = status.ramp();
        Optional<Status.Version> found = status.versions().stream()
                .filter(version -> version.name().startsWith(SUBTLE) && version.state() != Status.VersionState.RETIRED)
                .findAny();
        Optional<Status.Version> base = settledBase(status);
        if (found.isEmpty()) {
            boolean slowIsDue = subtleTried == 1 && System.currentTimeMillis() > slowDueAtMs;
            boolean wanted = base.isPresent() && (subtleTried == 0 || slowIsDue || random.nextInt(4) == 0);
            if (wanted) {
                rampSubtle(SUBTLE + (status.versions().size() + 1) + "-" + ++subtleTried, scaleOf(base.orElseThrow()));
            }
            return wanted;
        }
        String name = found.orElseThrow().name();
        if (ramp != null && UNDER_WAY.contains(ramp.phase()) && ramp.candidate().equals(name)) {
            if (random.nextInt(40) == 0) {
                order(new Command.Rollback(random.nextBoolean()));
            }
            return true;
        }
        return found.orElseThrow().state() == Status.VersionState.STANDBY
                && order(new Command.Retire(name)) == Result.DONE;
    }

    /** The version with all the traffic, unless a ramp is under way. */
    private static Optional<Status.Version> settledBase(Status status) {
        Status.Ramp ramp = status.ramp();
        return status.versions().stream()
                .filter(version -> version.percent() == 100 && (ramp == null || !UNDER_WAY.contains(ramp.phase())))
                .findAny();
    }

    /** Now and then starts a guarded plan for a version that bills as the base does. Returns whether it took the turn. */
    private boolean rampTwin(Status status) {
        Optional<Status.Version> base = settledBase(status);
        if (base.isEmpty() || (twinsTried > 0 && random.nextInt(4) > 0)) {
            return false;
        }
        String version = TWIN + (status.versions().size() + 1) + "-" + ++twinsTried;
        if (deploy(version, scaleOf(base.orElseThrow()), random.nextBoolean()) == Result.DONE) {
            order(Command.RampStart.of(
                    version, List.of(50.0, 100.0), status.settings().smallestS(), false));
        }
        return true;
    }

    private boolean awaitsTwin(Status status) {
        Status.Ramp ramp = status.ramp();
        return ramp != null
                && ramp.candidate().startsWith(TWIN)
                && (ramp.phase() == Status.Phase.SHADOW || ramp.phase() == Status.Phase.RAMPING)
                && !ramp.paused()
                && random.nextInt(40) > 0;
    }

    /** Its second step is never due, so that every window that it gets is guarded. */
    private void rampSubtle(String version, BigDecimal scale) {
        history.add(new Entry.Scale(version, scale, true));
        String wrongOn = random.nextBoolean() ? Events.LATE : Entry.Identity.MARKED;
        // Every third is right, but turns slow once it has passed its shadow.
        boolean turnsSlow = subtleTried % 3 == 2;
        long slowFromMs = System.currentTimeMillis() + SLOW_AFTER_MS;
        if (turnsSlow) {
            slowUntilS = (slowFromMs + FaultyJob.SLOW_FOR_MS) / 1000 + 1;
        }
        Map<String, String> settings = turnsSlow
                ? Map.of("scale", scale.toPlainString(), FaultyJob.SLOW_FROM, String.valueOf(slowFromMs))
                : Map.of("scale", scale.toPlainString(), FaultyJob.TENFOLD, subtleTried == 1 ? Events.LATE : wrongOn);
        if (order(new Command.Deploy(version, uploadJar(), settings)) == Result.DONE) {
            order(Command.RampStart.of(version, List.of(50.0, 100.0), 365 * 86_400, false));
        }
    }

    /** The guard may have given a subtle version or a twin the code of a base that was broken just then. */
    private void noteBrokenCopies(Status status) {
        status.versions().stream()
                .filter(version -> version.name().startsWith(SUBTLE)
                        ? version.build().settings().containsKey(FaultyJob.FAIL)
                        : version.name().startsWith(TWIN)
                                && version.state() != Status.VersionState.RETIRED
                                && !version.build()
                                        .settings()
                                        .getOrDefault(FaultyJob.FAIL, "")
                                        .isEmpty())
                .forEach(version -> broken.add(version.name()));
    }

    /** Gives the version with the most buckets a job that computes the same, until it meets the poisoned meter. */
    synchronized void sabotage() {
        try {
            String version = api().get("/v1/status", Status.class).versions().stream()
                    .filter(each -> !each.name().startsWith(SUBTLE) && each.state() != Status.VersionState.RETIRED)
                    .max(Comparator.comparingInt(Status.Version::buckets))
                    .orElseThrow()
                    .name();
            broken.add(version);
            order(new Command.Patch(
                    version, uploadJar(), Map.of(FaultyJob.FAIL, anyWay(), FaultyJob.MARK, "yes"), null));
        } catch (ApiException e) {
            node = random.nextInt(nodes.size());
        }
    }

    private String anyWay() {
        return FaultyJob.WAYS.get(random.nextInt(FaultyJob.WAYS.size()));
    }

    /** Mends what is broken. Call it in place of {@link #act} once the run is ending. */
    synchronized void finish() {
        try {
            noteBrokenCopies(api().withTimeout(STATUS_TIMEOUT).get("/v1/status", Status.class));
        } catch (ApiException e) {
            node = random.nextInt(nodes.size());
        }
        mendJobs();
    }

    /** Patches every job that it broke, and returns whether none is left. */
    private boolean mendJobs() {
        broken.removeIf(version -> order(patch(version, FaultyJob.FAIL, "")) == Result.DONE);
        return broken.isEmpty();
    }

    private Command choose(Status status, List<Status.Version> live) {
        Status.Ramp ramp = status.ramp();
        Status.Version any = live.get(random.nextInt(live.size()));
        Status.Phase phase = ramp == null ? Status.Phase.COMPLETE : ramp.phase();
        if (ramp != null && (phase == Status.Phase.SHADOW || phase == Status.Phase.RAMPING)) {
            boolean interfere = !ramp.paused() && random.nextInt(5) == 0;
            return !interfere
                    ? new Command.Resume()
                    : random.nextBoolean() ? new Command.Pause() : new Command.Rollback();
        }
        String candidate = ramp != null && phase == Status.Phase.MANUAL
                ? ramp.candidate()
                : live.stream()
                        .min(Comparator.comparingInt(Status.Version::buckets))
                        .orElseThrow()
                        .name();
        Command.By by = random.nextBoolean() ? Command.By.BUCKETS : Command.By.TRAFFIC;
        return switch (random.nextInt(12)) {
            case 0, 1 -> new Command.Rollback();
            // Unguarded: a guard would give a candidate that has buckets the base's scale, which the checks take as
            // fixed.
            case 2 ->
                Command.RampStart.of(candidate, STEPS, 3 * status.settings().smallestS(), true);
            case 3 -> new Command.Retire(any.name());
            case 4, 5 -> rebuild(any);
            default -> Command.RampSet.of(candidate, STEPS.get(random.nextInt(STEPS.size())), by);
        };
    }

    /** A new build that computes the same, with or without a recompute, or one that fails for a few turns. */
    private Command rebuild(Status.Version version) {
        if (breakJobs && version.build().settings().containsKey(FaultyJob.MARK)) {
            broken.add(version.name());
            return patch(version.name(), FaultyJob.FAIL, anyWay());
        }
        BigDecimal scale = scaleOf(version).stripTrailingZeros();
        String respelled =
                scale.setScale(Math.max(0, scale.scale()) + random.nextInt(3)).toPlainString();
        return new Command.Patch(version.name(), null, Map.of("scale", respelled), null, random.nextBoolean());
    }

    /** Whether it is in use, and bills every event by its scale. */
    static boolean isSound(Status.Version version) {
        return !version.name().startsWith(SUBTLE)
                && version.state() != Status.VersionState.RETIRED
                && version.build().settings().getOrDefault(FaultyJob.FAIL, "").isEmpty();
    }

    static BigDecimal scaleOf(Status.Version version) {
        return new BigDecimal(
                version.build().settings().getOrDefault("scale", "1").strip());
    }

    private static Command patch(String version, String setting, String value) {
        return new Command.Patch(version, null, Map.of(setting, value), null);
    }

    synchronized void deployNext(Status status) {
        try {
            deploy(status.versions().size() + 1);
        } catch (ApiException e) {
            node = random.nextInt(nodes.size());
        }
    }

    private void deploy(int number) {
        deploy("v" + number, BigDecimal.valueOf(number), number % 3 == 0);
    }

    private Result deploy(String version, BigDecimal scale, boolean stock) {
        history.add(new Entry.Scale(version, scale));
        String factor = scale.toPlainString();
        return order(
                stock
                        ? new Command.Deploy(version, null, Map.of("scale", factor, METERS, Gauge.DEFINITIONS))
                        : new Command.Deploy(version, uploadJar(), Map.of("scale", factor, FaultyJob.MARK, "yes")));
    }

    private String uploadJar() {
        Outcome upload = api().send(
                        "POST", "/v1/jars", "application/java-archive", JobPacker.pack(FaultyJob.class), Outcome.class);
        return upload.reply().path("sha256").asText();
    }

    synchronized Result order(Command command) {
        long beginUs = history.nowUs();
        Entry.Order order;
        try {
            Outcome outcome = api().command(command, Outcome.class);
            JsonNode reply = outcome.reply();
            long fromS = Instant.parse(reply.path("effective_from").asText(Instant.EPOCH.toString()))
                    .getEpochSecond();
            nextEpochS = Math.max(nextEpochS, fromS);
            order = new Entry.Order(
                    history.since(beginUs),
                    command,
                    Result.DONE,
                    reply.path("epoch").asLong(),
                    fromS,
                    outcome.message());
        } catch (ApiException e) {
            Result result = e.outcomeUnknown() ? Result.UNKNOWN : Result.REFUSED;
            order = new Entry.Order(history.since(beginUs), command, result, 0, 0, String.valueOf(e.getMessage()));
        }
        history.add(order);
        if (order.result() != Result.DONE) {
            node = random.nextInt(nodes.size());
        }
        return order.result();
    }

    private ClusterApi api() {
        return nodes.get(node).withPatience(Duration.ZERO).withTimeout(TIMEOUT);
    }
}
