package dev.switchyard.protocol.cloudevents;

import java.util.regex.Pattern;

/** What {@code datacontenttype} says of data that comes as bytes or text. Its charset has no effect, as in RFC 8259. */
enum Declared {
    NOTHING,
    JSON,
    TEXT,
    /** A format whose bytes may spell digits or braces by chance. */
    BINARY,
    /** It may be text or not, as {@code application/octet-stream} may. */
    UNKNOWN;

    private static final Pattern JSON_TYPE = Pattern.compile("(?is)[^/;]++/([^;]*\\+)?json\\s*+(;|$)");
    private static final Pattern TEXT_TYPE = Pattern.compile("(?i)\\s*+text/");
    private static final Pattern BINARY_TYPE =
            Pattern.compile("(?i)[^;]*?(protobuf|avro|thrift|grpc|msgpack|cbor|bson|image/|audio/|video/)");

    static Declared of(String contentType) {
        if (JSON_TYPE.matcher(contentType).lookingAt()) {
            return JSON;
        }
        if (TEXT_TYPE.matcher(contentType).lookingAt()) {
            return TEXT;
        }
        return BINARY_TYPE.matcher(contentType).lookingAt() ? BINARY : UNKNOWN;
    }

    /** Whether the type is copied for the job, which takes data for JSON unless it is told otherwise. */
    boolean isKept() {
        return this != NOTHING && this != JSON;
    }
}
