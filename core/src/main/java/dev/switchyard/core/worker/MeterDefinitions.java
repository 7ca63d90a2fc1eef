package dev.switchyard.core.worker;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import dev.switchyard.core.worker.MeterDefinition.Otherwise;
import dev.switchyard.job.Aggregate;
import dev.switchyard.job.Meter;
import dev.switchyard.job.internal.Labels;
import dev.switchyard.job.internal.Rules;
import dev.switchyard.protocol.Durations;
import dev.switchyard.protocol.Json;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads the stock job's setting {@code meters}. It is strict, since a misspelled key would bill the wrong thing. */
public final class MeterDefinitions {
    public static final String SETTING = "meters";

    static final String OTHERWISE = "otherwise";
    static final String VERBATIM = "verbatim";
    private static final List<String> KEYS =
            List.of("name", "type", "value", "aggregate", "by", "where", OTHERWISE, "key", "expires", VERBATIM);

    private MeterDefinitions() {}

    /** The same list without white space. Throws {@link IllegalArgumentException}, naming any mistake. */
    public static String normalized(String json) {
        byType(json);
        return tree(json).toString();
    }

    /** A meter takes the events of a type. */
    public record Source(String meter, String type) {}

    /** None for a jar, or for a list that no job can run. */
    public static List<Source> sourcesOf(Build build) {
        return definitionsOf(build.jarSha256(), build.settings())
                .map(definition -> new Source(definition.meter().name(), definition.type()))
                .toList();
    }

    /** Whether a worker of release 0.6 could not load them, since only a level had {@code otherwise} there. */
    public static boolean needThirdVersion(@Nullable String jarSha256, Map<String, String> settings) {
        return definitionsOf(jarSha256, settings)
                .anyMatch(definition -> definition.key() == null && definition.otherwise() != Otherwise.UNSAID);
    }

    private static Stream<MeterDefinition> definitionsOf(@Nullable String jarSha256, Map<String, String> settings) {
        String json = settings.get(SETTING);
        if (json == null || jarSha256 != null) {
            return Stream.empty();
        }
        try {
            return byType(json).values().stream().flatMap(List::stream);
        } catch (IllegalArgumentException e) {
            return Stream.empty();
        }
    }

    static Map<String, List<MeterDefinition>> byType(String json) {
        Map<String, List<MeterDefinition>> byType = new HashMap<>();
        JsonNode list = tree(json);
        require(list.isArray(), "the meters must be a JSON list of definitions");
        for (int i = 0; i < list.size(); i++) {
            try {
                MeterDefinition definition = definition(list.get(i));
                add(definition, byType.computeIfAbsent(definition.type(), type -> new ArrayList<>()));
            } catch (IllegalArgumentException e) {
                throw new IllegalArgumentException("meter definition " + (i + 1) + ": " + e.getMessage(), e);
            }
        }
        return byType;
    }

    private static void add(MeterDefinition definition, List<MeterDefinition> ofItsType) {
        String name = definition.meter().name();
        require(
                ofItsType.stream().noneMatch(other -> other.meter().name().equals(name)),
                "'" + name + "' is already defined for this type");
        // So that no traffic can take the stock job past its allowance.
        require(
                ofItsType.size() < RowAllowance.ROWS_PER_EVENT,
                "one type may have at most " + RowAllowance.ROWS_PER_EVENT + " definitions");
        ofItsType.add(definition);
    }

    static JsonNode tree(String json) {
        try {
            return Json.MAPPER
                    .reader()
                    .with(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
                    .with(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
                    .with(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
                    .readTree(json);
        } catch (JsonProcessingException e) {
            throw new IllegalArgumentException("the meters are not JSON: " + e.getOriginalMessage(), e);
        }
    }

    private static MeterDefinition definition(JsonNode json) {
        require(json.isObject(), "it must be an object");
        json.fieldNames().forEachRemaining(key -> require(KEYS.contains(key), "'" + key + "' is none of " + KEYS));
        require(!json.has(VERBATIM) || json.get(VERBATIM).isBoolean(), "'verbatim' must be true or false");
        Aggregate aggregate = json.has("aggregate") ? aggregate(text(json, "aggregate")) : Aggregate.SUM;
        Meter meter = Meter.of(text(json, "name"), aggregate);
        boolean isLevel = aggregate == Aggregate.LEVEL;
        require(
                isLevel || !(json.has("key") || json.has("expires")),
                "'key' and 'expires' need \"aggregate\": \"level\"");
        require(!isLevel || json.has("key"), "a level needs a 'key': the field that says what runs, such as vm_id");
        return new MeterDefinition(
                meter,
                text(json, "type"),
                json.has("value") ? text(json, "value") : "value",
                dimensions(json, meter),
                conditions(json.path("where")),
                isLevel ? text(json, "key") : null,
                json.has("expires") ? expiry(text(json, "expires")) : null,
                otherwise(json, isLevel));
    }

    private static Otherwise otherwise(JsonNode json, boolean isLevel) {
        if (!json.has(OTHERWISE)) {
            return Otherwise.UNSAID;
        }
        String word = text(json, OTHERWISE);
        require(word.equals("end") || word.equals("ignore"), "'otherwise' must be \"end\" or \"ignore\"");
        require(isLevel || word.equals("ignore"), "'otherwise' needs \"aggregate\": \"level\" to be \"end\"");
        return word.equals("end") ? Otherwise.END : Otherwise.IGNORE;
    }

    private static Duration expiry(String text) {
        return Duration.ofSeconds(Rules.expirySeconds(Durations.parse(text)));
    }

    private static Map<String, Set<String>> conditions(JsonNode where) {
        require(where.isMissingNode() || where.isObject(), "'where' must be an object, such as {\"region\": \"eu\"}");
        Map<String, Set<String>> byField = new TreeMap<>();
        where.forEachEntry((field, wanted) -> {
            List<JsonNode> choices = wanted.isArray() ? wanted.valueStream().toList() : List.of(wanted);
            require(
                    !choices.isEmpty() && choices.stream().allMatch(each -> each.isValueNode() && !each.isNull()),
                    "in 'where', '" + field + "' must have a text, a number, true or false, or a list of those");
            byField.put(
                    field,
                    choices.stream()
                            .map(each -> Objects.requireNonNull(
                                    Labels.value(each.isNumber() ? each.decimalValue() : each.asText())))
                            .collect(Collectors.toUnmodifiableSet()));
        });
        return byField;
    }

    private static List<String> dimensions(JsonNode json, Meter meter) {
        JsonNode by = json.path("by");
        require(
                by.isMissingNode() || (by.isArray() && by.valueStream().allMatch(JsonNode::isTextual)),
                "'by' must be a list of fields");
        List<String> fields = by.valueStream().map(JsonNode::textValue).toList();
        require(Set.copyOf(fields).size() == fields.size(), "'by' names a field twice");
        Meter widest = meter;
        for (String field : fields) {
            widest = widest.by(field, "");
        }
        return List.copyOf(widest.dimensions().keySet());
    }

    private static Aggregate aggregate(String word) {
        return Arrays.stream(Aggregate.values())
                .filter(aggregate -> aggregate.toString().equals(word))
                .findAny()
                .orElseThrow(() -> new IllegalArgumentException(
                        "the aggregate '" + word + "' is none of " + Arrays.toString(Aggregate.values())));
    }

    private static String text(JsonNode json, String key) {
        require(
                json.path(key).isTextual() && !json.get(key).textValue().isEmpty(),
                "'" + key + "' must be given as text");
        return json.get(key).textValue();
    }

    private static void require(boolean holds, String otherwise) {
        if (!holds) {
            throw new IllegalArgumentException(otherwise);
        }
    }
}
