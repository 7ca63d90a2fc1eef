package dev.switchyard.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NewAddressTest {
    private static final String HOSTS = "jdk.net.hosts.file";

    @Test
    void aNameThatMovesIsSoonFoundAtItsNewAddress(@TempDir Path folder) throws Exception {
        Process process = new ProcessBuilder(
                        ProcessHandle.current().info().command().orElseThrow(),
                        "-D" + HOSTS + "=" + folder.resolve("hosts"),
                        "-cp",
                        System.getProperty("java.class.path"),
                        NewAddressTest.class.getName())
                .start();

        assertThat(process.inputReader().lines()).containsExactly("127.0.0.2", "127.0.0.3");
    }

    /** A JVM reads how long to keep addresses only once, so this needs a new one. */
    public static void main(String[] args) throws Exception {
        Switchyard.forgetAddressesSoon();
        moveTo("127.0.0.2");
        Thread.sleep(1_100);
        moveTo("127.0.0.3");
    }

    private static void moveTo(String address) throws Exception {
        Files.writeString(Path.of(System.getProperty(HOSTS)), address + " node-1\n");
        System.out.println(InetAddress.getAllByName("node-1")[0].getHostAddress());
    }
}
