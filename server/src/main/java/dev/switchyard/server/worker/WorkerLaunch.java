package dev.switchyard.server.worker;

import dev.switchyard.worker.WorkerMain;
import java.io.File;
import java.nio.file.Path;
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

    static ProcessBuilder of(String name) {
        ProcessBuilder builder = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx" + HEAP,
                        "-Xms64m",
                        "-XX:+UseSerialGC",
                        "-XX:+UseTransparentHugePages",
                        "-XX:-UsePerfData",
                        // A ramp starts new JVMs, whose compilers would work through the same few methods again in
                        // each of their callers. These save a fifth of the first 20 s (journal/worker-feed.md).
                        "-XX:InlineSmallCode=600",
                        "-XX:Tier4InvocationThreshold=100000",
                        "-XX:Tier4MinInvocationThreshold=5000",
                        "-XX:Tier4CompileThreshold=500000",
                        "-XX:Tier4BackEdgeThreshold=2000000",
                        // Windows wait for the job, so on a busy core only its compilers give way to acks.
                        "-XX:ThreadPriorityPolicy=1",
                        "-XX:CompilerThreadPriority=6",
                        "-XX:JavaPriority9_To_OSPriority=0",
                        "-XX:-PrintWarnings",
                        // The JVM's own messages would land in the pipe.
                        "-XX:+DisplayVMOutputToStderr",
                        "-Xlog:disable",
                        "-cp",
                        ownJarsFirst(System.getProperty("java.class.path")),
                        WorkerMain.class.getName(),
                        name)
                .redirectError(ProcessBuilder.Redirect.INHERIT);
        narrow(builder.environment());
        return builder;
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
        environment.keySet().removeIf(variable -> variable.startsWith("SWITCHYARD_"));
        for (String variable : OPTION_VARIABLES) {
            environment.computeIfPresent(variable, (same, options) -> {
                String kept = NODES_OWN.matcher(options).replaceAll("").strip();
                return kept.isEmpty() ? null : kept;
            });
        }
    }
}
