package dev.switchyard.core.partition;

import static dev.switchyard.core.RandomEvents.KEY;
import static dev.switchyard.core.RandomEvents.NOW_S;
import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.RandomEvents;
import dev.switchyard.core.RandomEvents.Sample;
import dev.switchyard.core.block.Fingerprints;
import dev.switchyard.core.block.IdentityKey;
import dev.switchyard.core.block.ScannedRun;
import dev.switchyard.core.timeline.Timeline;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Verdict;
import dev.switchyard.protocol.Verdicts;
import dev.switchyard.protocol.Verdicts.Outcome;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.EnumSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Much can change after a run is prepared, and again while the disk is searched for its identities. */
class ResumedRunTest {
    private static final Settings SETTINGS =
            Settings.of(List.of(60L), 900, 300, 2, 1).withPartitions(4);

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void preparingAndReusingRunsChangesNothingThroughCheckpointsNewLeadersAndASplit(long seed) {
        History plain = new History(seed, false).play();
        History helped = new History(seed, true).play();

        assertThat(helped.told.equals(plain.told))
                .as("the same verdicts and entries")
                .isTrue();
        assertThat(helped.accepted.size())
                .isGreaterThan(500)
                .isEqualTo(Set.copyOf(helped.accepted).size());
        assertThat(helped.outcomes)
                .contains(
                        Outcome.IN_DOUBT, Outcome.NOT_LEADER, Verdicts.split(2).outcome());
    }

    @ParameterizedTest
    @CsvSource({"true, true", "false, true", "true, false"})
    void aRunIsLookedUpUnderTheEarlierKeysOfTheMomentThatItResumes(boolean carriedBefore, boolean carriedAfter) {
        List<Sample> sent = new RandomEvents(1).next(40, 5, 100);
        SlowDisk store = new SlowDisk();
        store.add(fingerprints(new IdentityKey(3, 4), sent.subList(0, 15)), NOW_S, NOW_S);
        AtomicBoolean carried = new AtomicBoolean(carriedBefore);
        EarlierKeys keys = new EarlierKeys(() -> carried.get() ? List.of(new KeySeeds(3, 4)) : List.of());
        Admission admission = new Admission(SETTINGS, 1, 0, KEY, store, ParkingRoom.UNLIMITED, keys);
        Bytes run = RandomEvents.encode(sent);
        PreparedRun prepared = new PreparedRun(KEY);
        prepared.read(run);
        Draft draft = new Draft(0, new Fingerprints());

        assertThat(admission.judge(run, prepared, NOW_S, NOW_S * 1000, Intake.LIVE, Verdict.TOO_LATE, null, draft))
                .isNull();
        carried.set(carriedAfter);
        Verdicts verdicts = admission.judge(
                run, prepared, NOW_S, NOW_S * 1000, Intake.LIVE, Verdict.TOO_LATE, admission.search(), draft);

        List<Sample> fresh = sent.subList(carriedAfter ? 15 : 0, sent.size());
        assertThat(acceptedOf(sent, verdicts)).isEqualTo(fresh);
        assertThat(RandomEvents.listed(draft.fingerprints)).isEqualTo(RandomEvents.listed(fingerprints(KEY, fresh)));
    }

    private static Fingerprints fingerprints(IdentityKey key, List<Sample> events) {
        Fingerprints all = new Fingerprints();
        new ScannedRun(key).scan(RandomEvents.encode(events), all);
        return all;
    }

    private static List<Sample> acceptedOf(List<Sample> sent, Verdicts verdicts) {
        return IntStream.range(0, sent.size())
                .filter(i -> verdicts.get(i) == Verdict.ACCEPTED)
                .mapToObj(sent::get)
                .toList();
    }

    /** Has every run wait once. */
    private static final class SlowDisk extends AdmissionTest.Remembered {
        @Override
        public @Nullable Search find(Fingerprints identities, boolean[] found, @Nullable Search finished) {
            return finished == null ? () -> {} : super.find(identities, found, finished);
        }
    }

    /** One log under a seeded schedule, which is the same whether or not its runs are helped. */
    private static final class History {
        private static final int STEPS = 1000;

        private record Appended(Bytes entry, Runnable onDoubt) {}

        final List<String> told = new ArrayList<>();
        final List<Sample> accepted = new ArrayList<>();
        final Set<Outcome> outcomes = EnumSet.noneOf(Outcome.class);
        private final boolean helped;
        private final Random random;
        private final List<Sample> events;

        private final Deque<PreparedRun> spares = new ArrayDeque<>();
        private final List<Runnable> waiting = new ArrayList<>();
        private final Deque<Appended> unapplied = new ArrayDeque<>();
        private final PartitionState state = new PartitionState(SETTINGS, KEY, new SlowDisk(), Checkpoint.START);
        private Timeline timeline = Timeline.founding("v1", false).withTick(NOW_S);
        private PartitionLeader leader;
        private long nowMs;

        History(long seed, boolean helped) {
            this.helped = helped;
            random = new Random(seed);
            events = new RandomEvents(seed).next(5000, 50, 400);
            leader = lead();
        }

        History play() {
            for (int step = 1; step <= STEPS; step++, nowMs += 5) {
                if (step == STEPS * 4 / 5) {
                    timeline = timeline.withSplit(SETTINGS);
                } else if (step % 230 == 0) {
                    leader = lead();
                }
                switch (random.nextInt(10)) {
                    case 0, 1 -> receive();
                    case 2 -> timeline = timeline.withTick(timeline.timeS() + 1);
                    case 3 -> leader.poll(timeline, Cadence.of(Cadence.ROUND_MS), nowMs);
                    case 4, 5 -> applyOrLose();
                    default -> judgeAny();
                }
            }
            return this;
        }

        private PartitionLeader lead() {
            return state.lead(0, (entry, onDoubt) -> unapplied.add(new Appended(entry, onDoubt)), random.nextLong());
        }

        private void receive() {
            List<Sample> sent = random.ints(1 + random.nextInt(60), 0, events.size())
                    .mapToObj(events::get)
                    .toList();
            Bytes run = RandomEvents.encode(sent);
            PreparedRun prepared =
                    helped ? Objects.requireNonNullElseGet(spares.poll(), () -> new PreparedRun(KEY)) : null;
            if (prepared != null) {
                prepared.read(run);
            }
            waiting.add(() -> {
                PartitionLeader asked = leader;
                Deferred deferred = asked.submit(run, prepared, Intake.LIVE, NOW_S * 1000, nowMs, verdicts -> {
                    note(sent, verdicts);
                    if (prepared != null && verdicts.outcome() == Outcome.JUDGED) {
                        Arrays.fill(run.array(), (byte) 'x'); // As the next request would.
                        spares.push(prepared);
                    }
                });
                if (deferred != null) {
                    assertThat(deferred.prepared()).as("a scan to resume with").isNotNull();
                    waiting.add(() -> assertThat(asked.resume(deferred, NOW_S * 1000, nowMs))
                            .isNull());
                }
            });
        }

        private void note(List<Sample> sent, Verdicts verdicts) {
            outcomes.add(verdicts.outcome());
            told.add(verdicts.outcome() + HexFormat.of().formatHex(verdicts.codes()));
            if (verdicts.outcome() == Outcome.JUDGED) {
                accepted.addAll(acceptedOf(sent, verdicts));
            }
        }

        /** Some are always left, so that every change overtakes a few. */
        private void judgeAny() {
            if (waiting.size() > 8) {
                waiting.remove(random.nextInt(waiting.size())).run();
            }
        }

        private void applyOrLose() {
            Appended next = unapplied.poll();
            if (next != null && random.nextInt(15) == 0) {
                next.onDoubt.run();
            } else if (next != null) {
                told.add(HexFormat.of().formatHex(next.entry.copy()));
                state.apply(state.index() + 1, next.entry);
            }
        }
    }
}
