package dev.switchyard.cli.operate;

import dev.switchyard.cli.Failure;
import dev.switchyard.cli.Table;
import dev.switchyard.cli.setup.Founding;
import dev.switchyard.client.api.ApiException;
import dev.switchyard.core.control.Command.CreateToken;
import dev.switchyard.core.control.Command.RevokeToken;
import dev.switchyard.core.control.Grant;
import dev.switchyard.core.control.cluster.Tokens;
import dev.switchyard.protocol.Acks;
import dev.switchyard.protocol.ClusterVersion;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "token",
        description = "Manage access tokens: create, list, revoke.",
        subcommands = {
            TokenCommand.CreateCommand.class,
            TokenCommand.ListCommand.class,
            TokenCommand.RevokeCommand.class
        })
public final class TokenCommand extends CommandGroup {
    private static @Nullable String word(@Nullable Acks acks) {
        return acks == null ? null : StatusText.word(acks);
    }

    @Command(name = "create", description = "Make a token and print it, this once. The cluster keeps only its hash.")
    static final class CreateCommand extends ClusterCommand {
        @Parameters(paramLabel = "NAME", description = "Names it in the trail, and when it is revoked.")
        private String name = "";

        @Option(
                names = "--role",
                paramLabel = "ingest|read|operate",
                required = true,
                description = "What it allows. An operator can do everything, which includes running code.")
        private Grant.Role role = Grant.Role.INGEST;

        @Option(names = "--tenant", paramLabel = "TENANT", description = "The only tenant that a reader may see.")
        private @Nullable String tenant;

        @Option(
                names = "--acks",
                paramLabel = "stored|judged",
                description =
                        "What an ingest token's requests over HTTP get, unless they say ?acks=judged. Default: judged.")
        private Acks acks = Acks.JUDGED;

        private record Result(
                String name,
                String role,
                @Nullable String tenant,
                @Nullable String acks,
                String token) {}

        @Override
        public Integer call() {
            String token = Founding.newToken();
            CreateToken create = new CreateToken(name, Tokens.hash(token), role, tenant, acks);
            Operator operator = connect();
            // Control refuses it too, but a node of release 0.6 could only say that it cannot read the command.
            if (acks == Acks.STORED && operator.status().clusterVersion() < ClusterVersion.THIRD) {
                throw Failure.refused("no token can ask for stored acks until you run `switchyard upgrade finalize`");
            }
            try {
                operator.execute(create);
            } catch (ApiException e) {
                if (e.outcomeUnknown()) {
                    throw Failure.unknown(e.getMessage() + ". If `token list` shows " + name
                            + ", revoke it and create it again: nobody has its secret");
                }
                throw e;
            }
            if (!out.json()) {
                out.note("The token " + name + " is shown only now:");
            }
            return out.result(new Result(name, StatusText.word(role), tenant, word(create.acks()), token), token);
        }
    }

    @Command(name = "list", description = "List the tokens' names and roles.")
    static final class ListCommand extends ClusterCommand {
        private record Entry(
                String name,
                String role,
                @Nullable String tenant,
                @Nullable String acks) {}

        @Override
        public Integer call() {
            Operator operator = connect();
            if (!operator.statusJson().has("tokens")) {
                throw Failure.refused("this needs an operator's token");
            }
            List<Entry> entries = operator.status().tokens().stream()
                    .map(grant ->
                            new Entry(grant.name(), StatusText.word(grant.role()), grant.tenant(), word(grant.acks())))
                    .sorted(Comparator.comparing(Entry::name))
                    .toList();
            Table table = new Table("NAME", "ROLE", "TENANT", "ACKS");
            entries.forEach(entry -> table.row(entry.name(), entry.role(), entry.tenant(), entry.acks()));
            return out.result(Map.of("tokens", entries), table.toString());
        }
    }

    @Command(name = "revoke", description = "Make a token useless, on every node.")
    static final class RevokeCommand extends ClusterCommand {
        @Parameters(paramLabel = "NAME", description = "As `token list` shows it.")
        private String name = "";

        @Override
        public Integer call() {
            return execute(new RevokeToken(name));
        }
    }
}
