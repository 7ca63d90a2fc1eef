import com.sun.nio.file.ExtendedOpenOption;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.*;
import java.util.SplittableRandom;

/** What one random read of a large file costs, which must be out of the page cache. */
public class ReadCost {
    public static void main(String[] args) throws Exception {
        Path file = Path.of(args[0]);
        ByteBuffer buffer = ByteBuffer.allocateDirect(16384).alignedSlice(4096);
        for (String mode : "direct direct direct-open cold warm warm-open".split(" ")) {
            OpenOption[] options = mode.startsWith("direct") ? new OpenOption[] {ExtendedOpenOption.DIRECT} : new OpenOption[0];
            FileChannel kept = FileChannel.open(file, options);
            SplittableRandom random = new SplittableRandom(1);
            long pages = kept.size() / 4096, cpu = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime(), wall = System.nanoTime();
            for (int i = 0; i < 10_000; i++) {
                FileChannel channel = mode.endsWith("open") ? FileChannel.open(file, options) : kept;
                channel.read(buffer.clear().limit(4096), random.nextLong(pages) * 4096);
                if (channel != kept) channel.close();
            }
            System.out.printf("%s: %.1f us of CPU, %.1f in all%n", mode, (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - cpu) / 1e7, (System.nanoTime() - wall) / 1e7);
        }
    }
}
