package dev.switchyard.server.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.FileInputStream;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;

class ChildProcessesTest {
    @Test
    void aShortageRefusesStartsWhileItLastsAndClosesNothing() throws Exception {
        assertExit("counted", 0);
    }

    @Test
    void aShortageThatTheCountMissedEndsTheProcess() throws Exception {
        assertExit("missed", 70);
    }

    private static void assertExit(String shortage, int status) throws Exception {
        Process jvm = new ProcessBuilder(
                        "sh",
                        "-c",
                        "ulimit -n 512 && exec \"$0\" \"$@\"",
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-XX:TieredStopAtLevel=1",
                        "-cp",
                        System.getProperty("java.class.path"),
                        Starved.class.getName(),
                        shortage)
                .redirectErrorStream(true)
                .start();
        String output = new String(jvm.getInputStream().readAllBytes(), UTF_8);
        assertThat(jvm.waitFor()).as(output).isEqualTo(status);
    }

    /** Tries a start with no free descriptor, then with one, and so on until it works. */
    static final class Starved {
        private Starved() {}

        public static void main(String[] args) throws Exception {
            LongSupplier free = args[0].equals("missed") ? () -> Long.MAX_VALUE : Descriptors::free;
            ProcessBuilder child = new ProcessBuilder("true");
            ChildProcesses.start(child).waitFor();
            Deque<FileInputStream> held = takeAll();
            for (int freed = 0; freed <= 40; freed++) {
                try {
                    ChildProcesses.start(child, free).waitFor();
                    return;
                } catch (IOException refused) {
                    if (System.in.available() != 0) { // Throws if descriptor 0 was closed.
                        throw new IllegalStateException("descriptor 0 is another file", refused);
                    }
                    held.pop().close();
                }
            }
            throw new IllegalStateException("40 free descriptors were not enough");
        }

        private static Deque<FileInputStream> takeAll() {
            Deque<FileInputStream> held = new ArrayDeque<>();
            try {
                while (true) {
                    held.push(new FileInputStream("/dev/null"));
                }
            } catch (FileNotFoundException noneLeft) {
                return held;
            }
        }
    }
}
