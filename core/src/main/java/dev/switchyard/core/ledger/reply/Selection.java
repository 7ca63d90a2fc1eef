package dev.switchyard.core.ledger.reply;

import dev.switchyard.core.spill.Page;
import dev.switchyard.core.spill.Rows;
import dev.switchyard.core.spill.Source;
import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.protocol.Partitioner;
import dev.switchyard.protocol.Settings;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Which rows of a window a reader wants.
 *
 * @param tenant null for all
 * @param buckets null for all
 */
public record Selection(@Nullable String tenant, @Nullable BucketSet buckets) {
    public static final Selection ALL = new Selection(null, null);

    /** No tenant has this name. */
    public static final Selection NONE = of("");

    public static Selection of(@Nullable String tenant) {
        return new Selection(tenant, null);
    }

    public Encoder write(Encoder out) {
        out.putBoolean(tenant != null);
        if (tenant != null) {
            out.putString(tenant);
        }
        out.putBoolean(buckets != null);
        return buckets == null ? out : out.putBytes(Bytes.of(buckets.toBytes()));
    }

    public static Selection read(Decoder in) {
        return new Selection(
                in.getBoolean() ? in.getString() : null,
                in.getBoolean() ? BucketSet.fromBytes(in.getBytes().copy()) : null);
    }

    /** In blocks, none of which is empty. */
    public Source<Bytes> from(Rows rows) {
        BucketSet wanted = buckets == null ? BucketSet.ALL : buckets;
        if (tenant == null) {
            return rows.pages(wanted).map(Page::rows);
        }
        return equals(NONE) || !wanted.contains(Partitioner.bucket(tenant))
                ? Source.empty()
                : rows.of(tenant).filter(block -> !block.isEmpty());
    }

    /** The shards that may hold some of them. */
    public List<GroupId> shards(Settings settings) {
        if (settings.ledgerShards() == 1 || equals(NONE)) {
            return List.of();
        }
        IntStream wanted = tenant != null
                ? IntStream.of(Partitioner.bucket(tenant))
                : (buckets == null ? BucketSet.ALL : buckets).stream();
        return wanted.mapToObj(settings::ledgerOf).distinct().toList();
    }
}
