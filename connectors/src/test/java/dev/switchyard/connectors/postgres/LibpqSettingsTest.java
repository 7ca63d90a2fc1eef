package dev.switchyard.connectors.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Map;
import org.junit.jupiter.api.Test;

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
