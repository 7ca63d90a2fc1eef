package dev.switchyard.server.http;

import dev.switchyard.protocol.ClusterVersion;
import dev.switchyard.server.control.ClusterLink;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import java.util.regex.Pattern;

/**
 * The sink and the export decide what is fit for an invoice, and older ones do not know all that a cluster can hold. Up to release 0.5
 * they did not name themselves, so they are known by the JDK's own agent together with a query that only they write.
 */
final class OlderConnectors {
    private static final Pattern CALLS =
            Pattern.compile("/v1/windows/[^/]+/[^/]+\\?wait=0ms(&.*)?|/v1/changes\\?after=\\d+&limit=500&wait=\\d+ms");

    private OlderConnectors() {}

    /** Those of release 0.5 are served until the upgrade is finalized. */
    static void refuse(HttpRequest head, ClusterLink link) {
        if (head.headers().get(HttpHeaderNames.USER_AGENT, "").startsWith("Java-http-client/")
                && CALLS.matcher(head.uri()).matches()
                && link.timeline().routing().clusterVersion() >= ClusterVersion.SECOND) {
            throw Problem.badRequest(
                    "this call is from a connector of release 0.5 or earlier, whose totals could be short;"
                            + " upgrade it. A program of your own is served once it sets a User-Agent");
        }
    }
}
