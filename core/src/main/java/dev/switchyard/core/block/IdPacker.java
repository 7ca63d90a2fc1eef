package dev.switchyard.core.block;

import dev.switchyard.protocol.EventFormat;
import dev.switchyard.protocol.Partitioner;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Finds the {@link IdForm} of each text id. It mostly has that of the last id with the same length and first character. */
final class IdPacker {
    private static final int SLOTS = 256;
    private static final int MAX_PREFIX_BYTES = 64;
    private static final int LEAST_COUNTER_DIGITS = 4;

    /** Where each sender has a prefix of its own, a form costs more than its few ids save. */
    private static final int MAX_PREFIXED_FORMS = 32;

    /** A form that fits may not be the smallest, so a slot's is chosen again about ten times in so many uses. */
    private static final int REVIEW_MASK = 4095;

    /** After so many new prefixes in a row, it takes them for unique, and keeps a form without one. */
    private static final int PATIENCE = 64;

    private final @Nullable IdForm[] forms = new IdForm[SLOTS];
    private final int[] uses = new int[SLOTS];

    /** The hashes of recent prefixes. One is used when it is met again, so that unique ones make no forms. */
    private final long[] sighted = new long[SLOTS];

    /** By the same slots. Where a few prefixes take turns, as a topic's partitions do, this spares making a form for each id. */
    private final @Nullable IdForm[] byPrefix = new IdForm[SLOTS];

    private int newPrefixes;

    /** Equal forms are one object, which a column finds quickest. */
    private final Map<IdForm, IdForm> distinct = new HashMap<>();

    /** Returns the form that it was given. */
    IdForm add(byte[] id, int offset, int length, IdColumn into) {
        int slot = (31 * length + id[offset]) & (SLOTS - 1);
        int use = ++uses[slot];
        IdForm last = forms[slot];
        if (last != null && (use & (use - 1) & REVIEW_MASK) != 0 && into.tryAdd(last, id, offset, length)) {
            return last;
        }
        int prefixLength = into.formCount() < MAX_PREFIXED_FORMS ? likelyPrefix(id, offset, length) : 0;
        boolean hasPrefix = prefixLength > 0 && prefixLength <= MAX_PREFIX_BYTES;
        IdForm form = hasPrefix ? addIfSighted(id, offset, length, prefixLength, into) : null;
        newPrefixes = form != null ? 0 : Math.min(PATIENCE, newPrefixes + (hasPrefix ? 1 : 0));
        // A form without a prefix would fit all the later ids too, and so keep them from a better one.
        boolean isSettled = form != null || !hasPrefix || newPrefixes == PATIENCE;
        form = form != null ? form : addFitting(id, offset, length, 0, into);
        forms[slot] = isSettled ? form : null;
        return form;
    }

    /** Null, with nothing added, if the prefix is new. */
    private @Nullable IdForm addIfSighted(byte[] id, int offset, int length, int prefixLength, IdColumn into) {
        long hash = Partitioner.idHash(id, offset, prefixLength);
        int slot = (int) hash & (SLOTS - 1);
        if (sighted[slot] != hash) {
            sighted[slot] = hash;
            byPrefix[slot] = null;
            return null;
        }
        IdForm form = byPrefix[slot];
        if (form == null || !into.tryAdd(form, id, offset, length)) {
            form = addFitting(id, offset, length, prefixLength, into);
            byPrefix[slot] = form;
        }
        return form;
    }

    private IdForm addFitting(byte[] id, int offset, int length, int prefixLength, IdColumn into) {
        if (distinct.size() == SLOTS) {
            distinct.clear();
        }
        IdForm form = distinct.computeIfAbsent(IdForm.fitting(id, offset, length, prefixLength), first -> first);
        if (!into.tryAdd(form, id, offset, length)) {
            throw new IllegalStateException("an id does not have its own form");
        }
        return form;
    }

    /** All before a UUID, before a counter, or up to the last punctuation. */
    private static int likelyPrefix(byte[] id, int offset, int length) {
        int end = offset + length;
        if (length >= EventFormat.UUID_CHARS
                && EventFormat.hasUuidDashes(id, end - EventFormat.UUID_CHARS, EventFormat.UUID_CHARS)) {
            return length - EventFormat.UUID_CHARS;
        }
        int counter = end;
        while (counter > offset && isDigit(id[counter - 1])) {
            counter--;
        }
        int word = counter;
        boolean onlyLetters = true;
        for (; word > offset && (isDigit(id[word - 1]) || isLetter(id[word - 1])); word--) {
            onlyLetters &= isLetter(id[word - 1]);
        }
        return (onlyLetters && end - counter >= LEAST_COUNTER_DIGITS ? counter : word) - offset;
    }

    private static boolean isDigit(byte character) {
        return character >= '0' && character <= '9';
    }

    private static boolean isLetter(byte character) {
        return (character | 0x20) >= 'a' && (character | 0x20) <= 'z';
    }
}
