package dev.switchyard.load.send;

import dev.switchyard.load.generate.Shape;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * How one sender spells an event: fixed text around fields.
 *
 * @param texts one before each field, and one after the last
 */
record EventTemplate(byte[][] texts, Field[] fields) {
    enum Field {
        ID,
        SOURCE,
        TENANT,
        METER,
        TIME,
        VALUE,
        REGION,
        SKU,
        RESOURCE,
        DURATION,
        CACHED,
        TRACE,
        NOTE,
        ESCAPED_NOTE,
        ESCAPED_TENANT
    }

    private static final Pattern FIELD = Pattern.compile("<([A-Z_]+)>");

    private static final String BARE = "{'specversion':'1.0','id':'<ID>','subject':'<TENANT>','type':'<METER>',"
            + "'source':'<SOURCE>','time':'<TIME>Z','datacontenttype':'application/json',"
            + "'data':{'region':'eu-west-1','value':<VALUE>}}";
    private static final String USUAL = "{'specversion':'1.0','id':'<ID>','source':'<SOURCE>','subject':'<TENANT>',"
            + "'type':'<METER>','time':'<TIME>Z','data':{'value':<VALUE>,'region':'<REGION>','sku':'<SKU>',"
            + "'resource':'vm-<RESOURCE>','ms':<DURATION>}}";
    private static final String HELD_OUT = "{'id':'<ID>','time':'<TIME>000Z','type':'<METER>','source':'<SOURCE>',"
            + "'data':{'zone':'<REGION>b','host':{'name':'h<RESOURCE>','spot':<CACHED>},'value':<VALUE>},"
            + "'specversion':'1.0','subject':'<TENANT>'}";
    private static final int PROGRAMS = 128;

    /** One template, or {@link Spellings#VARIANTS} in a row for each program. Their number is a power of two. */
    static EventTemplate[] of(Shape.Fields fields, long seed) {
        Random random = new Random(seed);
        Stream<String> texts = switch (fields) {
            case BARE -> Stream.of(BARE);
            case REGULAR -> Stream.of(USUAL);
            case REGULAR_HELD_OUT -> Stream.of(HELD_OUT);
            case VARYING ->
                Stream.generate(() -> new Spellings(random).templates())
                        .limit(PROGRAMS)
                        .flatMap(List::stream);
        };
        return texts.map(EventTemplate::parse).toArray(EventTemplate[]::new);
    }

    private static EventTemplate parse(String text) {
        return new EventTemplate(
                Arrays.stream(FIELD.split(text.replace('\'', '"'), -1))
                        .map(piece -> piece.getBytes(StandardCharsets.US_ASCII))
                        .toArray(byte[][]::new),
                FIELD.matcher(text)
                        .results()
                        .map(field -> Field.valueOf(field.group(1)))
                        .toArray(Field[]::new));
    }
}
