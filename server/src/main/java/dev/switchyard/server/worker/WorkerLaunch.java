package dev.switchyard.server.worker;

import dev.switchyard.core.worker.Build;
import dev.switchyard.worker.WorkerMain;
import java.io.File;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** A worker's command line and environment. */
final class WorkerLaunch {
    private static final String HEAP = System.getProperty("switchyard.workerHeap", "1g");
    private static final List<String> OPTION_VARIABLES =
            List.of("JAVA_TOOL_OPTIONS", "JDK_JAVA_OPTIONS", "_JAVA_OPTIONS");
    /** A JVM refuses to start with two collectors, or with a least heap above its largest. */
    private static final Pattern NODES_OWN =
            Pattern.compile("(?<!\\S)(-XX:[+-]Use(Serial|Parallel|G1|Z|Shenandoah|Epsilon)GC|-Xm[nsx]\\S+)(?!\\S)");

    private static final Pattern WORKERS_OWN =
            Pattern.compile("(switchyard-(worker|core|protocol|job-api)|hash4j|jackson)-[^/]*$");

    private WorkerLaunch() {}

    static ProcessBuilder of(String name, Build build) {
        List<String> command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx" + HEAP,
                "-Xms64m",
                "-XX:+UseSerialGC",
                // A heap that shrinks after each full collection has the kernel clear the same pages again and again.
                "-XX:MaxHeapFreeRatio=100",
                "-XX:-UsePerfData",
                // The compiler would work through the same few methods again in each of their callers.
                "-XX:InlineSmallCode=600",
                // With a thread for each, it would also compile all of them at once, and none would be spared.
                "-XX:CICompilerCount=2",
                // Cheaper profiling and compiling, for code that is as quick. Only Java 17 has the count.
                "-XX:+IgnoreUnrecognizedVMOptions",
                "-XX:+UnlockDiagnosticVMOptions",
                "-XX:InlineFrequencyCount=15000",
                "-XX:-C1ProfileInlinedCalls",
                "-XX:TypeProfileLevel=0",
                "-XX:LoopOptsCount=8",
                // Windows wait for the job, so on a busy core only its compilers give way to acks.
                "-XX:ThreadPriorityPolicy=1",
                "-XX:CompilerThreadPriority=6",
                "-XX:JavaPriority9_To_OSPriority=0",
                "-XX:-PrintWarnings",
                // The JVM's own messages would land in the pipe.
                "-XX:+DisplayVMOutputToStderr",
                "-Xlog:disable"));
        if (name.equals(SideWorkers.YIELDING)) {
            command.add("-XX:JavaPriority5_To_OSPriority=8"); // As the node's own lowest threads.
        }
        command.addAll(tuning(build, Runtime.getRuntime().availableProcessors()));
        command.addAll(
                List.of("-cp", ownJarsFirst(System.getProperty("java.class.path")), WorkerMain.class.getName(), name));
        ProcessBuilder builder = new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT);
        narrow(builder.environment());
        return builder;
    }

    /**
     * On a small machine, a new JVM's compilers take the CPU that a failover needs. The stock job is light enough to do without
     * the optimizing one, and a user's job may not be. See journal/worker-tallies.md.
     */
    private static List<String> tuning(Build build, int cores) {
        if (cores > 2) {
            return List.of("-XX:+UseTransparentHugePages");
        }
        return build.jarSha256() == null
                ? List.of("-XX:TieredStopAtLevel=1")
                : List.of(
                        "-XX:Tier4InvocationThreshold=100000",
                        "-XX:Tier4MinInvocationThreshold=5000",
                        "-XX:Tier4CompileThreshold=500000",
                        "-XX:Tier4BackEdgeThreshold=2000000");
    }

    /** A JVM opens and searches every jar before the one that has a class, and a node has a hundred. */
    private static String ownJarsFirst(String classPath) {
        return Arrays.stream(classPath.split(File.pathSeparator))
                .sorted(Comparator.comparing(
                        entry -> !WORKERS_OWN.matcher(entry).find()))
                .collect(Collectors.joining(File.pathSeparator));
    }

    /** Other options stay, since a job may need a system property. */
    static void narrow(Map<String, String> environment) {
        environment
                .keySet()
                .removeIf(variable ->
                        variable.matches("SWITCHYARD_.*|AWS_(ACCESS_KEY_ID|SECRET_ACCESS_KEY|SESSION_TOKEN)"));
        for (String variable : OPTION_VARIABLES) {
            environment.computeIfPresent(variable, (same, options) -> {
                String kept = NODES_OWN.matcher(options).replaceAll("").strip();
                return kept.isEmpty() ? null : kept;
            });
        }
    }
}
