package dev.switchyard.connectors.postgres;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.Objects;
import java.util.Properties;
import org.postgresql.Driver;
import org.postgresql.PGProperty;

/** Holds one host's whole login to {@code connect_timeout}, as psql does. The driver holds only the TCP handshake to it. */
final class LoginLimit {
    /** Where none is set. Psql would wait for ever, but nobody watches a sink. */
    private static final int DEFAULT_S = 30;

    private LoginLimit() {}

    static Connection connect(String jdbcUrl, Properties asked) throws SQLException {
        String limitS = String.valueOf(
                PGProperty.CONNECT_TIMEOUT.isPresent(asked)
                        ? Math.max(0, PGProperty.CONNECT_TIMEOUT.getInt(asked))
                        : DEFAULT_S);
        int silenceMs = (int) Math.min(Integer.MAX_VALUE, 1000L * PGProperty.SOCKET_TIMEOUT.getInt(asked));
        Properties limited = new Properties();
        limited.putAll(asked);
        if (limited.putIfAbsent(PGProperty.LOGIN_TIMEOUT.getName(), limitS) == null) {
            // A login that the driver gives up keeps its thread and socket until a read times out.
            limited.put(PGProperty.SOCKET_TIMEOUT.getName(), limitS);
        }
        Connection connection = Objects.requireNonNull(new Driver().connect(jdbcUrl, limited));
        connection.setNetworkTimeout(Runnable::run, silenceMs);
        return connection;
    }
}
