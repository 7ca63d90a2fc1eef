package dev.switchyard.cli.operate;

import dev.switchyard.cli.Failure;
import dev.switchyard.client.api.ApiException;
import dev.switchyard.client.api.ClusterApi;
import dev.switchyard.core.backup.BackupRecord.Start;
import dev.switchyard.core.control.Command.LastBackups;
import dev.switchyard.core.control.Command.Reopen;
import dev.switchyard.core.control.Outcome;
import dev.switchyard.core.timeline.Epoch;
import dev.switchyard.core.timeline.Routing;
import dev.switchyard.protocol.ClusterVersion;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "reopen",
        description = {
            "Take events again after `backup --close`, if the move is called off.",
            "That backup then lacks what follows, so this marks it and writes FILE.used, which --nothing-lost heeds.",
            "It also opens a cluster that awaits a restore, which rules out --nothing-lost and an archive."
        })
public final class ReopenCommand extends ClusterCommand {
    @Option(
            names = "--backup-deleted",
            description = "Go on although that backup is not where it was saved, since you have deleted it.")
    private boolean backupDeleted;

    @Override
    public Integer call() throws IOException {
        ClusterApi api = cluster.api().withPatience(Duration.ofSeconds(30));
        List<String> files = new ArrayList<>();
        Operator operator = connect();
        if (operator.status().clusterVersion() >= ClusterVersion.SECOND) {
            operator.execute(new LastBackups(null)).reply().path("files").forEach(file -> files.add(file.asText()));
        }
        List<Path> here =
                files.stream().map(Path::of).filter(Files::isRegularFile).toList();
        if (here.size() < files.size() && !backupDeleted) {
            throw Failure.refused("--nothing-lost would still believe " + String.join(" and ", files)
                    + "; run this where that is, or delete it and its copies, and add --backup-deleted");
        }
        if (!backupDeleted && mayHaveUnlistedBackup(api)) {
            throw Failure.refused(
                    "the cluster was closed before `upgrade finalize`, so it does not know where its last backup lies."
                            + " --nothing-lost would still believe that; delete it and its copies, and add --backup-deleted");
        }
        for (Path file : here) {
            new LastBackup(file, api.get("/v1/backup", Start.class)).markReopened();
        }
        Outcome outcome = operator.execute(new Reopen(files.isEmpty() ? null : files));
        Opening.await(cluster.api());
        out.note("Its earlier backups lack what it takes from now on, so restore no copy of them with --nothing-lost."
                + " If it awaits a restore, it does not know the old cluster's identities until then.");
        return print(outcome);
    }

    private static boolean mayHaveUnlistedBackup(ClusterApi api) {
        try {
            Routing routing =
                    api.get("/v1/backup", Start.class).history().newest().routing();
            boolean closedAtFirstVersion = false;
            for (Epoch epoch : routing.epochs()) {
                closedAtFirstVersion =
                        epoch.closed() && (closedAtFirstVersion || epoch.clusterVersion() < ClusterVersion.SECOND);
            }
            return closedAtFirstVersion && !routing.neverOpened();
        } catch (ApiException e) {
            if (e.status() == HttpURLConnection.HTTP_CONFLICT) {
                return false; // It awaits a restore.
            }
            throw e;
        }
    }
}
