package dev.switchyard.cli.load;

import dev.switchyard.cli.Failure;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Which release each local node starts with: the previous one, if there is any, until it is given this one. */
final class InstalledReleases {
    private final @Nullable Path previous;
    private final Set<String> upgraded = ConcurrentHashMap.newKeySet();

    InstalledReleases(@Nullable Path previous) {
        if (previous != null && !Files.exists(previous.resolve("bin/switchyard"))) {
            throw Failure.wrongCall(previous + " has no bin/switchyard; name the folder of an unpacked release");
        }
        this.previous = previous;
    }

    void install(String node, boolean thisRelease) {
        if (thisRelease) {
            upgraded.add(node);
        } else {
            upgraded.remove(node);
        }
    }

    List<String> javaOptions(String node) {
        return previous == null || upgraded.contains(node)
                ? List.of()
                : List.of("-cp", previous.toAbsolutePath() + "/lib/*");
    }
}
