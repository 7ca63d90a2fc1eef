package dev.switchyard.core.worker;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds what is valid in a list of {@link MeterDefinitions}, but would hardly bill what its writer meant. Only a new build is
 * held to this, since one that is deployed must still start.
 */
public final class MeterSlips {
    /** JSONPath, jq, a JSON pointer, a path from the event's top, or an index. */
    private static final Pattern OTHER_SYNTAX = Pattern.compile("^(\\$[.\\[]|[./]|data[.\\[])|\\[(\\d*|\\*)]");

    /** With what a copy from a web page brings: spaces that do not break, or have no width. */
    private static final Pattern OUTER_SPACE = Pattern.compile("^[\\s\\p{Z}\\p{Cf}]|[\\s\\p{Z}\\p{Cf}]\\z");

    private static final Pattern COMMA = Pattern.compile(",");
    private static final Pattern OPERATOR = Pattern.compile("^([<>=]|!=)");

    private MeterSlips() {}

    /** Null if there is none, or if the job will refuse the list anyway. */
    public static @Nullable String first(String json) {
        return all(json).findFirst().orElse(null);
    }

    /** Of a list that runs already, these are what a new build would be refused for. */
    public static Stream<String> all(String json) {
        JsonNode list;
        try {
            list = MeterDefinitions.tree(json);
        } catch (IllegalArgumentException e) {
            return Stream.empty();
        }
        Map<String, String> aggregates = new HashMap<>();
        Stream.Builder<String> slips = Stream.builder();
        for (int i = 0; i < list.size(); i++) {
            JsonNode definition = list.path(i);
            String place = "meter definition " + (i + 1) + ": ";
            Stream.of(misspelling(definition), secondAggregate(definition, aggregates), unsaidOtherwise(definition))
                    .flatMap(Optional::stream)
                    .forEach(slip -> slips.add(place + slip));
        }
        return slips.build();
    }

    private static Optional<String> unsaidOtherwise(JsonNode definition) {
        boolean unsaid = definition.path("aggregate").asText().equals("level")
                && !definition.path("where").isEmpty()
                && !definition.has(MeterDefinitions.OTHERWISE);
        return unsaid
                ? Optional.of("the level '" + definition.path("name").asText()
                        + "' has a 'where', so a key that stops matching would bill for ever."
                        + " Add \"otherwise\": \"end\", or \"ignore\" if the other events say nothing of this level")
                : Optional.empty();
    }

    private static Optional<String> misspelling(JsonNode definition) {
        if (definition.path(MeterDefinitions.VERBATIM).booleanValue()) {
            return Optional.empty();
        }
        Stream<String> all = Stream.concat(
                Stream.of("name", "type").map(key -> definition.path(key).asText()),
                Stream.concat(fieldsOf(definition), choicesOf(definition)));
        return find(
                        fieldsOf(definition),
                        OTHER_SYNTAX,
                        "would match no field. Name a field of data"
                                + " with nothing before it, and dots for nesting, as in 'tokens' or 'usage.tokens'")
                .or(() -> find(all, OUTER_SPACE, "begins or ends with white space"))
                .or(() -> find(
                        fieldsOf(definition),
                        COMMA,
                        "is taken as one field. List each by itself, as in [\"region\", \"zone\"]"))
                .or(() -> find(
                        choicesOf(definition), OPERATOR, "is taken as text, since 'where' tests only for equality"))
                .map(slip -> slip + ". If events do have that very text, add \"verbatim\": true");
    }

    private static Optional<String> secondAggregate(JsonNode definition, Map<String, String> byName) {
        String name = definition.path("name").asText();
        String aggregate = definition.path("aggregate").asText("sum");
        return Optional.ofNullable(byName.put(name, aggregate))
                .filter(earlier -> !earlier.equals(aggregate)
                        && !definition.path(MeterDefinitions.VERBATIM).booleanValue())
                .map(earlier -> "'" + name + "' is already a " + earlier
                        + ", so an invoice would have two rows of it; give the " + aggregate
                        + " another name, or add \"verbatim\": true");
    }

    private static Optional<String> find(Stream<String> texts, Pattern slip, String why) {
        return texts.filter(slip.asPredicate()).findFirst().map(text -> "'" + text + "' " + why);
    }

    private static Stream<String> fieldsOf(JsonNode definition) {
        Stream<JsonNode> named = Stream.concat(
                Stream.of(definition.path("value"), definition.path("key")),
                definition.path("by").valueStream());
        return Stream.concat(
                named.map(JsonNode::asText),
                definition.path("where").propertyStream().map(Map.Entry::getKey));
    }

    private static Stream<String> choicesOf(JsonNode definition) {
        return definition
                .path("where")
                .valueStream()
                .flatMap(wanted -> wanted.isArray() ? wanted.valueStream() : Stream.of(wanted))
                .map(JsonNode::asText);
    }
}
