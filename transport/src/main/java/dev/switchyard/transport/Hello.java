package dev.switchyard.transport;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Json;
import dev.switchyard.protocol.Release;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/** What a caller says first. Every later release must be able to read it, so it may only gain fields. */
record Hello(Release release, String token) {
    /** Releases before 0.5 say no more of themselves than that their wire version is another. */
    static final String BEFORE_CLUSTER_VERSIONS = "release 0.4 or earlier";

    Bytes encode() {
        return Json.encode(this);
    }

    static Hello decode(Bytes body) {
        return Json.decode(body, Hello.class);
    }

    /** Why a node of this release cannot serve the caller, or null. {@code active} is empty until it knows the cluster's. */
    @Nullable
    String mismatch(Release node, OptionalInt active) {
        if (!release.sharesVersionWith(node)) {
            return mismatch(release, node);
        }
        return active.isEmpty() || release.supports(active.getAsInt())
                ? null
                : "the caller is of " + release + ", but the cluster is at version " + active.getAsInt()
                        + " and the node that it called is of " + node + "; "
                        + (active.getAsInt() > release.newestVersion()
                                ? "upgrade the caller"
                                : "run `switchyard upgrade finalize` first");
    }

    static String mismatch(Object caller, Object node) {
        return "the caller is of " + caller + " and the node that it called is of " + node
                + ", and these different releases cannot work together; upgrade the older one";
    }

    /** Without the token. */
    @Override
    public String toString() {
        return release.toString();
    }
}
