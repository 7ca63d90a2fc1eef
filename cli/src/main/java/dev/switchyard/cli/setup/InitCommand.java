package dev.switchyard.cli.setup;

import dev.switchyard.cli.Failure;
import dev.switchyard.cli.Output;
import dev.switchyard.cli.Subcommand;
import dev.switchyard.core.control.cluster.Charter;
import dev.switchyard.core.control.cluster.Member;
import dev.switchyard.protocol.Settings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "init",
        description = {
            "Make the charter of a cluster on separate machines.",
            "The charter is a secret file that every node needs. This also prints the first operator token."
        })
public final class InitCommand implements Subcommand {
    @Parameters(paramLabel = Members.SYNTAX, arity = "1..*", description = "The founding nodes, 3 or more.")
    private List<String> nodes = new ArrayList<>();

    @Option(names = "--charter", paramLabel = "FILE", description = "Where to write it. Default: charter.json.")
    private Path file = Path.of("charter.json");

    @Option(
            names = "--tls",
            negatable = true,
            description = "TLS on every port. Default: on, unless every node is on loopback.")
    private @Nullable Boolean tls;

    @Mixin
    private SettingsOptions options = new SettingsOptions();

    @Mixin
    private FirstJobOptions job = new FirstJobOptions();

    @Mixin
    private Output out = new Output();

    private record Result(String charter, String clusterId, boolean tls, String token) {}

    @Override
    public Integer call() throws IOException {
        List<Member> founders = nodes.stream().map(Members::parse).toList();
        if (founders.size() < Founding.REPLICAS) {
            throw Failure.wrongCall("a cluster needs 3 nodes or more");
        }
        Members.checkDistinct(founders);
        Settings settings = options.settings(founders.size());
        if (Files.exists(file)) {
            throw Failure.refused(file + " already exists. A new charter is a new cluster, so it is never overwritten");
        }
        boolean secure =
                tls != null ? tls : !founders.stream().map(Member::host).allMatch(Members::isLoopback);
        Founding founding = Founding.of(
                Charter.FORMAT,
                founders,
                settings,
                options.retention(settings),
                secure,
                options.awaitsRestore(),
                job.forFounding(options.awaitsRestore()));
        PrivateFiles.writeJson(file, founding.charter());
        FoundingOrder.leaveBeside(file);
        return out.result(
                new Result(file.toAbsolutePath().toString(), founding.charter().clusterId(), secure, founding.token()),
                describe(founding));
    }

    private String describe(Founding founding) {
        boolean secure = founding.charter().tls();
        String name = founding.charter().founders().get(0).name();
        return """
                Wrote %1$s. Keep it secret, and copy it to every node.

                The operator token is shown only now:
                  export SWITCHYARD_TOKEN=%2$s

                Next, %3$sstart every founder with --found:
                  switchyard node %4$s --charter %1$s --data DIR%5$s --found

                If no founder reads this very file, also run `touch DIR/found` on one of them, and never again.
                Unless timedatectl calls a founder's clock synchronized, check the time and run `switchyard confirm-time`.
                """.formatted(
                        file,
                        founding.token(),
                        secure ? "make certificates with `switchyard certs --charter " + file + "`.\nThen " : "",
                        name,
                        secure ? " --certs certs/" + name : "");
    }
}
