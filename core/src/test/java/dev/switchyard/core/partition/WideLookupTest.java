package dev.switchyard.core.partition;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.RandomEvents;
import dev.switchyard.core.block.Fingerprints;
import dev.switchyard.core.block.ScannedRun;
import dev.switchyard.core.timeline.Timeline;
import dev.switchyard.protocol.Amount;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.EventFormat;
import dev.switchyard.protocol.EventReader;
import dev.switchyard.protocol.Partitioner;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Widths;
import java.lang.reflect.Proxy;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** One event has moved from its tenant's first log to the other. The simulator has the rest, but carries no identities in a move. */
class WideLookupTest implements Inquiry.Peers {
    private static final Settings SETTINGS = Settings.of(List.of(60L), 900, 300, 2, 2);
    private static final int BUCKET = Partitioner.bucket("large");
    private static final int NEW_LOG = (BUCKET + 1) % 2;
    private static final long WIDENED_S = 100;
    private static final Partitioner WIDE =
            SETTINGS.partitioner().with(Widths.NONE.with(Map.of(BUCKET, 2), 1, WIDENED_S));
    private static final Timeline BEFORE = Timeline.founding("v1", false).withTick(WIDENED_S);
    private static final Bytes RUN = movedEvent();

    /** The event's fingerprint under the nth key is n. */
    private static final long UNDER_EARLIER_KEY = 1;

    private final WideLookup lookup = new WideLookup(NEW_LOG, storeWith(-1, List.of()));
    private final Deque<Runnable> gathering = new ArrayDeque<>();
    private final boolean[] found = new boolean[2];
    private Timeline appliedByFormer = BEFORE.withWidths(WIDE.widths(), SETTINGS);
    private List<KeySeeds> keysOfFormer = List.of();
    private long forgottenBeforeS;
    private int calls;
    private final List<Long> claimsOfFormer = new ArrayList<>();

    @Test
    void anEventThatADeposedLeaderOfTheFormerLogOnlyClaimedIsNoDuplicate() {
        claimsOfFormer.add(0L);
        lookUp();
        assertThat(lookup.isUnanswered(0)).isFalse();
        assertThat(found[0]).isFalse();
    }

    @Test
    void aFormerLogDoesNotAnswerWhileItCouldStillAcceptTheEvent() {
        appliedByFormer = BEFORE;
        lookUp();
        assertThat(lookup.isUnanswered(0)).isTrue();
    }

    @Test
    void aFormerLogThatIsJustBehindIsAskedAgain() {
        Timeline widened = appliedByFormer;
        appliedByFormer = BEFORE;
        Inquiry inquiry = begin();
        gathering.remove().run();
        appliedByFormer = widened;

        finish(inquiry);

        assertThat(lookup.isUnanswered(0)).isFalse();
    }

    @Test
    void anIdentityThatOnlyTheFormerLogHoldsUnderAnEarlierClustersKeyIsFoundAtTheFirstAttempt() {
        keysOfFormer = List.of(new KeySeeds(3, 4));
        forgottenBeforeS = WIDENED_S + 1;
        lookUp();
        assertThat(lookup.isUnanswered(0)).isFalse();
        assertThat(found[0]).isTrue();
    }

    @Test
    void aFormerLogIsAskedUntilItHasForgottenAllFromBeforeAndAwaitsNoRestore() {
        forgottenBeforeS = WIDENED_S;
        lookUp();
        forgottenBeforeS++;
        appliedByFormer = appliedByFormer.withClosed(true, SETTINGS);
        lookUp();
        appliedByFormer = appliedByFormer.withClosed(false, SETTINGS);
        lookUp();
        assertThat(calls).isEqualTo(3);
        assertThat(find(null)).isNull();
    }

    @Test
    void theRunsOfOneRoundShareACall() {
        IntStream.range(0, 5).forEach(run -> begin());
        gathering.remove().run();
        assertThat(calls).isEqualTo(1);
        assertThat(gathering).isEmpty();
    }

    private Inquiry begin() {
        Inquiry inquiry = (Inquiry) Objects.requireNonNull(find(null));
        inquiry.ask(this, () -> {});
        return inquiry;
    }

    private void lookUp() {
        finish(begin());
    }

    private void finish(Inquiry asked) {
        while (!gathering.isEmpty()) {
            gathering.remove().run();
        }
        Inquiry next = (Inquiry) find(asked);
        if (next != null) {
            next.ask(this, () -> {});
            finish(next);
        }
    }

    private IdentityLookup.@Nullable Search find(IdentityLookup.@Nullable Search finished) {
        List<KeySeeds> keys = lookup.earlierKeys();
        Fingerprints identities = new Fingerprints();
        IntStream.rangeClosed(0, keys.size()).forEach(key -> identities.add(key, key));
        return lookup.find(scanned(RUN), identities, keys, WIDE, found, finished);
    }

    @Override
    public void call(int log, Bytes recall, Consumer<Bytes> reply) {
        calls++;
        assertThat(log).isEqualTo(BUCKET % 2);
        assertThat(Recall.decode(recall)
                        .answer(
                                appliedByFormer.routing(),
                                storeWith(UNDER_EARLIER_KEY, claimsOfFormer),
                                false,
                                keysOfFormer,
                                0,
                                null,
                                reply))
                .isNull();
    }

    @Override
    public void afterGathering(Runnable task) {
        gathering.add(task);
    }

    private IdentityStore storeWith(long identity, List<Long> claims) {
        return (IdentityStore) Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {IdentityStore.class},
                (proxy, method, arguments) -> switch (method.getName()) {
                    case "find" -> {
                        Fingerprints asked = (Fingerprints) arguments[0];
                        IntStream.range(0, asked.size())
                                .forEach(i -> ((boolean[]) arguments[1])[i] =
                                        asked.high(i) == identity || claims.contains(asked.high(i)));
                        yield null;
                    }
                    case "dropClaims" -> {
                        claims.clear();
                        yield null;
                    }
                    case "forgottenBeforeS", "forgottenThroughS" -> forgottenBeforeS;
                    default -> throw new UnsupportedOperationException(method.getName());
                });
    }

    private static Bytes movedEvent() {
        for (int id = 0; ; id++) {
            Encoder run = new Encoder();
            Bytes name = Bytes.utf8("large");
            EventFormat.write(run, 0, name, name, name, Bytes.utf8("id-" + id), new Amount(), Bytes.EMPTY);
            EventReader event = new EventReader(run.bytes());
            if (event.next() && WIDE.log(event) == NEW_LOG) {
                return run.bytes();
            }
        }
    }

    private static ScannedRun scanned(Bytes run) {
        ScannedRun scanned = new ScannedRun(RandomEvents.KEY);
        scanned.scan(run, new Fingerprints());
        return scanned;
    }
}
