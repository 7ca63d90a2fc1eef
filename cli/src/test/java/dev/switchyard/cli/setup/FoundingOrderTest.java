package dev.switchyard.cli.setup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.cli.Switchyard;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FoundingOrderTest {
    @Test
    void onlyTheFirstDiskGetsTheOrderThatInitHasLeft(@TempDir Path folder) throws IOException {
        Path charter = folder.resolve("charter.json");
        PrintWriter quiet = new PrintWriter(Writer.nullWriter());
        Switchyard.run(
                quiet, quiet, "init", "a=127.0.0.1", "b=127.0.0.2", "c=127.0.0.3", "--charter", charter.toString());

        FoundingOrder.take(charter, folder.resolve("first"));
        FoundingOrder.take(charter, folder.resolve("second"));

        assertThat(folder.resolve("first/found")).exists();
        assertThat(folder.resolve("second/found")).doesNotExist();
    }
}
