package dev.switchyard.raft.internals;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URL;
import java.net.URLClassLoader;
import java.nio.ByteBuffer;
import java.util.Random;
import java.util.zip.Checksum;
import org.apache.ratis.util.JavaUtils;
import org.apache.ratis.util.PureJavaCrc32C;
import org.junit.jupiter.api.Test;

class ChecksumTest {
    @Test
    void ourStandInGivesTheChecksumsOfRatisOwnClass() throws Exception {
        URL ratisJar = JavaUtils.class.getProtectionDomain().getCodeSource().getLocation();
        try (URLClassLoader ratisAlone = new URLClassLoader(new URL[] {ratisJar}, null)) {
            Checksum theirs = ratisAlone
                    .loadClass(PureJavaCrc32C.class.getName())
                    .asSubclass(Checksum.class)
                    .getConstructor()
                    .newInstance();
            Checksum ours = new PureJavaCrc32C();
            assertThat(PureJavaCrc32C.class
                            .getProtectionDomain()
                            .getCodeSource()
                            .getLocation()
                            .getPath())
                    .isNotEqualTo(ratisJar.getPath());
            Random random = new Random(1);
            for (int length = 0; length < 3000; length += 7) {
                byte[] bytes = new byte[length];
                random.nextBytes(bytes);
                assertThat(sum(ours, bytes)).isEqualTo(sum(theirs, bytes));
            }
        }
    }

    private static long sum(Checksum checksum, byte[] bytes) {
        checksum.reset();
        checksum.update(ByteBuffer.allocateDirect(bytes.length).put(bytes).flip());
        checksum.update(bytes, 0, bytes.length);
        checksum.update(bytes.length);
        return checksum.getValue();
    }
}
