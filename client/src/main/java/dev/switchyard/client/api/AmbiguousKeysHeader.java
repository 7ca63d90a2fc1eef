package dev.switchyard.client.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLDecoder;
import java.net.URLEncoder;
import java.util.List;
import java.util.StringJoiner;
import java.util.stream.Stream;

/** How a reply of bare rows names the keys of levels that have several events at one time: as form-encoded sentences, with commas between. */
public final class AmbiguousKeysHeader {
    public static final String NAME = "Ambiguous-Keys";

    /** A proxy commonly has 4 KiB for all of a reply's headers. */
    private static final int MOST_BYTES = 3_000;

    /** So many fit, whatever they are. */
    private static final int SURE_LETTERS = MOST_BYTES / "%F0%9F%98%80".length();

    private AmbiguousKeysHeader() {}

    /** It leaves out those that do not fit, but has at least the start of the first. */
    public static String of(List<String> sentences) {
        StringJoiner value = new StringJoiner(",");
        for (String sentence : sentences) {
            String encoded = URLEncoder.encode(sentence, UTF_8);
            if (value.length() + encoded.length() < MOST_BYTES) {
                value.add(encoded);
            } else if (value.length() == 0) {
                value.add(
                        URLEncoder.encode(sentence.substring(0, sentence.offsetByCodePoints(0, SURE_LETTERS)), UTF_8));
            }
        }
        return value.toString();
    }

    static Stream<String> read(String value) {
        return Stream.of(value.split(",", -1)).map(encoded -> URLDecoder.decode(encoded, UTF_8));
    }
}
