package dev.switchyard.core.partition;

import dev.switchyard.core.block.BlockReader;
import dev.switchyard.core.block.Fingerprints;
import dev.switchyard.core.block.IdentityKey;
import dev.switchyard.core.block.RunPacker;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.EventFormat;
import dev.switchyard.protocol.Partitioner;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Verdict;
import dev.switchyard.protocol.Verdicts;
import dev.switchyard.protocol.Widths;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Judges a sample of a follower's log again and again, and keeps nothing. A JVM that has never judged does it ten times
 * more slowly, and this lets it compile that code before senders wait for it.
 */
public final class Rehearsal {
    /** About the size of a run from a busy client. */
    private static final int SAMPLE_BYTES = 16 * 1024;

    /** Under another key than the cluster's, every event is new. */
    private static final IdentityKey OTHER_KEY = new IdentityKey(0, 0);

    private static final int RUNS_PER_RESEND = 32;

    /** Claims nothing, so a rehearsal cannot change any later verdict. */
    private record ReadOnly(IdentityLookup store) implements IdentityLookup {
        @Override
        public @Nullable Search find(Fingerprints identities, boolean[] found, @Nullable Search finished) {
            // No answer matters here, and a search of the disk would hold up the store's thread.
            Search skipped = null;
            do {
                skipped = store.find(identities, found, skipped);
            } while (skipped != null);
            return null;
        }

        @Override
        public void claim(Fingerprints identities, boolean[] wanted, boolean[] found) {
            store.claim(identities, new boolean[wanted.length], found);
        }

        @Override
        public long forgottenThroughS() {
            return store.forgottenThroughS();
        }

        @Override
        public void dropClaims() {}
    }

    private final Settings settings;
    private final int logs;
    private final int partition;
    private final IdentityKey key;
    private final IdentityLookup identities;
    private final long timeS;
    private final Encoder sample = new Encoder();

    /** The same, as other nodes send it. */
    private final Bytes packed;

    private Admission admission;
    private int runs;

    Rehearsal(
            Settings settings,
            int logs,
            Widths widths,
            int partition,
            IdentityKey key,
            IdentityLookup identities,
            long timeS,
            BlockReader event) {
        this.settings = settings;
        this.logs = logs;
        this.partition = partition;
        this.key = key;
        this.identities = new ReadOnly(identities);
        this.timeS = timeS;
        admission = admissionUnder(OTHER_KEY);
        while (sample.size() < SAMPLE_BYTES && event.next()) {
            if (widths.of(Partitioner.bucket(event.tenant())) > 1) {
                continue; // It would take a question to another log.
            }
            EventFormat.write(
                    sample,
                    event.timeNanos(),
                    event.tenantBytes(),
                    Bytes.utf8(event.meter()),
                    Bytes.utf8(event.source()),
                    Bytes.utf8(event.id()),
                    event.value(),
                    event.rest());
        }
        packed = new RunPacker().pack(sample.bytes());
    }

    /** Returns the verdicts' codes. */
    public byte[] judge() {
        boolean resend = ++runs % RUNS_PER_RESEND == 0;
        Admission judging = resend ? admissionUnder(key) : admission;
        Bytes run = runs % 3 == 0 ? sample.bytes() : packed;
        Draft draft = new Draft(0, new Fingerprints());
        Verdicts verdicts = judging.judge(run, null, timeS, timeS * 1000, Intake.LIVE, Verdict.TOO_LATE, null, draft);
        judging.takeBatch(0, 0, 0, 0, null, false);

        admission = resend ? admissionUnder(OTHER_KEY) : admission;
        return Objects.requireNonNull(verdicts).codes();
    }

    private Admission admissionUnder(IdentityKey chosen) {
        return new Admission(settings, logs, partition, chosen, identities, ParkingRoom.UNLIMITED, EarlierKeys.NONE);
    }
}
