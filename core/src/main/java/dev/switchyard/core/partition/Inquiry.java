package dev.switchyard.core.partition;

import dev.switchyard.core.block.Fingerprints;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Widths;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * What one run's events of wide buckets must learn from the logs that took them under earlier widths. Its host does not run
 * it as it would a search of the disk, but has it {@link #ask}. It lives on the leader's thread.
 */
public final class Inquiry implements IdentityLookup.Search {
    /** The way to the leaders of other logs. */
    public interface Peers {
        /** The reply comes once and soon, on the asker's thread. It is empty if the log has not answered. */
        void call(int log, Bytes recall, Consumer<Bytes> reply);

        /** Runs a task on the asker's thread, once the other runs of this round have had time to arrive. */
        void afterGathering(Runnable task);
    }

    private final Widths widths;
    private final List<KeySeeds> keys;
    private final Map<FormerLog, Question> questions = new LinkedHashMap<>();
    private final BitSet found = new BitSet();
    private final BitSet unanswered = new BitSet();
    private final long[] forgottenThroughS;
    private long rememberedSinceS = Long.MIN_VALUE;
    private int awaited;
    private Runnable done = () -> {};

    /** @param keys the earlier clusters' keys, under which each event is also asked about */
    Inquiry(Widths widths, List<KeySeeds> keys, int events) {
        this.widths = widths;
        this.keys = keys;
        forgottenThroughS = new long[events];
        Arrays.fill(forgottenThroughS, Long.MIN_VALUE);
    }

    /** Runs {@code then} once every log has answered or failed to. The run can then be resumed. */
    public void ask(Peers peers, Runnable then) {
        done = then;
        awaited = questions.size();
        questions.forEach((log, question) -> log.ask(question, peers));
    }

    @Override
    public void run() {
        throw new UnsupportedOperationException("an inquiry needs other logs");
    }

    /** A former log's first answer may name keys under which it was not asked. */
    boolean isOutdated(Widths present, List<KeySeeds> knownKeys) {
        return widths.sinceS() != present.sinceS() || !keys.containsAll(knownKeys);
    }

    boolean hasQuestions() {
        return !questions.isEmpty();
    }

    void markFound(boolean[] byEvent) {
        found.stream().forEach(event -> byEvent[event] = true);
    }

    boolean isUnanswered(int event) {
        return unanswered.get(event);
    }

    long forgottenThroughS(int event) {
        return forgottenThroughS[event];
    }

    long rememberedSinceS() {
        return rememberedSinceS;
    }

    /** For a former log that is not asked, since it has forgotten all that it took. */
    void mayBeForgottenThrough(int event, long timeS) {
        noteForgotten(event, timeS, Long.MAX_VALUE);
    }

    private void noteForgotten(int event, long timeS, long sinceS) {
        rememberedSinceS = Math.max(rememberedSinceS, sinceS);
        forgottenThroughS[event] = Math.max(forgottenThroughS[event], timeS);
    }

    /** @param identities those of the whole run, once for each key */
    void add(FormerLog log, int event, Fingerprints identities) {
        Question question = questions.computeIfAbsent(log, unused -> new Question());
        if (!question.events.get(event)) {
            question.events.set(event);
            for (int i = event; i < identities.size(); i += forgottenThroughS.length) {
                question.identities.add(identities.high(i), identities.low(i));
            }
        }
    }

    /** Its part for one log. */
    final class Question {
        /** Event by event, under each key. */
        final Fingerprints identities = new Fingerprints();

        private final BitSet events = new BitSet();

        long widthsSinceS() {
            return widths.sinceS();
        }

        /** @param first where its identities begin among all that were asked about */
        void answered(Recall.Answer answer, int first) {
            int place = first;
            for (int event = events.nextSetBit(0); event >= 0; event = events.nextSetBit(event + 1)) {
                noteForgotten(event, answer.forgottenThroughS(), answer.rememberedSinceS());
                for (int key = 0; key <= keys.size(); key++) {
                    if (answer.found().get(place++)) {
                        found.set(event);
                    }
                }
            }
            end(keys.containsAll(answer.keys()));
        }

        void end(boolean isAnswered) {
            if (!isAnswered) {
                unanswered.or(events);
            }
            if (--awaited == 0) {
                done.run();
            }
        }
    }
}
