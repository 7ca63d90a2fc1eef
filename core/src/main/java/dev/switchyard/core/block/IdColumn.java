package dev.switchyard.core.block;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.EventFormat;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The ids of one block. Its forms are few, so each block lists its own.
 *
 * <pre>
 * forms    a varint count, and each {@link IdForm}
 * numbers  of each id's form
 * ids      bytes: as many for each as its form says
 * </pre>
 */
final class IdColumn {
    private static final int RECENT = 32;

    final Slices packed = new Slices();

    private int[] numbers = {};
    private int count;
    private IdForm[] forms = {IdForm.UUID};
    private int formCount;
    private int formBytes;
    private final Map<IdForm, Integer> numbersByForm = new HashMap<>();

    /** By a few bits of a hint, the number that a form may have. */
    private final int[] recent = new int[RECENT];

    void clear() {
        count = 0;
        formCount = 0;
        formBytes = 0;
        numbersByForm.clear();
        packed.clear();
    }

    void growTo(int events) {
        numbers = Arrays.copyOf(numbers, events);
        packed.growTo(events);
    }

    int formCount() {
        return formCount;
    }

    IdForm form(int event) {
        return forms[numbers[event]];
    }

    /** Takes the 16 bytes of a {@link IdForm#UUID}. */
    void addUuid(byte[] id, int offset) {
        int at = packed.starts[count];
        byte[] out = packed.room(at, EventFormat.UUID_BYTES);
        Encoder.putFixedAt(out, at, Decoder.fixedAt(id, offset));
        Encoder.putFixedAt(out, at + Long.BYTES, Decoder.fixedAt(id, offset + Long.BYTES));
        end(IdForm.UUID, at);
    }

    /** Adds nothing, and returns false, unless the text has that form. */
    boolean tryAdd(IdForm form, byte[] id, int offset, int length) {
        int at = packed.starts[count];
        if (!form.pack(id, offset, length, packed.room(at, length), at)) {
            return false;
        }
        end(form, at);
        return true;
    }

    /** Keeps an id as {@link EventFormat} has it, where a length of 0 stands for a UUID. */
    void addUnpacked(byte[] id, int offset, int storedLength) {
        if (storedLength == 0) {
            addUuid(id, offset);
        } else {
            tryAdd(IdForm.ofAnyBytes(storedLength), id, offset, storedLength);
        }
    }

    private void end(IdForm form, int at) {
        numbers[count] = numberOf(form, form.hashCode());
        packed.starts[++count] = at + form.packedBytes;
    }

    void add(IdColumn other, int from, int events) {
        for (int i = 0; i < events; i++) {
            numbers[count + i] = numberOf(other.form(from + i), other.numbers[from + i]);
        }
        packed.copy(count, other.packed, from, events);
        count += events;
    }

    void add(IdColumn other, int[] chosen, int from, int events) {
        for (int i = 0; i < events; i++) {
            int event = chosen[from + i];
            numbers[count + i] = numberOf(other.form(event), other.numbers[event]);
        }
        packed.copy(count, other.packed, chosen, from, events);
        count += events;
    }

    /** @param hint mostly the same for one form, and another for another */
    @SuppressWarnings("ReferenceEquality") // An equal form only takes longer.
    private int numberOf(IdForm form, int hint) {
        int guess = recent[hint & (RECENT - 1)];
        return guess < formCount && forms[guess] == form ? guess : find(form, hint);
    }

    private int find(IdForm form, int hint) {
        @Nullable Integer known = numbersByForm.putIfAbsent(form, formCount);
        int number = known == null ? define(form) : known;
        forms[number] = form;
        recent[hint & (RECENT - 1)] = number;
        return number;
    }

    private int define(IdForm form) {
        forms = formCount < forms.length ? forms : Arrays.copyOf(forms, 2 * formCount);
        forms[formCount] = form;
        formBytes += form.definitionBytes();
        return formCount++;
    }

    /** The id as {@link EventFormat} has it, without its length. */
    Bytes spelled(int event) {
        IdForm form = form(event);
        byte[] id = new byte[form.spelledBytes + IdForm.SLACK];
        form.spell(packed.array, packed.starts[event], id, 0);
        return new Bytes(id, 0, form.spelledBytes);
    }

    /** 0 for a UUID. */
    int storedLength(int event) {
        return form(event).spelledBytes * form(event).isText;
    }

    int bytes() {
        return packed.bytes(count) + formBytes;
    }

    void write(Encoder out) {
        out.putVarint(formCount);
        for (int form = 0; form < formCount; form++) {
            forms[form].write(out);
        }
        PackedNumbers.write(out, numbers, count);
        packed.write(out, count);
    }

    /** Takes a block's ids, which can then only be read. The column must be empty, and have room for them. */
    void read(Decoder in, int events) {
        for (int left = in.getInt(); left > 0; left--) {
            define(IdForm.read(in));
        }
        count = events;
        new PackedNumbers(in, count).getAll(numbers, 0, count);
        for (int event = 0; event < count; event++) {
            packed.starts[event + 1] = form(event).packedBytes;
        }
        packed.borrow(in.getBytes(), count);
    }

    /** Passes over a block's ids. */
    static Decoder skip(Decoder in, int events) {
        for (int left = in.getInt(); left > 0; left--) {
            IdForm.read(in);
        }
        PackedNumbers.skip(in, events);
        in.getBytes();
        return in;
    }
}
