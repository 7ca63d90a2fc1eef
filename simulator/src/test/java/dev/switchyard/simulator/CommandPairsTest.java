package dev.switchyard.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.protocol.GroupId;
import dev.switchyard.simulator.CommandScene.Answer;
import dev.switchyard.simulator.CommandScene.Deed;
import dev.switchyard.simulator.CommandScene.Exit;
import dev.switchyard.simulator.world.World;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Two commands overlap, and a leader dies. The outcome is that of the commands which did not exit 1, one after the other in a calm cluster. */
class CommandPairsTest {
    private static final Map<List<Deed>, Map<String, String>> ONE_BY_ONE = new ConcurrentHashMap<>();

    static Stream<Arguments> allPairs() {
        List<Deed> deeds = List.of(Deed.values());
        int count = deeds.size();
        return IntStream.range(0, count * count)
                .mapToObj(each -> Arguments.of(deeds.get(each / count), deeds.get(each % count), each));
    }

    static Stream<Arguments> somePairs() {
        List<Arguments> all = new ArrayList<>(allPairs().toList());
        Collections.shuffle(all, new Random(1));
        return all.stream().limit(6);
    }

    @Tag("long")
    @ParameterizedTest
    @EnumSource
    void everyPairActsInSomeOrder(Deed first) {
        allPairs().map(Arguments::get).filter(pair -> pair[0] == first).toList().parallelStream()
                .forEach(pair -> aPairActsInSomeOrder(first, (Deed) pair[1], (int) pair[2]));
    }

    @ParameterizedTest
    @MethodSource("somePairs")
    void aPairActsInSomeOrder(Deed first, Deed second, long seed) {
        CommandScene scene = new CommandScene(seed);
        World world = scene.bills.world;
        int gapMs = world.between(0, world.oneOf(List.of(50, 500, 2500)));
        GroupId victim = world.oneOf(List.of(GroupId.CONTROL, GroupId.LEDGER));
        CompletableFuture<Answer> one = scene.begin(first);
        world.after(world.between(0, gapMs + (world.chance(0.5) ? 0 : 1200)), () -> scene.killLeaderOf(victim));
        world.runFor(gapMs);
        CompletableFuture<Answer> other = scene.begin(second);
        scene.bills.await(() -> one.isDone() && other.isDone());

        List<List<Deed>> orders = new ArrayList<>();
        for (List<Deed> some : effects(first, one.join())) {
            for (List<Deed> others : effects(second, other.join())) {
                orders.add(joined(some, others));
                orders.add(joined(others, some));
            }
        }
        if (one.join().exit() == Exit.UNKNOWN || other.join().exit() == Exit.UNKNOWN) {
            // Invoices wait for a restatement that failed half way, until an operator ends it.
            scene.bills.run(4);
            carryOut(scene, Deed.ABANDON);
        }
        Map<String, String> outcome = scene.outcome();
        if (one.join().exit() == Exit.UNKNOWN || other.join().exit() == Exit.UNKNOWN) {
            outcome.remove("kept");
        }

        if (orders.stream().noneMatch(order -> differences(outcome, order).isEmpty())) {
            throw new AssertionError("%s (%s) and %s (%s), seed %d, fit no order: %s"
                    .formatted(
                            first,
                            one.join(),
                            second,
                            other.join(),
                            seed,
                            orders.stream()
                                    .distinct()
                                    .map(order -> order + " " + differences(outcome, order))
                                    .toList()));
        }
    }

    /** In only some runs does the patch's build load before the recompute has ended. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void aPlainPatchDoesNotTakeOverTheRecomputeOfARollback(long seed) {
        CommandScene scene = new CommandScene(seed);
        CompletableFuture<Answer> rollback = scene.begin(Deed.ROLLBACK_RECOMPUTE);
        scene.bills.await(() -> scene.bills.control().config().ramp().step().percent() == 0);

        carryOut(scene, Deed.PATCH_CANDIDATE);

        assertThat(rollback).isDone();
        assertThat(scene.outcome())
                .as("1,100 at the base's price, and 11 since the patch")
                .containsEntry("acme in window 1", "1109.35");
    }

    private static List<List<Deed>> effects(Deed deed, Answer answer) {
        return switch (answer.exit()) {
            case DONE ->
                answer.message().endsWith("abandoned since")
                        ? List.of(List.of(deed), deed.withoutItsRecompute())
                        : List.of(List.of(deed));
            case REFUSED -> List.of(List.of());
            case UNKNOWN -> List.of(List.of(deed), List.of());
        };
    }

    private static List<Deed> joined(List<Deed> some, List<Deed> others) {
        return Stream.concat(some.stream(), others.stream()).toList();
    }

    private static List<String> differences(Map<String, String> outcome, List<Deed> order) {
        Map<String, String> right = ONE_BY_ONE.computeIfAbsent(order, CommandPairsTest::oneByOne);
        return outcome.keySet().stream()
                .filter(key -> !outcome.get(key).equals(right.get(key)))
                .map(key -> key + " is " + outcome.get(key) + ", not " + right.get(key))
                .toList();
    }

    private static Map<String, String> oneByOne(List<Deed> order) {
        CommandScene scene = new CommandScene(1);
        order.forEach(deed -> carryOut(scene, deed));
        return scene.outcome();
    }

    private static void carryOut(CommandScene scene, Deed deed) {
        scene.bills.await(scene.begin(deed)::isDone);
        scene.bills.run(1);
    }

    /** Or the other tests would compare nothing. */
    @ParameterizedTest
    @CsvSource({
        "RETIRE_CANDIDATE, acme in window 1, 999.9",
        "RECOMPUTE_CANDIDATE, acme in window 1, 888.8",
        "RESTATE_TENANT, acme in window 0, 4404",
        "DRY_RUN, tiny in window 2, status 410",
        "CONFIRM_LEVELS, tiny in window 2, 90"
    })
    void aCommandAloneShowsInTheOutcome(Deed deed, String key, String value) {
        assertThat(oneByOne(List.of(deed))).containsEntry(key, value);
    }
}
