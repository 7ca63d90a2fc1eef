package dev.switchyard.simulator;

import dev.switchyard.core.adjustment.*;
import dev.switchyard.core.ledger.*;
import dev.switchyard.core.ledger.reply.Selection;
import dev.switchyard.core.spill.HeapFiles;
import dev.switchyard.protocol.*;
import dev.switchyard.simulator.node.*;
import java.nio.file.*;
import java.util.*;
import java.util.stream.*;

/** Compile it against c6ebdeff. For each seed and cluster it writes the ledger's log, one slice an entry, with the old ledger's verdicts. */
public final class OldLedger {
    public static void main(String[] args) {
        IntStream.rangeClosed(1, Integer.parseInt(args[1])).parallel().forEach(seed -> {
            try {
                var earlier = Simulation.class.getDeclaredField("earlier");
                earlier.setAccessible(true);
                int number = 0;
                for (Simulation each = Simulation.of(seed, line -> {}).runAndMove(Simulator.TROUBLE_MS); each != null; each = (Simulation) earlier.get(each)) {
                    Files.write(Path.of(args[0], seed + "-" + number++), record(each).copy());
                }
            } catch (Exception e) {
                throw new RuntimeException(e);
            }
        });
    }

    static Bytes record(Simulation simulation) {
        var charter = simulation.cluster.charter;
        var log = simulation.cluster.logs.stream().filter(each -> each.group.equals(GroupId.LEDGER)).findAny().orElseThrow();
        LedgerState ledger = LedgerReplica.emptyState(charter, GroupId.LEDGER, new MemorySealedStore(), new HeapFiles());
        Encoder out = new Encoder().putJson(charter);
        for (long index = 0; index <= log.lastIndex(); index++) {
            LedgerEntry whole = LedgerEntry.decode(log.get(index));
            boolean orders = whole.advance() != null && !whole.advance().epochs().isEmpty();
            apply(new LedgerEntry(0, whole.advance(), whole.commits(), whole.reports(), whole.root(), whole.expire(), null), (orders && index % 4 == 0) || index == log.lastIndex(), ledger, simulation, out);
            for (AdjustmentSlice slice : whole.adjustments()) {
                apply(of(slice), slice.basis().partition() < 0 && index % 4 == 0, ledger, simulation, out);
            }
            if (whole.restore() != null) {
                apply(new LedgerEntry(0, null, List.of(), List.of(), List.of(), List.of(), whole.restore()), false, ledger, simulation, out);
            }
        }
        return out.bytes();
    }

    static LedgerEntry of(AdjustmentSlice slice) {
        return new LedgerEntry(0, null, List.of(), List.of(), List.of(), List.of(), null, List.of(slice));
    }

    /** Abandoning and closing ended runs in ways that no release has, so their ends are spelled out. */
    static void apply(LedgerEntry entry, boolean probe, LedgerState ledger, Simulation simulation, Encoder out) {
        RestateRuns runs = new RestateRuns(ledger.reads().adjustments().store());
        Set<Long> ended = runs.all().stream().map(RestateRuns.Run::id).collect(Collectors.toSet());
        entry.adjustments().stream().filter(RestateRuns::beginsAnOperators).forEach(slice -> ended.add(slice.run()));
        ledger.apply(entry.encode());
        runs.all().forEach(run -> ended.remove(run.id()));
        StringBuilder verdicts = new StringBuilder();
        LedgerReads reads = ledger.reads();
        if (probe) {
            verdicts.append("feed=" + reads.adjustments().page(0, null, 1 << 30).toString().hashCode());
            BackfillStanding standing = reads.adjustments().standing(0);
            Unfinished unfinished = Unfinished.in(reads.adjustments().store());
            for (long sizeS : simulation.settings.windowsS()) {
                for (long startS = Simulation.START_MS / 1000 - 180; startS < Simulation.START_MS / 1000 + 240; startS += sizeS) {
                    Window window = new Window(sizeS, startS);
                    if (standing.restaterOf(window) != null) {
                        verdicts.append(" " + window + "=" + standing.restaterOf(window).build());
                    }
                    for (int tenant = reads.isSealed(window) ? 0 : 9; tenant < 9; tenant++) {
                        InvoiceCheck check = new InvoiceCheck(new InvoiceStanding.Query("tenant-" + tenant, List.of(WindowRun.of(window))).answer(0, true, unfinished));
                        AdjustmentSpan.of(WindowRun.of(window), Selection.of("tenant-" + tenant), Long.MAX_VALUE).firstPage(reads.adjustments()).blocks().forEach(check::note);
                        if (check.awaited() != null || check.lost() != null) {
                            verdicts.append(" " + window + "/" + tenant + (check.awaited() != null ? "=waits" : "=incomplete"));
                        }
                    }
                }
            }
        }
        out.putBytes(entry.encode()).putString(verdicts.toString());
        ended.forEach(id -> out.putBytes(of(RestateRuns.ending(id)).encode()).putString(""));
    }
}
