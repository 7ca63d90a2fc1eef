package dev.switchyard.cli.operate;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.switchyard.client.api.ClusterApi;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads the late list in short calls, since one call past millions of billed events would time out. */
final class LatePages {
    private LatePages() {}

    /** Or else the last page. It names the nodes that any page before it lacked too. */
    static JsonNode firstWithEvents(Function<String, ObjectNode> get, String filter, @Nullable String after) {
        Set<JsonNode> missing = new LinkedHashSet<>();
        for (String cursor = after; ; ) {
            ObjectNode page = get.apply("/v1/late-events" + filter + "&allow_empty=true" + after(cursor));
            page.path("missing_nodes").forEach(missing::add);
            cursor = page.path("next").textValue();
            if (cursor == null || !page.path("events").isEmpty()) {
                page.path("missing_nodes").forEach(missing::remove);
                page.withArrayProperty("missing_nodes").addAll(missing);
                return page;
            }
        }
    }

    static String after(@Nullable String cursor) {
        return cursor == null ? "" : "&after=" + ClusterApi.escape(cursor);
    }
}
