package dev.switchyard.protocol;

/**
 * Fills in the head of one event after another, in {@link EventFormat}. Its caller appends the names, the id and the rest, and
 * calls these methods in their order here.
 */
public final class EventWriter {
    private int start;
    private int seriesEnd;
    private int sourceEnd;
    private int scale;
    private int restStart;

    public EventWriter begin(Encoder out, long timeNanos) {
        start = out.size();
        Encoder.putFixedAt(out.extend(EventFormat.HEAD_BYTES), start, timeNanos);
        return this;
    }

    /** Where in the run the meter ends. */
    public void endSeries(int position) {
        seriesEnd = position;
    }

    public void endSource(int position) {
        sourceEnd = position;
    }

    /** Call it after the id. */
    public void putValue(Encoder out, Amount value) {
        scale = EventFormat.scaleOf(value);
        Encoder.putFixedAt(out.array(), start + Long.BYTES, scale < 0 ? 0 : value.unscaled());
        if (scale == EventFormat.WIDE) {
            value.write(out);
        }
        restStart = out.size();
    }

    /** Call it after the rest. */
    public void end(Encoder out) {

        int series = seriesEnd - start - EventFormat.HEAD_BYTES;
        long sizes = EventFormat.sizes(series, sourceEnd - seriesEnd, scale, out.size() - restStart, false);
        Encoder.putFixedAt(out.array(), start + 2 * Long.BYTES, sizes);
    }
}
