package dev.switchyard.server.http;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import dev.switchyard.core.control.Grant;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Durations;
import dev.switchyard.protocol.Json;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import dev.switchyard.protocol.cloudevents.Rfc3339;
import io.netty.handler.codec.http.HttpHeaders;
import java.io.IOException;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A request that may call its route. Each getter throws a {@link Problem} that names what is wrong.
 *
 * @param parameters those of the path and of the query, decoded
 * @param network the thread of its connection
 * @param isAllowed whether its token still holds, for work that takes long. Any thread may ask.
 * @param beganNs when its head was read, by {@link System#nanoTime}
 */
public record Request(
        Grant grant,
        Map<String, String> parameters,
        HttpHeaders headers,
        Bytes body,
        Executor network,
        BooleanSupplier isAllowed,
        long beganNs) {
    private static final Duration MAX_WAIT = Duration.ofSeconds(60);
    /** The plus sign of an offset arrives as a space when a query is typed by hand. */
    private static final Pattern LOST_PLUS = Pattern.compile("(?<=:\\d\\d(\\.\\d{1,9})?) (?=\\d)");

    /** One that begins now. */
    public Request(
            Grant grant,
            Map<String, String> parameters,
            HttpHeaders headers,
            Bytes body,
            Executor network,
            BooleanSupplier isAllowed) {
        this(grant, parameters, headers, body, network, isAllowed, System.nanoTime());
    }

    public Request withBody(Bytes other) {
        return new Request(grant, parameters, headers, other, network, isAllowed, beganNs);
    }

    public @Nullable String optional(String name) {
        return parameters.get(name);
    }

    public String text(String name) {
        String value = optional(name);
        if (value == null) {
            throw Problem.badRequest("the parameter '" + name + "' is missing");
        }
        return value;
    }

    public long number(String name, long min, long max, long fallback) {
        if (optional(name) == null) {
            return fallback;
        }
        long value = parse(name, Long::parseLong);
        if (value < min || value > max) {
            throw Problem.badRequest("'" + name + "' must be from " + min + " to " + max);
        }
        return value;
    }

    public boolean flag(String name) {
        String value = Objects.requireNonNullElse(optional(name), "false");
        if (!value.equals("true") && !value.equals("false")) {
            throw Problem.badRequest("'" + name + "' must be true or false");
        }
        return value.equals("true");
    }

    public Instant time(String name) {
        return parse(
                name,
                text -> Rfc3339.parse(
                        text.contains(" ") ? LOST_PLUS.matcher(text).replaceFirst("+") : text));
    }

    /** The {@code wait} parameter. A longer one than a minute is cut to that, and the client asks again. */
    public Duration waitTime() {
        Duration wait = optional("wait") == null ? Duration.ZERO : parse("wait", Durations::parse);
        return wait.compareTo(MAX_WAIT) > 0 ? MAX_WAIT : wait;
    }

    /** One of the cluster's window sizes, in seconds. */
    public long windowSizeS(String name, Settings settings) {
        for (long sizeS : settings.windowsS()) {
            if (Durations.format(sizeS).equals(optional(name))) {
                return sizeS; // The usual spelling needs no parsing.
            }
        }
        long sizeS = parse(name, Durations::parseSeconds);
        if (!settings.windowsS().contains(sizeS)) {
            List<String> sizes =
                    settings.windowsS().stream().map(Durations::format).toList();
            throw new Problem(
                    404, "there are no " + text(name) + " windows; the sizes are " + String.join(", ", sizes));
        }
        return sizeS;
    }

    /** The window that {@code size} and {@code start} name. */
    public Window window(Settings settings) {
        Instant start = time("start");
        Window window = Window.containing(windowSizeS("size", settings), start.getEpochSecond());
        if (!start.equals(Instant.ofEpochSecond(window.startS()))) {
            throw Problem.badRequest(
                    "no " + text("size") + " window starts at " + start + "; that time is in " + window);
        }
        return window;
    }

    /** The {@code tenant} parameter, or null for all. A reader of one tenant gets that one, or a refusal. */
    public @Nullable String visibleTenant() {
        String asked = optional("tenant");
        String own = grant.tenant();
        if (asked != null && asked.isEmpty()) {
            throw Problem.badRequest("'tenant' is empty");
        }
        if (own != null && asked != null && !own.equals(asked)) {
            throw new Problem(403, "this token may read only the tenant '" + own + "'");
        }
        return own != null ? own : asked;
    }

    /** The body as a record. An unknown field is refused: a misspelled option must not fall back to its default. */
    public <T> T json(Class<T> type) {
        try {
            T value = Json.EXACT
                    .forType(type)
                    .with(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
                    .readValue(body.array(), body.offset(), body.length());
            if (value == null) {
                throw Problem.badRequest("the body must be a JSON object");
            }
            return value;
        } catch (IOException e) {
            String cause = e instanceof JsonProcessingException json ? json.getOriginalMessage() : e.getMessage();
            throw Problem.badRequest("the body is not a valid " + type.getSimpleName() + ": " + cause);
        }
    }

    private <T> T parse(String name, Function<String, T> parser) {
        try {
            return parser.apply(text(name));
        } catch (NumberFormatException e) {
            throw Problem.badRequest("'" + name + "' must be a whole number");
        } catch (IllegalArgumentException | DateTimeException e) {
            throw Problem.badRequest(name + ": " + e.getMessage());
        }
    }
}
