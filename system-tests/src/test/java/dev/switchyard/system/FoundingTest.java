package dev.switchyard.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.switchyard.cli.local.LocalCluster;
import dev.switchyard.cli.local.Ports;
import dev.switchyard.client.api.ClusterApi;
import dev.switchyard.job.Event;
import dev.switchyard.job.Job;
import dev.switchyard.job.Meters;
import dev.switchyard.protocol.Window;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("long")
class FoundingTest {
    public static final class FlatRate implements Job {
        @Override
        public void process(Event event, Meters meters) {
            meters.add("flat", 7);
        }
    }

    @TempDir
    Path folder;

    @Test
    void aClusterThatAwaitsARestoreMustNameItsJob() {
        assertThat(up("--await-restore").exits(2).stderr()).contains("--jar", "--stock-job");
        Path charter = folder.resolve("charter.json");
        Object[] nodes = {"a=127.0.0.1:7400", "b=127.0.0.1:7410", "c=127.0.0.1:7420"};
        Cli.run("init", nodes[0], nodes[1], nodes[2], "--charter", charter, "--await-restore")
                .exits(2);
        Cli.run("init", nodes[0], nodes[1], nodes[2], "--charter", charter, "--await-restore", "--stock-job")
                .exits(0);
    }

    @Test
    void theUsersJobOwnsTheLargeWindowThatIsOpenAtTheFounding() {
        LocalCluster local = LocalCluster.open(folder.resolve("cluster"));
        try {
            up("--windows", "2s,1h", "--jar", JobJar.build(FlatRate.class, folder))
                    .exits(0);
            HttpUser user = new HttpUser(new ClusterApi(local.endpoint()));
            long nowS = user.sendNow("e", 1);
            JsonNode minute = user.get(Window.containing(2, nowS), "?wait=20s");
            assertThat(minute.at("/totals/0/meter").asText()).isEqualTo("flat");
            assertThat(minute.at("/totals/0/sum").asText()).isEqualTo("7");
            assertThat(user.get(Window.containing(3600, nowS), "/owners").at("/owners/v1"))
                    .hasSize(4096);
            Cli.run("patch", "v1", "--set", "unused=1", "--dir", local.dir()).exits(0);
        } finally {
            local.killAll();
        }
    }

    @Test
    void noClusterIsFoundedWithAJobThatCannotRun() {
        assertThat(up("--set", "scale=much").exits(1).stderr()).contains("v1 cannot run", "scale");
        assertThat(LocalCluster.open(folder.resolve("cluster")).founded()).isFalse();
    }

    private Cli up(Object... options) {
        Object[] common = {"up", "--dir", folder.resolve("cluster"), "--port", Ports.freeRange(9), "--partitions", 1};
        return Cli.run(
                Stream.concat(Arrays.stream(common), Arrays.stream(options)).toArray());
    }
}
