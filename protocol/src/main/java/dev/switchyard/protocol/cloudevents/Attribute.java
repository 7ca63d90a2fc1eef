package dev.switchyard.protocol.cloudevents;

import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The members of an event that Switchyard interprets. */
enum Attribute {
    ID,
    SOURCE,
    SUBJECT,
    TYPE,
    TIME,
    SPECVERSION,
    DATACONTENTTYPE,
    DATA,
    DATA_BASE64;

    private static final int SLOTS = 32;
    private static final @Nullable Attribute[] BY_SLOT = new Attribute[SLOTS];

    static {
        for (Attribute attribute : values()) {
            if (BY_SLOT[slot(attribute.key)] != null) {
                throw new IllegalStateException(attribute + " needs a slot of its own");
            }
            BY_SLOT[slot(attribute.key)] = attribute;
        }
    }

    @SuppressWarnings("ImmutableEnumChecker") // It is never pointed elsewhere.
    private final Text key = Text.of(name().toLowerCase(Locale.ROOT));

    /** Null for an extension. The keys of the data may have any case, or {@code Data} would be billed as nothing. */
    static @Nullable Attribute of(Text key) {
        Attribute candidate = key.length < 2 ? null : BY_SLOT[slot(key)];
        if (candidate != null && candidate.key.sameAs(key)) {
            return candidate;
        }
        return key.sameIgnoringCase(DATA.key) ? DATA : key.sameIgnoringCase(DATA_BASE64.key) ? DATA_BASE64 : null;
    }

    @SuppressWarnings("EnumOrdinal") // The bits are never stored.
    int bit() {
        return 1 << ordinal();
    }

    @Override
    public String toString() {
        return key.quoted();
    }

    private static int slot(Text key) {
        return (key.length + key.array[key.offset + 1]) & (SLOTS - 1);
    }
}
