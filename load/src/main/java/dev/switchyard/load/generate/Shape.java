package dev.switchyard.load.generate;

import dev.switchyard.protocol.Partitioner;
import java.time.Duration;

/** What the events look like. The defaults are the standard load. A share is from 0 to 1. */
public final class Shape {
    long seed = 1;
    String prefix = "tenant";
    int tenants = 40_000;
    int meters = 4;
    int part = 1;
    int parts = 1;
    double hugeShare;
    double resentShare = 0.01;
    double lateShare = 0.02;
    double earlyShare;
    double strayShare;
    double tooLateShare;
    double repeatedShare;
    double boundaryShare;
    long skewMs;
    int decimals;
    Fields fields = Fields.BARE;
    int sources = 16;

    /** What an event carries beside its amount. */
    public enum Fields {
        /** A UUID, and one source for each series. Through the Java client it has no {@code data}. */
        BARE,
        /** Four more fields in {@code data}, UUIDs and text ids, and any source. */
        REGULAR,
        /** Likewise, but over HTTP with other fields in another order. Nothing is tuned on it. */
        REGULAR_HELD_OUT,
        /** Over HTTP, a thousand spellings that follow from the seed, sizes up to kilobytes, and text beyond ASCII. */
        VARYING
    }

    public Shape fields(Fields kind) {
        fields = kind;
        return this;
    }

    public Shape sources(int count) {
        require(count >= 1 && count <= 1_000_000, "sources must be 1 to 1,000,000");
        sources = count;
        return this;
    }

    public Shape seed(long newSeed) {
        seed = newSeed;
        return this;
    }

    /** Tenants are named {@code PREFIX-N}. No other load may use the prefix in the same windows. */
    public Shape prefix(String name) {
        require(
                name.matches("[\\w.-]{1,64}"),
                "a tenant prefix is 1 to 64 letters, digits, dots, dashes or underscores");
        prefix = name;
        return this;
    }

    /** The tenant of rank r sends in proportion to 1/r. */
    public Shape tenants(int count) {
        require(count >= 1 && count <= 4_000_000, "tenants must be 1 to 4,000,000");
        tenants = count;
        return this;
    }

    public Shape meters(int perTenant) {
        require(
                perTenant >= 1 && perTenant <= Population.METERS.size(),
                "meters must be 1 to " + Population.METERS.size());
        meters = perTenant;
        return this;
    }

    /** Sends one of several equal parts of the load, numbered from 1. All must have the same prefix and tenants. */
    public Shape part(int number, int count) {
        require(
                number >= 1 && number <= count && count <= Partitioner.BUCKETS,
                "a part is K/N, with 1 <= K <= N <= 4096");
        part = number;
        parts = count;
        return this;
    }

    /** The share of all events that the largest tenant sends; 0 leaves it its Zipf share. */
    public Shape huge(double share) {
        hugeShare = share(share);
        return this;
    }

    /** Events that repeat the identity of an accepted one, with another value. */
    public Shape resent(double share) {
        resentShare = share(share);
        return this;
    }

    /** Events from the past, within the cluster's lateness. */
    public Shape late(double share) {
        lateShare = share(share);
        return this;
    }

    /** Events from the future, within the cluster's limit. */
    public Shape early(double share) {
        earlyShare = share(share);
        return this;
    }

    /** Events far outside both limits, which the cluster must refuse. */
    public Shape stray(double share) {
        strayShare = share(share);
        return this;
    }

    /** Events from up to two hours before the cluster's lateness, which it must refuse. */
    public Shape tooLate(double share) {
        tooLateShare = share(share);
        return this;
    }

    /** Requests that are sent again whole, as by a sender that missed the reply. */
    public Shape repeated(double share) {
        repeatedShare = share(share);
        return this;
    }

    /** Events in the millisecond before or after the nearest window boundary. */
    public Shape onBoundary(double share) {
        boundaryShare = share(share);
        return this;
    }

    /** Each source's clock is off by its own amount, up to this much either way. */
    public Shape skew(Duration most) {
        skewMs = most.abs().toMillis();
        return this;
    }

    /** Digits after the point in values. */
    public Shape decimals(int digits) {
        require(digits >= 0 && digits <= 6, "decimals must be 0 to 6");
        decimals = digits;
        return this;
    }

    private static double share(double share) {
        require(share >= 0 && share <= 1, "a share must be from 0% to 100%");
        return share;
    }

    public static void require(boolean holds, String message) {
        if (!holds) {
            throw new IllegalArgumentException(message);
        }
    }
}
