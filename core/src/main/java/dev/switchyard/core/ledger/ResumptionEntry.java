package dev.switchyard.core.ledger;

import dev.switchyard.core.Messages;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import org.jspecify.annotations.Nullable;

/** A {@link Resumption} in the ledger's log. Only a restore writes one, into state from the third cluster version or a later one. */
public final class ResumptionEntry {
    /** Far from the formats of a {@link LedgerEntry}, which count up from 1. */
    private static final int FORMAT = 100;

    private ResumptionEntry() {}

    public static Bytes encode(Resumption resumption) {
        return new Encoder()
                .putByte(FORMAT)
                .putRaw(Bytes.of(resumption.toByteArray()))
                .bytes();
    }

    /** Null if it is a {@link LedgerEntry}. */
    public static @Nullable Resumption decode(Bytes entry) {
        Decoder in = new Decoder(entry);
        return in.getByte() == FORMAT ? Messages.parse(Resumption.parser(), in.getRest()) : null;
    }
}
