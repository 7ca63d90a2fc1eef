package dev.switchyard.simulator.node;

import dev.switchyard.core.partition.PartitionEntry;
import dev.switchyard.core.refusal.ListCheck;
import dev.switchyard.core.refusal.Refusal;
import dev.switchyard.core.refusal.RefusalList;
import dev.switchyard.protocol.EventReader;
import dev.switchyard.server.late.LateHost;
import dev.switchyard.simulator.world.ModelLog;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** One log's late list, read from its entries. A record's position is its number. */
public final class ModelLateList {
    private final ModelLog<?> log;
    private final List<Refusal> records = new ArrayList<>();
    private final Map<String, Refusal> lastSettlements = new HashMap<>();
    private ListCheck check = ListCheck.NONE;
    private long index;
    private long barrier = -1;
    private long nextBatch;

    public ModelLateList(ModelLog<?> log) {
        this.log = log;
        index = log.firstIndex() - 1;
    }

    static byte[] keyOf(EventReader event) {
        return Arrays.copyOfRange(event.array(), event.keyOffset(), event.keyOffset() + event.identityLength());
    }

    public ModelLateList through(long lastIndex) {
        while (index < lastIndex) {
            if (!(PartitionEntry.decode(log.get(++index)) instanceof PartitionEntry.Batch batch)) {
                barrier = index;
                nextBatch = 0;
            } else if (batch.barrier() == barrier && batch.number() == nextBatch) {
                nextBatch++;
                batch.refusals().stream()
                        .filter(run -> run.list() == RefusalList.LATE)
                        .forEach(run -> run.refusals().forEach(this::add));
            }
        }
        return this;
    }

    private void add(Refusal record) {
        records.add(record);
        if (record.isCheck()) {
            check = ListCheck.of(record);
        } else if (record.isSettled()) {
            lastSettlements.merge(
                    HexFormat.of().formatHex(record.event().copy()),
                    record,
                    (one, other) -> one.atS() > other.atS() ? one : other);
        }
    }

    /** Those that it shows as never counted. */
    public List<LateHost.Listed> open() {
        return open(0, records.size());
    }

    private List<LateHost.Listed> open(int from, int to) {
        return IntStream.range(from, to)
                .mapToObj(at -> new LateHost.Listed(records.get(at), check.clearBeforeS(records.get(at), at)))
                .filter(each -> each.clearBeforeS() != ListCheck.UNKNOWN_S && !isSettled(each.late()))
                .toList();
    }

    private boolean isSettled(Refusal late) {
        Refusal settlement = lastSettlements.get(HexFormat.of().formatHex(keyOf(late.decoded())));
        return settlement != null && settlement.atS() >= late.atS();
    }

    LateHost.ListPage page(long position, int mostRecords) {
        int next = (int) Math.min(records.size(), position + mostRecords);
        return new LateHost.ListPage(open((int) position, next), next, records.size(), check);
    }
}
