package dev.switchyard.protocol.cloudevents;

import static dev.switchyard.protocol.Decoder.fixedAt;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.Words;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A key that a {@link RestPacker} has met, in one spelling and under one path of other keys. */
final class Field {
    /** What the key means as a member of {@code data}. */
    enum Role {
        ORDINARY,
        AMOUNT,
        /** The parser has a rule for it. */
        UNUSUAL
    }

    private static final int QUICK_BYTES = 2 * Long.BYTES;

    /** Itself for the rest as a whole. */
    final Field parent;

    /** 0 for the rest as a whole. */
    final int depth;

    final int number;

    /** With its quotes. */
    final Bytes key;

    final int keyBytes;
    final Role role;

    /** Whether more rules than those of JSON bear on it in a rest. */
    final boolean isInterpreted;

    /** The first lead that its values had, as {@link RestPacker} codes them, and their packer. Most fields have only one. */
    private int firstLead = -1;

    private @Nullable ValuePacker firstPacker;

    private int[] leads = {};

    private ValuePacker[] packers = {};

    private final long firstWord;
    private final long firstMask;
    private final long secondWord;
    private final long secondMask;

    /** The first spelling that the key had here, which keeps {@link #lastRest} for them all. */
    private final Field original;

    private long lastRest;

    /** By what their keys mean. */
    private final Map<String, Field> originals = new HashMap<>(0);

    Field(@Nullable Field parent, Bytes spelledKey, int number) {
        this.parent = parent == null ? this : parent;
        this.number = number;
        depth = parent == null ? 0 : parent.depth + 1;
        keyBytes = spelledKey.length();
        key = new Bytes(Arrays.copyOf(spelledKey.copy(), keyBytes + QUICK_BYTES), 0, keyBytes);
        firstWord = fixedAt(key.array(), 0);
        firstMask = Words.mask(keyBytes);
        secondWord = fixedAt(key.array(), Long.BYTES);
        secondMask = Words.mask(keyBytes - Long.BYTES);
        Encoder resolved = new Encoder();
        Escapes.appendResolved(key.array(), 1, keyBytes - 1, resolved);
        String name = new String(resolved.array(), 0, resolved.size(), UTF_8);
        role = roleOf(name);
        isInterpreted = depth == 1 ? Attribute.of(Text.of(name)) != null : depth == 2 && role != Role.ORDINARY;
        original = parent == null ? this : parent.originals.computeIfAbsent(name, first -> this);
    }

    private static Role roleOf(String name) {
        boolean hasRule =
                Stream.of("value", "data", "data_base64", "specversion").anyMatch(name::equalsIgnoreCase);
        return name.equals("value") ? Role.AMOUNT : hasRule ? Role.UNUSUAL : Role.ORDINARY;
    }

    /** Whether its key starts here. The array has two words from there on. */
    boolean isAt(byte[] json, int at, int limit) {
        long difference = ((fixedAt(json, at) & firstMask) ^ firstWord)
                | ((fixedAt(json, at + Long.BYTES) & secondMask) ^ secondWord);
        return difference == 0
                && (keyBytes <= QUICK_BYTES
                        || (keyBytes < limit - at && Words.same(json, at, key.array(), 0, keyBytes)));
    }

    /** False if the rest with this serial number has had the key already. */
    boolean occursFirstIn(long rest) {
        boolean first = original.lastRest != rest;
        original.lastRest = rest;
        return first;
    }

    @Nullable
    ValuePacker valuesAfter(int wantedLead) {
        return wantedLead == firstLead ? firstPacker : search(wantedLead);
    }

    private @Nullable ValuePacker search(int wantedLead) {
        for (int i = 0; i < leads.length; i++) {
            if (leads[i] == wantedLead) {
                return packers[i];
            }
        }
        return null;
    }

    void add(int newLead, ValuePacker packer) {
        if (firstPacker == null) {
            firstLead = newLead;
            firstPacker = packer;
            return;
        }
        leads = Arrays.copyOf(leads, leads.length + 1);
        packers = Arrays.copyOf(packers, leads.length);
        leads[leads.length - 1] = newLead;
        packers[leads.length - 1] = packer;
    }
}
