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
