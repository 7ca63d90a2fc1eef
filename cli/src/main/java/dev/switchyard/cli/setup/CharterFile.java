package dev.switchyard.cli.setup;

import dev.switchyard.cli.Failure;
import dev.switchyard.core.control.cluster.Charter;
import java.io.IOException;
import java.nio.file.Path;

/** Reads the file that {@code init} or {@code up} wrote. */
public final class CharterFile {
    private CharterFile() {}

    public static Charter read(Path file) throws IOException {
        Charter charter = PrivateFiles.readJson(file, Charter.class);
        if (charter.format() > Charter.FORMAT) {
            throw Failure.refused(file + " was made by a newer release of switchyard");
        }
        if (charter.format() < 1) {
            throw Failure.wrongCall(file + " is not a charter; `switchyard init` makes one");
        }
        return charter;
    }
}
