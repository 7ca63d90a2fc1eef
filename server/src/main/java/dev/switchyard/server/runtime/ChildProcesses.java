package dev.switchyard.server.runtime;

import java.io.IOException;
import java.util.function.LongSupplier;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The only way in which a node may start a process. When JDK 17 fails before it has made all of a child's pipes, it closes
 * two descriptors whose numbers it reads from uninitialized memory. Their owners then write to whatever gets them next.
 */
public final class ChildProcesses {
    private static final Logger LOG = LoggerFactory.getLogger(ChildProcesses.class);

    /** A start takes ten at most. The rest is for what other threads open meanwhile. */
    private static final int LEAST_FREE = 32;
    /** ENFILE and EMFILE, the ways in which {@code pipe} fails. JDKs differ in the punctuation. */
    private static final Pattern NO_PIPE = Pattern.compile("\\berror(=|: )2[34]\\b");

    private static final long LAST_WORDS_MS = 20;

    private ChildProcesses() {}

    /** Throws if descriptors are short, and ends this process if they run out during the start all the same. */
    public static Process start(ProcessBuilder builder) throws IOException {
        return start(builder, Descriptors::free);
    }

    /** One at a time, so that no two count on the same free descriptors. */
    static synchronized Process start(ProcessBuilder builder, LongSupplier free) throws IOException {
        if (free.getAsLong() < LEAST_FREE) {
            throw new IOException("Too many open files to start a process; raise `ulimit -n`");
        }
        try {
            return builder.start();
        } catch (IOException e) {
            if (NO_PIPE.matcher(String.valueOf(e.getCause())).find()) {
                halt(e);
            }
            throw e;
        } catch (OutOfMemoryError e) {
            if (e.getMessage() == null) { // The launcher's malloc failed. A lack of heap or threads has a message.
                halt(e);
            }
            throw e;
        }
    }

    /** A log that blocks must not keep the node serving. */
    private static void halt(Throwable failure) {
        try {
            Thread lastWords = new Thread(() -> LOG.error(
                    "Stopping, since a failed start of a process may have closed a file in use: {}",
                    failure.toString()));
            lastWords.start();
            lastWords.join(LAST_WORDS_MS);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        } finally {
            Runtime.getRuntime().halt(70);
        }
    }
}
