package dev.switchyard.core.block;

/** What a run of blocks has defined since its numbering last started. */
public record Dictionary(Names series, Names sources, Pieces pieces, ShapeFormat shapes) {
    public static Dictionary empty() {
        return new Dictionary(new Names(2), new Names(1), new Pieces(), new ShapeFormat());
    }

    /** The dictionary in which to read the next block: this one, grown, or a new one. */
    public Dictionary with(EventBlock block) {
        Dictionary next = block.fresh() ? empty() : this;
        next.series.define(block.series());
        next.sources.define(block.sources());
        next.pieces.define(block.pieces());
        if (block.shapes() != null) {
            next.shapes.define(block.shapes());
        }
        return next;
    }
}
