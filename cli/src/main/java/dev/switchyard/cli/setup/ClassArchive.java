package dev.switchyard.cli.setup;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores the classes that this node has loaded, parsed and linked, so that later starts only map them. The launcher names
 * the archive after the jars and the JVM. It has the JVM either use it, or list its classes for it.
 */
final class ClassArchive {
    private static final Logger LOG = LoggerFactory.getLogger(ClassArchive.class);

    /** By then it has also loaded what takes events and answers reads. */
    private static final Duration SETTLING = Duration.ofSeconds(20);

    private ClassArchive() {}

    /** Call it once the node serves. Whatever fails here only makes the next start slower. */
    static void keepUp() {
        String archive = System.getProperty("switchyard.archive");
        String list = System.getProperty("switchyard.archive.list");
        if (archive == null) {
            return;
        }
        Thread thread = new Thread(
                () -> {
                    try {
                        if (list != null) {
                            Thread.sleep(SETTLING.toMillis());
                            make(Path.of(list), Path.of(archive));
                        } else if (!System.getProperty("java.vm.info").contains("sharing")) {
                            LOG.info("The JVM could not use {}, so the next start makes it again", archive);
                            Files.deleteIfExists(Path.of(archive));
                        }
                    } catch (IOException | InterruptedException | IllegalStateException e) {
                        LOG.info("Starts go on without an archive of classes: {}", e.toString());
                    }
                },
                "class-archive");
        thread.setDaemon(true);
        thread.start();
    }

    private static void make(Path list, Path archive) throws IOException, InterruptedException {
        Path draft = archive.resolveSibling("classes.draft");
        Process dump = new ProcessBuilder(
                        "nice",
                        "-n19",
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "@" + Path.of(System.getProperty("switchyard.home"), "lib", "node-jvm.options"),
                        "-Xmx256m",
                        "-XX:ThreadPriorityPolicy=0",
                        "-Xshare:dump",
                        "-XX:SharedClassListFile=" + list,
                        "-XX:SharedArchiveFile=" + draft,
                        "-cp",
                        System.getProperty("java.class.path"))
                .redirectErrorStream(true)
                .redirectOutput(Redirect.DISCARD)
                .start();
        Runtime.getRuntime().addShutdownHook(new Thread(dump::destroyForcibly));
        try {
            if (dump.waitFor() != 0) {
                throw new IOException("the JVM that was to write it ended with " + dump.exitValue());
            }
            replace(archive, draft);
            LOG.info("Stored this node's classes in {}, which shortens later starts", archive);
        } finally {
            Files.deleteIfExists(draft);
            Files.deleteIfExists(list);
        }
    }

    /** Those of earlier releases go too. A node that runs from one keeps what it has mapped. */
    private static void replace(Path archive, Path draft) throws IOException {
        try (FileChannel written = FileChannel.open(draft)) {
            written.force(true);
        }
        try (DirectoryStream<Path> earlier = Files.newDirectoryStream(archive.getParent(), "classes-*.jsa")) {
            for (Path each : earlier) {
                Files.deleteIfExists(each);
            }
        }
        Files.move(draft, archive, StandardCopyOption.ATOMIC_MOVE);
    }
}
