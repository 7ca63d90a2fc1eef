package dev.switchyard.core.ledger;

import dev.switchyard.core.ledger.ShardReport.Mark;
import dev.switchyard.core.ledger.reply.WindowHeader;
import dev.switchyard.core.ledger.table.RowSpace;
import dev.switchyard.core.ledger.table.Share;
import dev.switchyard.core.ledger.table.SpillTable;
import dev.switchyard.core.rows.RowCheck;
import dev.switchyard.core.spill.RunSet;
import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.Window;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.ObjLongConsumer;
import java.util.stream.Stream;

/** A window that has rows and is not sealed. Amendments wait here unseen until every owner has committed their tick. */
final class LiveWindow {
    /** @param replaces the buckets whose earlier rows it takes the place of; mostly none */
    private record Amendment(long tickS, String version, String build, SpillTable rows, BucketSet replaces) {}

    final Window window;

    /** Its newest change in the feed; 0 until readers can see a row. */
    long position;

    private final RowSpace space;
    private final SpillTable table;
    private final TreeMap<Long, List<Amendment>> waiting = new TreeMap<>();
    private final List<Long> amendedAtS = new ArrayList<>();
    private final Map<String, Set<String>> builds = new TreeMap<>();

    LiveWindow(Window window, RowSpace space) {
        this.window = window;
        this.space = space;
        table = space.table();
    }

    /** For rows from before the window's close, which nobody can read yet. */
    void add(String version, String build, Share rows) {
        table.add(rows);
        credit(version, build);
    }

    void amend(long tickS, String version, String build, Share rows) {
        for (Amendment amendment : waiting.getOrDefault(tickS, List.of())) {
            if (amendment.version.equals(version) && amendment.build.equals(build)) {
                amendment.rows.add(rows);
                return;
            }
        }
        await(new Amendment(tickS, version, build, space.table(), BucketSet.NONE))
                .add(rows);
    }

    /** Takes a table in the place of some buckets' rows, of which readers have seen none. */
    void replace(String version, String build, BucketSet buckets, SpillTable rows) {
        table.drop(buckets);
        table.takeAll(rows);
        credit(version, build);
    }

    /** The same as an amendment, for all rows from before its tick. */
    void replaceAt(long tickS, String version, String build, BucketSet buckets, SpillTable rows) {
        waiting.computeIfAbsent(tickS, absent -> new ArrayList<>())
                .add(0, new Amendment(tickS, version, build, rows, buckets));
    }

    /** Whether it has shown an amendment after that tick. */
    boolean isPast(long tickS) {
        return !amendedAtS.isEmpty() && amendedAtS.get(amendedAtS.size() - 1) > tickS;
    }

    /** Forgets a version's waiting amendments after a tick. */
    void dropAmendments(String version, long afterS) {
        for (List<Amendment> ofTick : waiting.tailMap(afterS, false).values()) {
            List<Amendment> own =
                    ofTick.stream().filter(each -> each.version.equals(version)).toList();
            own.forEach(each -> each.rows.discard());
            ofTick.removeAll(own);
        }
        waiting.values().removeIf(List::isEmpty);
    }

    /** Shows the amendments through a tick, each tick as one new version. Returns whether there were any. */
    boolean reveal(long throughS) {
        int before = amendedAtS.size();
        while (!waiting.isEmpty() && waiting.firstKey() <= throughS) {
            Map.Entry<Long, List<Amendment>> tick = waiting.pollFirstEntry();
            for (Amendment amendment : tick.getValue()) {
                if (!amendment.replaces.isEmpty()) {
                    table.drop(amendment.replaces);
                }
                table.takeAll(amendment.rows);
                credit(amendment.version, amendment.build);
            }
            amendedAtS.add(tick.getKey());
        }
        return amendedAtS.size() > before;
    }

    WindowHeader header(boolean sealed, long asOfS, long epoch) {
        Map<String, List<String>> credited = new TreeMap<>();
        builds.forEach((version, ids) -> credited.put(version, List.copyOf(ids)));
        return new WindowHeader(
                window, 1L + amendedAtS.size(), sealed, asOfS, epoch, position, List.copyOf(amendedAtS), credited);
    }

    /** The rows that readers see now. */
    RunSet rows() {
        return table.rows();
    }

    /** See {@link SpillTable#rowsFor}. */
    RunSet rowsFor(int bucket) {
        return table.rowsFor(bucket);
    }

    /** As {@link #rows}, with the waiting amendments through a tick. */
    RunSet rowsThrough(long tickS) {
        List<RunSet> parts = new ArrayList<>(List.of(table.rows()));
        for (Amendment amendment : amendments(waiting.headMap(tickS, true)).toList()) {
            if (!amendment.replaces.isEmpty()) {
                parts.replaceAll(part -> part.only(amendment.replaces.complement()));
            }
            parts.add(amendment.rows.rows());
        }
        return RunSet.join(parts);
    }

    /** What a version has added after a tick at which nothing later was revealed: amendments only through another. */
    Stream<Mark> marks(String version, long closesAtS, long afterS, long throughS) {

        Stream<Mark> beforeClose = afterS >= closesAtS
                ? Stream.empty()
                : builds.getOrDefault(version, Set.of()).stream().map(build -> new Mark(window, closesAtS, build));
        return Stream.concat(
                beforeClose,
                amendments(waiting.subMap(afterS, false, Math.max(afterS, throughS), true))
                        .filter(each -> each.version.equals(version))
                        .map(each -> new Mark(window, each.tickS, each.build))
                        .distinct());
    }

    private static Stream<Amendment> amendments(Map<Long, List<Amendment>> byTick) {
        return byTick.values().stream().flatMap(List::stream);
    }

    /** Whether readers can see a row, once the window is final. */
    boolean hasRows() {
        return !builds.isEmpty();
    }

    /** See {@link SpillTable#freeze}. */
    Runnable freeze() {
        return table.freeze();
    }

    private SpillTable await(Amendment amendment) {
        waiting.computeIfAbsent(amendment.tickS, tickS -> new ArrayList<>()).add(amendment);
        return amendment.rows;
    }

    private void credit(String version, String build) {
        builds.computeIfAbsent(version, name -> new TreeSet<>()).add(build);
    }

    void write(Encoder out) {
        table.write(header(false, 0, 0).write(out));
        out.putList(amendments(waiting).toList(), each -> {
            each.rows.write(out.putVarint(each.tickS).putString(each.version).putString(each.build));
            out.putBytes(Bytes.of(each.replaces.toBytes()));
        });
    }

    /** @param malformed hears the version and tick of each amendment that release 0.2 stored unread, and that is left out */
    static LiveWindow read(Decoder in, RowSpace space, ObjLongConsumer<String> malformed) {
        WindowHeader header = WindowHeader.read(in);
        LiveWindow live = new LiveWindow(header.window(), space);
        live.position = header.position();
        live.amendedAtS.addAll(header.amendedAtS());
        header.builds().forEach((version, ids) -> ids.forEach(id -> live.credit(version, id)));
        live.table.read(in);
        for (int left = in.getInt(); left > 0; left--) {
            long tickS = in.getVarint();
            String version = in.getString();
            String build = in.getString();
            if (!space.hasRowsInline()) {
                live.await(new Amendment(
                        tickS,
                        version,
                        build,
                        space.table().read(in),
                        BucketSet.fromBytes(in.getBytes().copy())));
                continue;
            }
            Bytes rows = in.getBytes();
            if (RowCheck.applies(rows)) {
                live.amend(tickS, version, build, Share.all(rows));
            } else {
                malformed.accept(version, tickS);
            }
        }
        return live;
    }
}
