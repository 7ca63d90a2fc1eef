package dev.switchyard.cli.operate;

import dev.switchyard.core.backup.BackupFormat;
import dev.switchyard.core.backup.BackupParser;
import dev.switchyard.core.backup.BackupRecord;
import dev.switchyard.core.backup.KeptWindows;
import dev.switchyard.protocol.Bytes;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;

/** Writes a backup's history. Everything passes the checks of a restore before it is written. */
final class BackupWriter {
    final BackupParser written = new BackupParser();
    private final OutputStream out;

    BackupWriter(BackupRecord.Start start, OutputStream out) {
        this.out = out;
        append(BackupFormat.preamble());
        append(start);
    }

    void append(BackupRecord record) {
        append(BackupFormat.frame(record));
    }

    void append(Bytes bytes) {
        written.feed(bytes, record -> {});
        try {
            out.write(bytes.array(), bytes.offset(), bytes.length());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Takes an adjustment, or a window unless it has expired, from an earlier backup or an archive. */
    void appendIfKept(BackupRecord record, KeptWindows kept) {
        if (record instanceof BackupRecord.Adjusted
                || (record instanceof BackupRecord.Sealed sealed
                        && kept.has(sealed.header().window()))) {
            append(record);
        }
    }
}
