package dev.switchyard.connectors.export;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.switchyard.client.api.ClusterApi;
import dev.switchyard.client.api.Endpoints;
import dev.switchyard.core.revision.InvoiceStanding;
import dev.switchyard.core.rows.RowKey;
import dev.switchyard.core.rows.RowTable;
import dev.switchyard.job.Aggregate;
import dev.switchyard.protocol.Amount;
import dev.switchyard.protocol.Bytes;
import java.io.IOException;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Instant;
import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class LargeTenantTest {
    private static final int MEMBERS = 40_000;

    @Test
    void aTenantWhoseRowsDoNotFitTheHeapIsAddedUpOnDisk() throws IOException {
        HttpServer node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        node.createContext("/v1/windows/1m", call -> reply(call, 0));
        node.createContext("/v1/windows/1h", call -> reply(call, MEMBERS / 2));
        node.start();
        try {
            ClusterApi api = new ClusterApi(new Endpoints(
                    List.of(URI.create("http://127.0.0.1:" + node.getAddress().getPort())), "token", null));
            Instant hour = Instant.ofEpochSecond(3600);
            List<Span> spans =
                    List.of(new Span(60, hour.minusSeconds(60), hour), new Span(3600, hour, hour.plusSeconds(3600)));
            StringWriter out = new StringWriter();

            new PeriodExport(
                            new Reads(api, "acme", false),
                            spans,
                            "acme",
                            new InvoiceStanding(Long.MAX_VALUE, true, null, List.of()),
                            ExportFormat.CSV)
                    .writeTo(out);

            assertThat(out.toString().lines().skip(1))
                    .singleElement()
                    .asString()
                    .endsWith("\"acme\",\"users\",80000,0,0,distinct,,60000");
        } finally {
            node.stop(0);
        }
    }

    /** Some megabytes, which are more than any reader that names its room has. */
    private static void reply(HttpExchange call, int firstMember) throws IOException {
        try (call) {
            if (call.getRequestURI().getQuery().contains("most_bytes")) {
                call.sendResponseHeaders(413, -1);
                return;
            }
            RowTable rows = new RowTable();
            for (int i = firstMember; i < firstMember + MEMBERS; i++) {
                Bytes series =
                        new RowKey("users", Aggregate.DISTINCT, new TreeMap<>(), "u".repeat(100) + i).seriesOf("acme");
                rows.add(series.array(), series.offset(), series.length(), 1, new Amount().set(0, 0));
            }
            call.sendResponseHeaders(200, 0);
            call.getResponseBody().write(rows.encode().copy());
        }
    }
}
