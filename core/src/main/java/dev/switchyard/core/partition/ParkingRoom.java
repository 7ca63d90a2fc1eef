package dev.switchyard.core.partition;

import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/**
 * The room that all of a node's partitions share for parked events, names and late events. It decides who waits and how far back a worker
 * starts to read, and never what a log means.
 *
 * @param limitBytes the most that may be parked, since each worker holds the events of its partitions until they are due
 * @param usedBytes how much is parked now
 * @param keptBytes how much of its parked events one replica may hold itself, to spare workers some replay
 * @param dictionaryBytes how much text of names one replica may hold, before its log numbers them anew
 * @param onFull takes a tenant that has been made to wait
 * @param onTooManyNames takes a tenant that waits because of its long names
 * @param lateListIsFullFor takes the tenant of an event that is too late
 * @param vouchers for late events whose identities would be forgotten
 */
public record ParkingRoom(
        long limitBytes,
        LongSupplier usedBytes,
        LongSupplier keptBytes,
        LongSupplier dictionaryBytes,
        Consumer<String> onFull,
        Consumer<String> onTooManyNames,
        Predicate<String> lateListIsFullFor,
        Vouchers vouchers) {
    public static final ParkingRoom UNLIMITED = keeping(Long.MAX_VALUE);

    /** With no vouchers. */
    public ParkingRoom(
            long limitBytes,
            LongSupplier usedBytes,
            LongSupplier keptBytes,
            LongSupplier dictionaryBytes,
            Consumer<String> onFull,
            Consumer<String> onTooManyNames,
            Predicate<String> lateListIsFullFor) {
        this(
                limitBytes,
                usedBytes,
                keptBytes,
                dictionaryBytes,
                onFull,
                onTooManyNames,
                lateListIsFullFor,
                new Vouchers(0));
    }

    /** In which no early event waits. */
    public static ParkingRoom keeping(long keptBytes) {

        return new ParkingRoom(
                Long.MAX_VALUE,
                () -> 0,
                () -> keptBytes,
                () -> Long.MAX_VALUE,
                tenant -> {},
                tenant -> {},
                tenant -> false);
    }
}
