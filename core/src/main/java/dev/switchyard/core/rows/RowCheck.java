package dev.switchyard.core.rows;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.switchyard.job.Aggregate;
import dev.switchyard.protocol.Amount;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.EventFormat;
import dev.switchyard.protocol.MalformedException;
import java.util.Arrays;
import java.util.Objects;

/** Judges blocks of rows that come from a worker, where a user's code runs. */
public final class RowCheck {
    /** A job's amounts have 100 on each side of the point, and no sum of them has this many. */
    private static final int MAX_DIGITS = 200;
    /** Far more than one commit can cover, and far less than would overflow a total. */
    private static final long MAX_COUNT = 1L << 44;

    private RowCheck() {}

    /**
     * Whether a table can take the block. It is no stricter than that, so that it passes every block that an earlier
     * release applied, and a replica that replays one agrees with a replica that has it in its snapshot.
     */
    public static boolean applies(Bytes block) {
        try {
            for (RowReader row = new RowReader(block); row.next(); ) {
                requireStorable(row);
            }
            return true;
        } catch (MalformedException e) {
            return false;
        }
    }

    /** Throws {@link MalformedException} unless a worker that keeps the rules could have written every row. */
    public static void requireWellFormed(Bytes block) {
        for (RowReader row = new RowReader(block); row.next(); ) {
            Aggregate aggregate = requireStorable(row);
            require(isName(row.tenantBytes()) && isName(row.meterBytes()), "a name is empty, too long or not UTF-8");
            require(row.isPlain() || hasOneSpelling(row, aggregate), "a row's dimensions or member are garbled");
            require(isPossible(aggregate, row.state()), "a row's numbers cannot come from additions");
        }
    }

    private static Aggregate requireStorable(RowReader row) {
        require(row.seriesLength() <= Character.MAX_VALUE, "a row's names are too long");
        require(row.sum().fits(MAX_DIGITS), "an amount has too many digits");
        return row.aggregate();
    }

    private static boolean isPossible(Aggregate aggregate, RowState state) {
        Amount amount = state.amount();
        boolean anyValue = state.withoutValue() < state.count();
        boolean zero = amount.isNarrow() && amount.unscaled() == 0;
        return state.count() > 0
                && state.count() <= MAX_COUNT
                && state.withoutValue() >= 0
                && state.withoutValue() <= state.count()
                && !state.replaces()
                && (anyValue ? !amount.isAbsent() : zero)
                && switch (aggregate) {
                    case SUM -> true;
                    case DISTINCT -> zero;
                    case MAX, MIN, LATEST -> anyValue || amount.isAbsent();
                    case LEVEL -> !state.isDeclared() && (state.withoutValue() == 0 || !anyValue);
                };
    }

    private static boolean hasOneSpelling(RowReader row, Aggregate aggregate) {
        boolean needsMember = RowKey.hasMembers(aggregate) && row.withoutValue() == 0;
        if (needsMember
                && aggregate == Aggregate.LEVEL
                && !LevelChange.isMember(Objects.toString(row.key().member(), ""))) {
            return false;
        }
        if (RowKey.isPlainlySpelled(row.keyBytes(), needsMember)) {
            return true;
        }
        RowKey key = row.key();
        return (key.member() != null) == needsMember
                && isSame(key.write(new Encoder()).bytes(), row.keyBytes());
    }

    private static boolean isName(Bytes name) {
        int all = 0;
        for (int i = name.offset(); i < name.end(); i++) {
            all |= name.array()[i];
        }
        return !name.isEmpty()
                && name.length() <= EventFormat.MAX_NAME_BYTES
                && (all >= 0 || isSame(Bytes.of(RowReader.text(name).getBytes(UTF_8)), name));
    }

    private static boolean isSame(Bytes one, Bytes other) {
        return Arrays.equals(one.array(), one.offset(), one.end(), other.array(), other.offset(), other.end());
    }

    private static void require(boolean holds, String otherwise) {
        if (!holds) {
            throw new MalformedException(otherwise);
        }
    }
}
