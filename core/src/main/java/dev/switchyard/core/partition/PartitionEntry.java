package dev.switchyard.core.partition;

import dev.switchyard.core.block.EventBlock;
import dev.switchyard.core.refusal.RefusalRun;
import dev.switchyard.core.timeline.Advance;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An entry in a partition's log. */
public sealed interface PartitionEntry {
    int FORMAT = 1;

    /** A batch that ends with a {@link Backfill}. */
    int BACKFILL_FORMAT = 2;

    /** A barrier of a release that stores times with its identities. */
    int DATING_BARRIER_FORMAT = 3;

    /** A barrier with an {@link Arrival}. */
    int ARRIVAL_FORMAT = 4;

    /** A batch that ends with a {@link Backfill} and {@link RefusalRun}s. */
    int REFUSALS_FORMAT = 5;

    /** A batch that has renewed identities after those. */
    int RENEWALS_FORMAT = 6;

    /** The same, from a leader that found the disks too full for new events. */
    int DISKS_FULL_FORMAT = 7;

    Bytes encode();

    static PartitionEntry decode(Bytes bytes) {
        int format = new Decoder(bytes).getByte();
        boolean renews = format == RENEWALS_FORMAT || format == DISKS_FULL_FORMAT;
        boolean refuses = format == REFUSALS_FORMAT || renews;
        boolean backfills = format == BACKFILL_FORMAT || refuses;
        boolean dating = format == DATING_BARRIER_FORMAT || format == ARRIVAL_FORMAT;
        Decoder in = new Decoder(bytes).expectFormat(backfills || dating ? format : FORMAT, "a partition entry");
        if (in.getBoolean()) {
            return new Barrier(in.getFixed(), !dating, format == ARRIVAL_FORMAT ? Arrival.read(in) : null);
        }
        return new Batch(
                in.getVarint(),
                in.getVarint(),
                in.getVarint(),
                in.getVarint(),
                in.getBoolean() ? Advance.read(in) : null,
                in.getList(Parked::read),
                EventBlock.read(in),
                backfills ? Backfill.read(in) : Backfill.NONE,
                refuses ? in.getList(RefusalRun::read) : List.of(),
                renews ? in.getBytes() : Bytes.EMPTY,
                format == DISKS_FULL_FORMAT);
    }

    /** The entry for a job that reads only each event's series, time and amount. */
    static Bytes numbersOnly(Bytes entry) {
        return decode(entry) instanceof Batch all
                ? new Batch(
                                all.barrier,
                                all.number,
                                all.latestS,
                                all.trimS,
                                all.advance,
                                all.parked,
                                all.events.numbersOnly(),
                                all.backfill)
                        .encode()
                : entry;
    }

    /**
     * Voids every batch that was judged without knowing the log up to here.
     *
     * @param arrival identities from an earlier cluster, which is what such a batch did not know
     */
    record Barrier(
            long nonce, boolean ofOlderRelease, @Nullable Arrival arrival) implements PartitionEntry {
        public Barrier(long nonce) {
            this(nonce, false, null);
        }

        public Barrier(Arrival arrival) {
            this(0, false, arrival);
        }

        @Override
        public Bytes encode() {
            int format = arrival != null ? ARRIVAL_FORMAT : ofOlderRelease ? FORMAT : DATING_BARRIER_FORMAT;
            Encoder out = new Encoder().putByte(format).putBoolean(true).putFixed(nonce);
            return (arrival == null ? out : arrival.write(out)).bytes();
        }
    }

    /**
     * Accepted events, and then the ticks that followed them. It is void unless it is the next after the newest barrier.
     *
     * @param barrier the barrier's log index
     * @param number counts from 0 after the barrier
     * @param latestS the latest time of any of its events, rounded up
     * @param trimS the log before this time is no longer needed; 0 if unknown
     * @param parked events whose smallest window has not opened
     * @param events all the others that are in time
     * @param renewed the fingerprints of its {@link Renewals}, whose times {@code latestS} covers too
     * @param disksFull whether its ticks are those of an outage, and so do not count as {@linkplain Checkpoint#served served}
     */
    record Batch(
            long barrier,
            long number,
            long latestS,
            long trimS,
            @Nullable Advance advance,
            List<Parked> parked,
            EventBlock events,
            Backfill backfill,
            List<RefusalRun> refusals,
            Bytes renewed,
            boolean disksFull)
            implements PartitionEntry {
        /** With no refusals or renewals. */
        public Batch(
                long barrier,
                long number,
                long latestS,
                long trimS,
                @Nullable Advance advance,
                List<Parked> parked,
                EventBlock events,
                Backfill backfill) {
            this(barrier, number, latestS, trimS, advance, parked, events, backfill, List.of(), Bytes.EMPTY, false);
        }

        /** Whether it lets the log forget something because the ledger has it. */
        public boolean hasWordOfLedger() {
            return trimS != 0 || backfill.recordedThrough() != 0;
        }

        public Batch withoutWordOfLedger() {
            Backfill unrecorded = new Backfill(0, backfill.earliestS(), backfill.events());
            return new Batch(
                    barrier, number, latestS, 0, advance, parked, events, unrecorded, refusals, renewed, disksFull);
        }

        private int format() {
            if (disksFull) {
                return DISKS_FULL_FORMAT;
            }
            if (!renewed.isEmpty()) {
                return RENEWALS_FORMAT;
            }
            return !refusals.isEmpty() ? REFUSALS_FORMAT : backfill.isEmpty() ? FORMAT : BACKFILL_FORMAT;
        }

        @Override
        public Bytes encode() {
            int format = format();
            Encoder head = new Encoder().putByte(format).putBoolean(false);
            head.putVarint(barrier).putVarint(number).putVarint(latestS).putVarint(trimS);
            head.putBoolean(advance != null);
            if (advance != null) {
                advance.write(head);
            }
            head.putList(parked, run -> run.write(head));
            int bytes = head.size() + events.bytes() + renewed.length() + 64;
            for (RefusalRun run : refusals) {
                bytes += run.records().length() + 32;
            }
            Encoder out = new Encoder(bytes).putRaw(head.bytes());
            events.write(out);
            if (format != FORMAT) {
                backfill.write(out);
            }
            if (format >= REFUSALS_FORMAT) {
                out.putList(refusals, run -> run.write(out));
            }
            if (format >= RENEWALS_FORMAT) {
                out.putBytes(renewed);
            }
            return out.bytes();
        }
    }
}
