package dev.switchyard.raft.message;

import org.jspecify.annotations.Nullable;

/**
 * One replica's side of an agreement between two, to give the third no vote or acknowledgement and to count none of its. It
 * only ever goes forward, by number and then by stage.
 *
 * @param out null once it has ended, as is {@code partner}
 */
public record Exclusion(
        long number,
        Stage stage,
        @Nullable ReplicaId out,
        @Nullable ReplicaId partner) {
    public static final Exclusion NONE = ended(0);

    /** The bits of a number above these count how often an operator has ended one. */
    private static final int ERA_SHIFT = 32;

    /** A replica shuns the third in every stage but the last. */
    public enum Stage {
        PLEDGED,
        /** Its partner has pledged too, and it holds all that the partner and the third may have decided before. */
        VOUCHING,
        /** Both have vouched. */
        AGREED,
        /** It vouches no more, but its partner may. */
        WITHDRAWN,
        ENDED
    }

    public static Exclusion ended(long number) {
        return new Exclusion(number, Stage.ENDED, null, null);
    }

    /** Ends it without the partner's knowledge. Members take over each other's numbers, so only the partner stays in the old era. */
    public Exclusion abandoned() {
        return ended(number + (1L << ERA_SHIFT));
    }

    /** The next one, ended before it began. */
    public Exclusion declined() {
        return ended(number + 1);
    }

    public long era() {
        return number >> ERA_SHIFT;
    }

    public Exclusion at(Stage next) {
        return new Exclusion(number, next, out, partner);
    }

    public boolean binds() {
        return stage != Stage.ENDED;
    }

    public boolean stands() {
        return stage == Stage.PLEDGED || vouches();
    }

    public boolean vouches() {
        return stage == Stage.VOUCHING || stage == Stage.AGREED;
    }

    /** The same in every process, unlike {@code hashCode}. */
    public long digest() {
        return 31 * number + (stage + " " + out).hashCode();
    }
}
