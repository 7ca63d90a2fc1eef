package dev.switchyard.peer.job;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.flink.streaming.api.operators.AbstractStreamOperator;
import org.apache.flink.streaming.api.operators.OneInputStreamOperator;
import org.apache.flink.streaming.api.watermark.Watermark;
import org.apache.flink.streaming.runtime.streamrecord.StreamRecord;
import org.apache.flink.types.StringValue;

/**
 * Adds events up by minute before the second shuffle. It empties itself before each checkpoint, so it needs no Flink
 * state.
 */
final class Combiner extends AbstractStreamOperator<Partial> implements OneInputStreamOperator<Usage, Partial> {
    private static final long MINUTE_MS = 60_000;
    private static final List<AtomicLong> PASSED_BY_SUBTASK = new CopyOnWriteArrayList<>();

    /** Each series' count and sum. */
    private transient NavigableMap<Long, Map<StringValue, long[]>> minutes;

    private transient AtomicLong passed;
    private transient Map<StringValue, long[]> current;
    private long currentMinute = -1;
    private long firstOpenMinute = Long.MIN_VALUE;

    static long passed() {
        return PASSED_BY_SUBTASK.stream().mapToLong(AtomicLong::get).sum();
    }

    @Override
    public void open() {
        minutes = new TreeMap<>();
        passed = new PaddedCounter();
        PASSED_BY_SUBTASK.add(passed);
    }

    @Override
    public void processElement(StreamRecord<Usage> record) {
        Usage usage = record.getValue();
        if (usage.timeMs / MINUTE_MS != currentMinute) {
            currentMinute = usage.timeMs / MINUTE_MS;
            current = minutes.computeIfAbsent(currentMinute, minute -> new HashMap<>());
        }
        long[] total = current.get(usage.series);
        if (total == null) {
            total = new long[2];
            current.put(usage.series.copy(), total);
        }
        total[0]++;
        total[1] += usage.units;
        passed.setRelease(passed.getPlain() + 1);
    }

    /** Windows fire only on whole minutes, so the watermarks between them are held back. */
    @Override
    public void processWatermark(Watermark watermark) throws Exception {
        long minute = Math.floorDiv(watermark.getTimestamp(), MINUTE_MS);
        if (minute > firstOpenMinute) {
            firstOpenMinute = minute;
            emit(minutes.headMap(minute));
            super.processWatermark(new Watermark(minute * MINUTE_MS - 1));
        }
    }

    @Override
    public void prepareSnapshotPreBarrier(long checkpointId) {
        emit(minutes);
    }

    private void emit(Map<Long, Map<StringValue, long[]>> due) {
        StreamRecord<Partial> record = new StreamRecord<>(new Partial());
        due.forEach((minute, cells) -> {
            record.setTimestamp(minute * MINUTE_MS);
            cells.forEach((series, total) -> {
                record.getValue().set(series, minute.intValue(), total[0], total[1]);
                output.collect(record);
            });
        });
        due.clear();
        currentMinute = -1;
    }

    /** Keeps the subtasks' counters on separate cache lines, so that measuring costs the job nothing. */
    @SuppressWarnings("unused")
    private static final class PaddedCounter extends AtomicLong {
        private long a, b, c, d, e, f, g, h;
    }
}
