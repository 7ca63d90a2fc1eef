package dev.switchyard.chaos.check;

import java.util.List;
import java.util.Map;

/**
 * What a record shows.
 *
 * @param broken how many times each promise was broken
 * @param examples the first few cases of each
 */
public record Report(
        boolean kept,
        Map<Promise, Long> broken,
        List<String> examples,
        Checked checked,
        Timings timings,
        List<String> faults) {
    /**
     * @param lostAcks events that count although no reply said {@code accepted}
     * @param stored attempts that got a stored ack
     * @param undecided events of which no sender could learn whether they count
     */
    public record Checked(
            long events,
            long lostAcks,
            long stored,
            long undecided,
            long backfilled,
            long restatedRows,
            long finalReads,
            long meterRows,
            long ownerReads,
            long commandsDone,
            long epochs) {}

    public String describe() {
        return """
                Checked %,d events (%,d never called accepted), %,d stored acks, %,d backfilled ones, %,d restated rows, %,d final reads, %,d rows of defined meters, %,d reads of owners and %,d commands in %,d epochs.
                The longest wait for an ack was %,d ms, and the latest window was %,d ms late.
                %s
                %s""".formatted(
                        checked.events,
                        checked.lostAcks,
                        checked.stored,
                        checked.backfilled,
                        checked.restatedRows,
                        checked.finalReads,
                        checked.meterRows,
                        checked.ownerReads,
                        checked.commandsDone,
                        checked.epochs,
                        timings.ackWaits().maxMs(),
                        timings.lateWindows().maxMs(),
                        kept ? "Every promise was kept." : "BROKEN: " + broken,
                        String.join("\n", examples));
    }
}
