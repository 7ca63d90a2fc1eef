package dev.switchyard.core.revision;

import dev.switchyard.core.rows.RowReader;
import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.protocol.Partitioner;
import java.util.Collections;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A set of tenants.
 *
 * @param exceptions each is in the set if its bucket is not, and the other way round
 */
public record Tenants(BucketSet buckets, Set<String> exceptions) {
    public static final Tenants NONE = of(BucketSet.NONE);
    public static final Tenants ALL = of(BucketSet.ALL);

    public Tenants {
        exceptions = exceptions.isEmpty() ? Set.of() : Collections.unmodifiableSet(new TreeSet<>(exceptions));
    }

    public static Tenants of(BucketSet buckets) {
        return new Tenants(buckets, Set.of());
    }

    /** Null means all. */
    public static Tenants named(@Nullable String tenant) {
        return tenant == null ? ALL : new Tenants(BucketSet.NONE, Set.of(tenant));
    }

    public boolean contains(String tenant) {
        return buckets.contains(Partitioner.bucket(tenant)) != exceptions.contains(tenant);
    }

    public boolean holds(RowReader row) {
        return buckets.contains(row.bucket()) != (!exceptions.isEmpty() && exceptions.contains(row.tenant()));
    }

    public boolean any() {
        return !buckets.isEmpty() || !exceptions.isEmpty();
    }

    /** Those in which it has any tenant. */
    public BucketSet touchedBuckets() {
        return buckets.union(BucketSet.of(exceptions.stream().mapToInt(Partitioner::bucket)));
    }

    public Tenants union(Tenants other) {
        return combined(other, buckets.union(other.buckets), name -> contains(name) || other.contains(name));
    }

    public Tenants intersection(Tenants other) {
        return combined(other, buckets.intersection(other.buckets), name -> contains(name) && other.contains(name));
    }

    public Tenants minus(Tenants other) {
        return intersection(new Tenants(other.buckets.complement(), other.exceptions));
    }

    private Tenants combined(Tenants other, BucketSet whole, Predicate<String> isMember) {
        return new Tenants(
                whole,
                Stream.concat(exceptions.stream(), other.exceptions.stream())
                        .filter(name -> isMember.test(name) != whole.contains(Partitioner.bucket(name)))
                        .collect(Collectors.toSet()));
    }
}
