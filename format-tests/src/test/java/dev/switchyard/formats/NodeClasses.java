package dev.switchyard.formats;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.tree.ClassNode;

/** The compiled classes of a node and the Java client. Formats are found in them, so that a new one cannot be forgotten. */
final class NodeClasses {
    /** Not the HTTP API, which {@code openapi.json} describes, nor a worker's pipe, whose two ends are always one build. */
    private static final Pattern COVERED = Pattern.compile(
            "dev/switchyard/(?!server/(api|http|metrics)/|client/api/|protocol/(En|De)coder)(protocol|transport|core|conversion/archive|storage|raft|routing|client|server)/.*");

    static final List<ClassNode> ALL = read();

    private NodeClasses() {}

    static Class<?> load(String internalName) {
        try {
            return Class.forName(internalName.replace('/', '.'), false, NodeClasses.class.getClassLoader());
        } catch (ClassNotFoundException e) {
            throw new IllegalStateException(e);
        }
    }

    static boolean covers(String internalName) {
        return COVERED.matcher(internalName).matches();
    }

    /** Without its package, so that a class can move. */
    static String shortName(String name) {
        return name.substring(Math.max(name.lastIndexOf('/'), name.lastIndexOf('.')) + 1);
    }

    private static List<ClassNode> read() {
        List<ClassNode> classes = new ArrayList<>();
        try {
            for (String entry : System.getProperty("java.class.path").split(File.pathSeparator, -1)) {
                Path path = Path.of(entry);
                if (Files.isDirectory(path) && !path.endsWith("test-classes")) {
                    read(path, classes);
                } else if (path.getFileName().toString().startsWith("switchyard-")) {
                    try (FileSystem jar = FileSystems.newFileSystem(path)) {
                        read(jar.getPath("/"), classes);
                    }
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        classes.sort(Comparator.comparing(type -> shortName(type.name) + " " + type.name));
        return classes;
    }

    private static void read(Path root, List<ClassNode> classes) throws IOException {
        try (Stream<Path> files = Files.walk(root)) {
            for (Path file : files.toList()) {
                String name = root.relativize(file).toString();
                if (name.endsWith(".class") && covers(name)) {
                    ClassNode type = new ClassNode();
                    new ClassReader(Files.readAllBytes(file)).accept(type, ClassReader.SKIP_DEBUG);
                    classes.add(type);
                }
            }
        }
    }
}
