package dev.switchyard.core.block;

/** What a run of blocks has defined since its numbering last started. */
public record Dictionary(Names series, Names sources, Pieces pieces, ShapeFormat shapes) {
    public static Dictionary empty() {
        return new Dictionary(new Names(2), new Names(1), new Pieces(), new ShapeFormat());
    }

    /** The dictionary in which to read the next block: this one, grown, or a new one. */
    public Dictionary with(EventBlock block) {
        Dictionary next = block.fresh() ? empty() : this;
        next.define(block);
        return next;
    }

    void define(EventBlock block) {
        series.define(block.series());
        sources.define(block.sources());
        pieces.define(block.pieces());
        if (block.shapes() != null) {
            shapes.define(block.shapes());
        }
    }

    /** For a run's own, which no other thread reads and which has no shapes. */
    void clear() {
        series.clear();
        sources.clear();
        pieces.clear();
    }
}
