package dev.switchyard.core.ledger.reply;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.switchyard.core.adjustment.AdjustmentBlock;
import dev.switchyard.core.adjustment.AdjustmentView;
import dev.switchyard.core.adjustment.Leeway;
import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.Partitioner;
import dev.switchyard.protocol.Window;
import dev.switchyard.protocol.WindowRun;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Some adjustments of the windows of one size, from the first until a time. They are read in pages, by bucket, then by
 * window and then by position.
 *
 * @param after where the page before ended; null for the first
 * @param withLeeway whether the first page also has that of the first window
 * @param folded whether backfills may come added up, for a reader that only adds their rows. It needs the third cluster version.
 */
public record AdjustmentSpan(
        Window first,
        long untilS,
        Selection rows,

        long throughPosition,
        @Nullable Place after,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean withLeeway,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean folded) {
    public AdjustmentSpan(
            Window first,
            long untilS,
            Selection rows,
            long throughPosition,
            @Nullable Place after,
            boolean withLeeway) {
        this(first, untilS, rows, throughPosition, after, withLeeway, false);
    }

    public AdjustmentSpan(Window first, long untilS, Selection rows, long throughPosition, @Nullable Place after) {
        this(first, untilS, rows, throughPosition, after, false);
    }

    public record Place(int bucket, Window window, long position) {}

    /**
     * @param throughPosition the newest that this page took into account, and that the later ones must
     * @param more whether another page may follow
     */
    public record Page(List<AdjustmentBlock> blocks, long throughPosition, boolean more, List<Leeway> leeway) {
        public Page(List<AdjustmentBlock> blocks, long throughPosition, boolean more) {
            this(blocks, throughPosition, more, List.of());
        }

        public Bytes encode() {
            Encoder out = new Encoder();
            out.putList(blocks, block -> block.write(out));
            return Leeway.writeAll(leeway, out.putVarint(throughPosition).putBoolean(more))
                    .bytes();
        }

        public static Page decode(Bytes bytes) {
            Decoder in = new Decoder(bytes);
            return new Page(in.getList(AdjustmentBlock::read), in.getVarint(), in.getBoolean(), Leeway.readAll(in));
        }
    }

    public static AdjustmentSpan of(WindowRun run, Selection rows, long throughPosition) {
        return new AdjustmentSpan(run.window(0), run.toS(), rows, throughPosition, null);
    }

    /** What is left after one of its pages; null if nothing is. */
    public @Nullable AdjustmentSpan after(Page page) {
        if (!page.more) {
            return null;
        }
        AdjustmentBlock last = page.blocks.get(page.blocks.size() - 1);
        Place place = new Place(last.bucket(), last.window(), last.lastPosition());
        return new AdjustmentSpan(first, untilS, rows, page.throughPosition, place, false, folded);
    }

    public AdjustmentSpan withFolds() {
        return new AdjustmentSpan(first, untilS, rows, throughPosition, after, withLeeway, true);
    }

    private void visit(
            AdjustmentView view, Window from, long afterPosition, int bucket, Predicate<AdjustmentBlock> visitor) {
        if (folded) {
            view.visitFolded(from, afterPosition, untilS, bucket, visitor);
        } else {
            view.visit(from, afterPosition, untilS, bucket, visitor);
        }
    }

    private IntStream buckets() {
        String tenant = rows.tenant();
        return tenant != null
                ? IntStream.of(Partitioner.bucket(tenant))
                : Objects.requireNonNullElse(rows.buckets(), BucketSet.ALL).stream();
    }

    public Page firstPage(AdjustmentView all) {
        AdjustmentView view = all.through(throughPosition);
        String tenant = rows.tenant();
        List<AdjustmentBlock> found = new ArrayList<>();
        long[] bytes = {0};
        BooleanSupplier hasRoom = () -> bytes[0] < AdjustmentView.PAGE_BYTES;
        Predicate<AdjustmentBlock> gather = block -> {
            AdjustmentBlock wanted = tenant == null ? block : block.narrowedTo(tenant);
            if (!wanted.rows().isEmpty()) {
                found.add(wanted);
                bytes[0] += wanted.bytes();
            }
            return hasRoom.getAsBoolean();
        };
        buckets().takeWhile(bucket -> hasRoom.getAsBoolean()).forEach(bucket -> {
            if (after == null || bucket > after.bucket) {
                visit(view, first, 0, bucket, gather);
            } else if (bucket == after.bucket) {
                visit(view, after.window, after.position, bucket, gather);
            }
        });
        List<Leeway> leeway = withLeeway ? view.leeway(first, BucketSet.of(buckets())) : List.of();
        return new Page(found, view.newest(), !hasRoom.getAsBoolean(), leeway);
    }
}
