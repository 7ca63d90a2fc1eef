package dev.switchyard.chaos.check;

import static dev.switchyard.chaos.check.Promise.OWNERS;

import dev.switchyard.chaos.history.Entry.OwnersRead;
import dev.switchyard.chaos.history.Entry.Read;
import dev.switchyard.client.api.Row;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Checks that each window's owners are complete, never change, follow one order of epochs, and match its rows. */
record OwnerCheck(Run run, Findings findings) {
    static final int BUCKETS = 4096;

    /** Returns one answer for each window start that was seen fixed. */
    NavigableMap<Long, OwnersRead> check() {
        List<OwnersRead> reads = run.all(OwnersRead.class);
        Watermark opened = new Watermark(
                reads,
                read -> read.span().endUs(),
                read -> read.fixed() ? read.window().startS() : 0);
        NavigableMap<Long, OwnersRead> byStart = new TreeMap<>();
        Map<Long, OwnersRead> byEpoch = new HashMap<>();
        for (OwnersRead read : reads) {
            long startS = read.window().startS();
            if (read.fixed()) {
                checkComplete(read);
                checkSame(byStart.computeIfAbsent(startS, unused -> read), read);
                checkSame(byEpoch.computeIfAbsent(read.epoch(), unused -> read), read);
            } else {
                long beginUs = read.span().beginUs();
                findings.require(
                        startS > Math.max(opened.before(beginUs), run.asOf.before(beginUs)),
                        Promise.NO_BACKWARD_READ,
                        "node %s called %s unopened at %s, after it was seen open",
                        read.node(),
                        read.window(),
                        Run.time(beginUs));
            }
        }
        long epoch = 0;
        for (OwnersRead read : byStart.values()) {
            checkStep(byEpoch.getOrDefault(read.epoch() - 1, read), read);
            findings.require(
                    read.epoch() >= epoch,
                    OWNERS,
                    "%s goes back from epoch %s to %s",
                    read.window(),
                    epoch,
                    read.epoch());
            epoch = read.epoch();
        }
        checkRows(byStart);
        return byStart;
    }

    private void checkComplete(OwnersRead read) {
        BitSet all = new BitSet();
        read.buckets().keySet().forEach(version -> all.or(read.bucketsOf(version)));
        findings.require(
                read.listed() == BUCKETS && all.nextClearBit(0) == BUCKETS,
                OWNERS,
                "the owners of %s do not list each bucket once",
                read.window());
        findings.require(
                read.window().startS() <= read.span().endS() + Run.CLOCK_SLACK_S,
                Promise.LOG_TIME,
                "%s was open at %s",
                read.window(),
                Run.time(read.span().endUs()));
    }

    /** A ramp has one candidate, and a step either gives it buckets or takes some back. */
    private void checkStep(OwnersRead before, OwnersRead read) {
        findings.require(
                read.buckets().values().stream()
                                .filter(words -> !words.isEmpty())
                                .count()
                        <= 2,
                Promise.COMMANDS,
                "%s has two candidates among %s",
                read.window(),
                read.buckets().keySet());
        for (String version : read.buckets().keySet()) {
            BitSet kept = before.bucketsOf(version);
            int had = kept.cardinality();
            kept.and(read.bucketsOf(version));
            findings.require(
                    kept.cardinality() == Math.min(had, read.bucketsOf(version).cardinality()),
                    Promise.COMMANDS,
                    "%s both gained and lost buckets in epoch %s",
                    version,
                    read.epoch());
        }
    }

    private void checkSame(OwnersRead first, OwnersRead read) {
        findings.require(
                first.epoch() == read.epoch() && first.buckets().equals(read.buckets()),
                OWNERS,
                "%s in epoch %s through node %s has other owners than %s in epoch %s through node %s",
                read.window(),
                read.epoch(),
                read.node(),
                first.window(),
                first.epoch(),
                first.node());
    }

    private void checkRows(Map<Long, OwnersRead> byStart) {
        Map<String, Integer> buckets = new HashMap<>();
        for (Read read : run.reads) {
            OwnersRead owners = byStart.get(read.window().startS());
            for (Row row : read.rows()) {
                findings.require(
                        buckets.computeIfAbsent(row.tenant(), unused -> row.bucket()) == row.bucket(),
                        OWNERS,
                        "%s has changed its bucket in %s",
                        row,
                        read.window());
                findings.require(
                        owners == null || owners.bucketsOf(row.owner()).get(row.bucket()),
                        OWNERS,
                        "%s of %s is not its owner's",
                        row,
                        read.window());
            }
        }
    }
}
