package dev.switchyard.connectors.file;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;

/** For input that must be read twice. It is gone once it is closed, or the process is. */
final class TemporaryFile {
    private TemporaryFile() {}

    static FileChannel open(String suffix) throws IOException {
        return FileChannel.open(
                Files.createTempFile("switchyard-send-", suffix),
                StandardOpenOption.READ,
                StandardOpenOption.WRITE,
                StandardOpenOption.DELETE_ON_CLOSE);
    }
}
