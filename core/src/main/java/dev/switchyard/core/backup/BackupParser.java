package dev.switchyard.core.backup;

import dev.switchyard.core.adjustment.AdjustmentBlock;
import dev.switchyard.core.backup.BackupRecord.Adjusted;
import dev.switchyard.core.backup.BackupRecord.End;
import dev.switchyard.core.backup.BackupRecord.Sealed;
import dev.switchyard.core.backup.BackupRecord.Start;
import dev.switchyard.core.ledger.reply.WindowHeader;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.MalformedException;
import dev.switchyard.protocol.Window;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Checks a backup that arrives in slices of any size, and hands on its records. The command line and the ledger share it. */
public final class BackupParser {
    private Encoder unparsed = new Encoder();
    private long parsedBytes;
    private @Nullable Start start;
    private long windows;
    private long position;
    private long adjustedThrough;

    /** How many parts of the next window it has had. */
    private int parts;

    private boolean ended;

    /** Where the next slice must begin. */
    public long offset() {
        return parsedBytes + unparsed.size();
    }

    public @Nullable Start start() {
        return start;
    }

    /** Such a backup may have empty blocks of adjustments, and one that release 0.5 made may lack its last. */
    public boolean isFromArchive() {
        return start != null && start.history().newest().relivedFromS() != null;
    }

    public long windows() {
        return windows;
    }

    /** The position of the last window. */
    public long position() {
        return position;
    }

    /** The position of the last adjustment. */
    public long adjustedThrough() {
        return adjustedThrough;
    }

    public boolean hasEnded() {
        return ended;
    }

    /**
     * A record's bytes are valid only during the call to the receiver. If a record is bad, or the receiver throws {@link
     * MalformedException}, this throws too, and goes back to the start of that record.
     */
    public void feed(Bytes slice, Consumer<BackupRecord> receiver) {
        Bytes rest = unparsed.putRaw(slice).bytes();
        try {
            for (int length = take(rest, receiver); length > 0; length = take(rest, receiver)) {
                parsedBytes += length;
                rest = new Bytes(rest.array(), rest.offset() + length, rest.length() - length);
            }
        } catch (MalformedException e) {
            unparsed = new Encoder();
            throw e;
        }
        if (rest.offset() > 0) {
            unparsed = new Encoder().putRaw(rest);
        }
    }

    /** Returns how many bytes it took: none if it needs more. */
    private int take(Bytes rest, Consumer<BackupRecord> receiver) {
        require(!ended || rest.isEmpty(), "there are bytes after its end");
        if (rest.length() < (parsedBytes == 0 ? BackupFormat.PREAMBLE_BYTES : BackupFormat.FRAME_HEAD_BYTES)) {
            return 0;
        }
        if (parsedBytes == 0) {
            BackupFormat.checkPreamble(rest);
            return BackupFormat.PREAMBLE_BYTES;
        }
        int length = BackupFormat.frameBytes(rest);
        if (rest.length() < length) {
            return 0;
        }
        BackupRecord record = BackupFormat.readFrame(new Bytes(rest.array(), rest.offset(), length));
        check(record);
        receiver.accept(record);
        note(record);
        return length;
    }

    private void check(@Nullable BackupRecord record) {
        require(record != null && (record instanceof Start) == (start == null), "its records are out of order");
        require(parts == (record instanceof Sealed next ? next.part() : 0), "it lacks a part of a window");
        if (record instanceof End end) {
            require(end.windows() == windows, "it should hold " + end.windows() + " windows, and holds " + windows);
            require(
                    start != null && (start.adjustedThrough() == adjustedThrough || isFromArchive()),
                    "it lacks its last adjustments");
        } else if (record instanceof Adjusted adjusted && adjusted.block().size() == 0 && isFromArchive()) {
            require(adjusted.block().position() == 0, "its adjustments are out of order");
        } else if (record instanceof Adjusted adjusted && start != null) {
            AdjustmentBlock block = adjusted.block();
            require(
                    block.position() > adjustedThrough && block.lastPosition() <= start.adjustedThrough(),
                    "its adjustments are out of order");
            block.check();
        } else if (record instanceof Sealed sealed && start != null) {
            WindowHeader header = sealed.header();
            Window window = header.window();
            require(
                    header.position() > position
                            && header.position() <= start.history().position(),
                    "its windows are out of order");
            require(start.settings().windowsS().contains(window.sizeS()), "it holds a window of an unknown size");
            Era era = Era.thatSealed(window, start.history().eras(), start.settings());
            require(
                    era != null
                            && header.sealed()
                            && era.routing().at(window.startS()).number() == header.epoch(),
                    "it holds a window that was not sealed");
        }
    }

    private void note(BackupRecord record) {
        if (record instanceof Start first) {
            start = first;
        } else if (record instanceof Sealed sealed) {
            parts = sealed.last() ? 0 : parts + 1;
            windows += sealed.last() ? 1 : 0;
            position = sealed.last() ? sealed.header().position() : position;
        } else if (record instanceof Adjusted adjusted) {
            adjustedThrough = Math.max(adjustedThrough, adjusted.block().lastPosition());
        } else {
            ended = true;
        }
    }

    private static void require(boolean holds, String otherwise) {
        if (!holds) {
            throw new MalformedException(otherwise);
        }
    }

    public void write(Encoder out) {
        out.putVarint(parsedBytes).putVarint(windows).putVarint(position).putVarint(2L * parts + (ended ? 1 : 0));
        out.putBytes(unparsed.bytes()).putBoolean(start != null);
        if (start != null) {
            out.putJson(start);
        }
        if (holdsAdjustments()) {
            out.putVarint(adjustedThrough);
        }
    }

    public static BackupParser read(Decoder in) {
        BackupParser parser = new BackupParser();
        parser.parsedBytes = in.getVarint();
        parser.windows = in.getVarint();
        parser.position = in.getVarint();
        int partsAndEnded = in.getInt(); // Earlier releases stored only its lowest bit.
        parser.parts = partsAndEnded / 2;
        parser.ended = partsAndEnded % 2 == 1;
        parser.unparsed.putRaw(in.getBytes());
        parser.start = in.getBoolean() ? in.getJson(Start.class) : null;
        parser.adjustedThrough = parser.holdsAdjustments() ? in.getVarint() : 0;
        return parser;
    }

    /** No backup that an earlier release has restored does, so its stored state reads as before. */
    private boolean holdsAdjustments() {
        return start != null && start.adjustedThrough() > 0;
    }
}
