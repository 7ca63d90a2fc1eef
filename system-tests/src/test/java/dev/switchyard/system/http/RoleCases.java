package dev.switchyard.system.http;

import static dev.switchyard.system.http.Caller.event;
import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.backup.BackupFormat;
import dev.switchyard.core.control.Command;
import dev.switchyard.core.control.Grant;
import dev.switchyard.core.control.cluster.Tokens;
import dev.switchyard.system.TestCluster;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** What each kind of token may do. */
abstract class RoleCases {
    private final Caller operator = Caller.operator();
    private final Instant time = Caller.now().minusSeconds(2);

    @Test
    void everyCallOfTheDocumentExistsAndNeedsTheRoleThatItNames() {
        Map<Caller, Set<String>> roles = Map.of(
                new Caller(1, "no-such-token"),
                Set.of(),
                create("sender", Grant.Role.INGEST, null),
                Set.of("any", "ingest"),
                create("portal", Grant.Role.READ, "acme"),
                Set.of("any", "read"),
                create("billing", Grant.Role.READ, null),
                Set.of("any", "read", "read-all"));
        Caller.document()
                .get("paths")
                .forEachEntry((template, methods) -> methods.forEachEntry((method, operation) -> {
                    // Only a sealed window has adjusted rows and levels.
                    Instant start = template.matches(".*/(adjusted-rows|levels)") ? time.minusSeconds(600) : time;
                    String path = template.replace("{size}", "2s")
                            .replace("{start}", start.toString())
                            .replace("{tenant}", "acme")
                            .replace("{id}", "1")
                            .replace("/backup/windows", "/backup/windows?format=" + BackupFormat.FORMAT);
                    String needed = operation.at("/security/0/token/0").asText("any");
                    roles.forEach((caller, has) -> {
                        int status = caller.call(method.toUpperCase(Locale.ROOT), path, Map.of(), new byte[0])
                                .status();
                        if (operation.get("security").isEmpty() || has.contains(needed)) {
                            assertThat(status).as("%s with %s", path, has).isIn(200, 400);
                        } else {
                            assertThat(status).as("%s with %s", path, has).isEqualTo(has.isEmpty() ? 401 : 403);
                        }
                    });
                }));
    }

    @Test
    void aReaderOfOneTenantSeesNothingOfOthers() {
        Caller reader = create("own-portal", Grant.Role.READ, "own");
        operator.send(event("own", time, "1"), event("rival", time, "2"), event("rival", time.minusSeconds(3600), "3"));
        String window = "/v1/windows/2s/" + time;
        String usage = "/usage?window=2s&from=" + time + "&to=" + time.plusSeconds(2);

        assertThat(reader.totals("own", time)).containsExactly("calls 1 1");
        assertThat(reader.get("/v1/tenants/own" + usage)
                        .json()
                        .at("/totals/0/sum")
                        .asText())
                .isEqualTo("1");
        assertThat(operator.get(window).body()).contains("rival");
        for (String path : List.of(window, "/v1/status", "/v1/changes", "/v1/late-events")) {
            assertThat(reader.get(path).body()).doesNotContain("rival", "own-portal");
        }
        for (String path : List.of(
                window + "?tenant=rival",
                "/v1/tenants/rival" + usage,
                "/v1" + usage + "&tenant=rival",
                "/v1/late-events?tenant=rival")) {
            assertThat(reader.get(path).status()).isEqualTo(403);
        }
    }

    @Test
    void aRevokedTokenStopsWorkingOnEveryNode() {
        Caller sender = create("leaked", Grant.Role.INGEST, null);
        assertThat(sender.send(event("revoked", time, "1")).status()).isEqualTo(200);

        assertThat(operator.command(new Command.RevokeToken("leaked")).status()).isEqualTo(200);

        for (int node = 0; node < 3; node++) {
            Caller there = sender.through(node);
            TestCluster.await("the node refuses the token", () -> there.send().status() == 401);
        }
    }

    private Caller create(String name, Grant.Role role, String tenant) {
        Caller caller = new Caller(1, "secret-of-" + name);
        assertThat(operator.command(new Command.CreateToken(name, Tokens.hash(caller.token()), role, tenant))
                        .status())
                .isEqualTo(200);
        TestCluster.await(
                "the node knows the token", () -> caller.get("/v1/status").status() == 200);
        return caller;
    }
}
