package dev.switchyard.job.testing;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.switchyard.job.Job;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Objects;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;

/** Packs a job that is on the class path as a jar to deploy, with no build. The same class gives the same bytes. */
public final class JobPacker {
    private JobPacker() {}

    /** The job must be a public class. The jar holds its whole top-level class, nested classes included. */
    public static byte[] pack(Class<? extends Job> job) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (ZipOutputStream jar = new ZipOutputStream(bytes)) {
            for (Class<?> member : job.getNestMembers()) {
                String file = member.getName().replace('.', '/') + ".class";
                try (InputStream code = Objects.requireNonNull(job.getResourceAsStream("/" + file))) {
                    put(jar, file, code.readAllBytes());
                }
            }
            put(jar, "META-INF/services/" + Job.class.getName(), job.getName().getBytes(UTF_8));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return bytes.toByteArray();
    }

    private static void put(ZipOutputStream jar, String name, byte[] content) throws IOException {
        ZipEntry entry = new ZipEntry(name);
        entry.setTime(0);
        jar.putNextEntry(entry);
        jar.write(content);
    }
}
