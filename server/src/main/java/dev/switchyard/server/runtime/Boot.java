package dev.switchyard.server.runtime;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** This run of the machine's kernel. Where the kernel does not tell, each process counts as a boot of its own. */
public final class Boot {
    /** Kept open, so that a node with no descriptor to spare can still tell the time. */
    private static final @Nullable RandomAccessFile UPTIME = openUptime();

    public static final String ID = readId();

    private Boot() {}

    /** The time since the boot. Nobody can set it, and unlike {@link System#nanoTime} it counts a suspension. */
    public static synchronized long elapsedMs() {
        if (UPTIME == null) {
            return Loop.nowMs();
        }
        try {
            byte[] line = new byte[64];
            UPTIME.seek(0);
            String text = new String(line, 0, UPTIME.read(line), StandardCharsets.US_ASCII);
            return new BigDecimal(text.substring(0, text.indexOf(' ')))
                    .movePointRight(3)
                    .longValue();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static @Nullable RandomAccessFile openUptime() {
        try {
            return new RandomAccessFile("/proc/uptime", "r");
        } catch (IOException absent) {
            return null;
        }
    }

    private static String readId() {
        try {
            if (UPTIME != null) {
                return Files.readString(Path.of("/proc/sys/kernel/random/boot_id"))
                        .strip();
            }
        } catch (IOException absent) {
            // As without the uptime.
        }
        return UUID.randomUUID().toString();
    }
}
