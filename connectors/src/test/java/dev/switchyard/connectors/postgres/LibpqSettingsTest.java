package dev.switchyard.connectors.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchyard.cli.Failure;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.logging.LogRecord;
import java.util.logging.Logger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LibpqSettingsTest {
    private static final String URL = "postgresql://billing@127.0.0.1/billing";

    @Test
    void theUrlWinsOverTheEnvironmentAndRootCertificatesAreAlwaysChecked() {
        LibpqSettings settings = new LibpqSettings(Map.of("PGSSLMODE", "disable", "PGSSLROOTCERT", "ca.pem"));

        settings.set("sslmode", "require");

        assertThat(settings.forDriver().properties())
                .containsEntry("sslmode", "verify-ca")
                .containsEntry("sslrootcert", "ca.pem");
    }

    @ParameterizedTest
    @ValueSource(strings = {"Zq7k/Wm4x", "7421/Wm4x", "Zq7k@Wm4x/Zq7k", "7421/x?Wmx=Zq7k", "Zq7k/Wm4x/Zq7k"})
    void aPasswordThatWasNotEscapedIsRefusedBeforeAnyPartOfItIsShown(String password) {
        Logger driver = Logger.getLogger("org.postgresql.Driver");
        List<LogRecord> logged = new ArrayList<>();
        driver.setFilter(logged::add);
        try {
            assertThatThrownBy(
                            () -> new DatabaseUrl("postgresql://billing:" + password + "@127.0.0.1/billing", Map.of()))
                    .isInstanceOf(Failure.class)
                    .hasMessageNotContainingAny("Zq7k", "Wm", "7421");
        } finally {
            driver.setFilter(null);
        }
        assertThat(logged).isEmpty();
    }

    @Test
    void onlyARemoteServerForWhichNoModeWasChosenIsWarnedOf() {
        String remote = "postgresql://billing@db/billing";

        assertThat(new DatabaseUrl(remote, Map.of()).trustsAnyServerByDefault()).isTrue();
        assertThat(new DatabaseUrl(remote, Map.of("PGSSLMODE", "verify-full")).trustsAnyServerByDefault())
                .isFalse();
        assertThat(new DatabaseUrl(URL, Map.of()).trustsAnyServerByDefault()).isFalse();
    }

    @Test
    void whatCannotBeHonouredIsRefusedByName() {
        assertThatThrownBy(() -> new DatabaseUrl(URL + "?sslmod=require", Map.of()))
                .hasMessageContaining("'sslmod'");
        assertThatThrownBy(() -> new DatabaseUrl(URL, Map.of("PGSSLCRL", "crl.pem")))
                .hasMessageContaining("PGSSLCRL");
        assertThatThrownBy(() -> new DatabaseUrl(URL, Map.of("PGTARGETSESSIONATTRS", "standby")))
                .hasMessageContaining("target_session_attrs");
    }
}
