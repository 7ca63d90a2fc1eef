package dev.switchyard.core.partition;

import dev.switchyard.core.block.Fingerprints;
import dev.switchyard.protocol.Bytes;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** A leader's dealings with one log that used to take some of its events: one call at a time, and what it said last. */
final class FormerLog {
    /** Logs apply a widening some milliseconds apart. One that is further behind counts as silent. */
    private static final int MOST_EARLY_CALLS = 100;

    private final int log;
    private List<Inquiry.Question> gathered = new ArrayList<>();
    private Recall.Answer last =
            new Recall.Answer(new BitSet(), Long.MIN_VALUE, Long.MIN_VALUE, List.of(), 0, Long.MAX_VALUE);
    private boolean calling;
    private boolean silent;
    private int earlyCalls;

    FormerLog(int log) {
        this.log = log;
    }

    Recall.Answer lastAnswer() {
        return last;
    }

    /** While the log is silent, one run at a time waits for it. The others' events of small tenants need not. */
    void ask(Inquiry.Question question, Inquiry.Peers peers) {
        if (silent && calling) {
            question.end(false);
            return;
        }
        gathered.add(question);
        callSoon(peers);
    }

    private void callSoon(Inquiry.Peers peers) {
        if (!calling && !gathered.isEmpty()) {
            calling = true;
            peers.afterGathering(() -> call(peers));
        }
    }

    private void call(Inquiry.Peers peers) {
        List<Inquiry.Question> asked = takeGathered();
        Fingerprints all = new Fingerprints();
        long sinceS = 0;
        for (Inquiry.Question question : asked) {
            sinceS = Math.max(sinceS, question.widthsSinceS());
            for (int i = 0; i < question.identities.size(); i++) {
                all.add(question.identities.high(i), question.identities.low(i));
            }
        }
        peers.call(log, new Recall(sinceS, all).encode(), reply -> {
            calling = false;
            hear(asked, reply);
            callSoon(peers);
        });
    }

    private void hear(List<Inquiry.Question> asked, Bytes reply) {
        if (Recall.isNotYet(reply) && earlyCalls < MOST_EARLY_CALLS) {
            earlyCalls++;
            gathered.addAll(0, asked);
            return;
        }
        silent = reply.isEmpty() || Recall.isNotYet(reply);
        if (silent) {
            asked.addAll(takeGathered());
            asked.forEach(question -> question.end(false));
            return;
        }
        earlyCalls = 0;
        last = Recall.Answer.decode(reply);
        int first = 0;
        for (Inquiry.Question question : asked) {
            question.answered(last, first);
            first += question.identities.size();
        }
    }

    private List<Inquiry.Question> takeGathered() {
        List<Inquiry.Question> taken = gathered;
        gathered = new ArrayList<>();
        return taken;
    }
}
