package dev.switchyard.server.control;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.switchyard.server.runtime.ChildProcesses;
import java.io.IOException;
import java.util.concurrent.TimeUnit;

/** The kernel's word on its own clock, which is the only evidence of the time that does not come from the cluster. */
final class KernelClock {
    private static final long PATIENCE_S = 2;

    private KernelClock() {}

    /** Blocks. It is false wherever that cannot be told, as in a container, or before systemd 239. */
    static boolean isSynchronized() {
        try {
            // Java cannot call adjtimex, and this reports what that call returns, whichever NTP client runs.
            Process asked = ChildProcesses.start(
                    new ProcessBuilder("timedatectl", "show", "--property=NTPSynchronized", "--value")
                            .redirectError(ProcessBuilder.Redirect.DISCARD));
            try {
                return asked.waitFor(PATIENCE_S, TimeUnit.SECONDS)
                        && new String(asked.getInputStream().readAllBytes(), UTF_8)
                                .strip()
                                .equals("yes");
            } finally {
                asked.destroyForcibly();
            }
        } catch (IOException absent) {
            return false;
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            return false;
        }
    }
}
