package dev.switchyard.simulator;

import dev.switchyard.core.adjustment.*;
import dev.switchyard.core.control.cluster.Charter;
import dev.switchyard.core.ledger.*;
import dev.switchyard.core.revision.*;
import dev.switchyard.core.spill.HeapFiles;
import dev.switchyard.protocol.*;
import dev.switchyard.simulator.node.*;
import java.nio.file.*;
import java.util.*;

/** Replays what {@link OldLedger} wrote, and counts each kind of difference. */
public final class NewLedger {
    static final Map<String, Long> counts = new TreeMap<>();
    static final Map<String, Set<String>> clusters = new TreeMap<>();

    /** What has happened in this cluster that no release's log can hold, and that the translation does not imitate. */
    static final Set<String> oddities = new TreeSet<>();

    public static void main(String[] args) throws Exception {
        for (Path file : Files.list(Path.of(args[0])).sorted().toList()) {
            Decoder in = new Decoder(Bytes.of(Files.readAllBytes(file)));
            Charter charter = in.getJson(Charter.class);
            LedgerState ledger = LedgerReplica.emptyState(charter, GroupId.LEDGER, new MemorySealedStore(), new HeapFiles());
            oddities.clear();
            while (in.hasMore()) {
                ledger.apply(translated(in.getBytes(), ledger));
                String old = in.getString();
                if (charter.awaitsRestore() && String.valueOf(ledger.reads().restoreProgress().refusal()).contains("not a valid")) {
                    count("skipped: its backup has a format of no release", file);
                    break;
                }
                if (!old.isEmpty()) {
                    compare(old, ledger.reads(), charter.settings(), file);
                }
            }
        }
        counts.forEach((kind, count) -> System.out.println(count + " in " + clusters.get(kind).size() + " clusters, such as " + clusters.get(kind).iterator().next() + ": " + kind));
    }

    /** The three marks that no release has. */
    static Bytes translated(Bytes entry, LedgerState ledger) {
        for (AdjustmentSlice slice : LedgerEntry.decode(entry).adjustments()) {
            var basis = slice.basis();
            Target target = new Target(basis.from(), basis.through(), null);
            var asked = new Revise.Asked(target, String.join("", basis.builds().values()), basis.head());
            Unfinished left = basis.partition() < 0 ? ledger.reads().corrections().unfinished() : Unfinished.NONE;
            if (basis.partition() == -9 && left.orders().stream().anyMatch(order -> order.tornAfter() != null && !target.holds(order.target()))) {
                oddities.add("abandoned in part");
            } else if ((basis.partition() == -1 || basis.partition() == -3) && !left.flaws().isEmpty()) {
                oddities.add("old restating after new abandoning");
            }
            Revise step = basis.partition() == -9 ? new Revise.Abandon(asked)
                    : basis.partition() == -10 ? new Revise.MendFailed(target.span())
                    : basis.partition() == -4 && slice.run() == 0 ? new Revise.HandOver(asked) : null;
            if (step != null) {
                return new LedgerEntry(0, null, List.of(), List.of(), List.of(), List.of(), null, List.of(), List.of(step)).encode();
            }
        }
        return entry;
    }

    static void compare(String verdicts, LedgerReads reads, Settings settings, Path file) {
        Map<String, String> old = new HashMap<>();
        Arrays.stream(verdicts.split(" ")).forEach(each -> old.put(each.split("=")[0], each.split("=")[1]));
        count("feed " + (old.get("feed").equals("" + reads.adjustments().page(0, null, 1 << 30).toString().hashCode()) ? "same" : "DIFFERS"), file);
        Cut cut = reads.corrections();
        for (long sizeS : settings.windowsS()) {
            for (long startS = Simulation.START_MS / 1000 - 180; startS < Simulation.START_MS / 1000 + 240; startS += sizeS) {
                Window window = new Window(sizeS, startS);
                String build = Head.of(Target.of(window), cut.heads()).map(Head::build).orElse(null);
                count("head " + (!Objects.equals(build, old.get("" + window)) ? "DIFFERS" : build == null ? "none" : "same"), file);
                for (int tenant = reads.isSealed(window) ? 0 : 9; tenant < 9; tenant++) {
                    InvoiceStanding now = new Unfinished(cut.due(), cut.unfinished().flaws()).standingOf(new InvoiceStanding.Query("tenant-" + tenant, List.of(WindowRun.of(window))), 0, true);
                    String was = old.getOrDefault(window + "/" + tenant, "fit");
                    String is = now.awaited() != null ? "waits" : now.flaws().isEmpty() ? "fit" : "incomplete";
                    
                    String why = was.equals(is) ? "" : " " + oddities;
                    count(was + " -> " + is + why, file);
                }
            }
        }
    }

    static void count(String kind, Path file) {
        counts.merge(kind, 1L, Long::sum);
        clusters.computeIfAbsent(kind, first -> new LinkedHashSet<>()).add(file.getFileName().toString());
    }
}
