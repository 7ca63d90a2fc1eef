package dev.switchyard.load.send;

import dev.switchyard.load.generate.Shape;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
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
        CACHED
    }

    private static final Pattern FIELD = Pattern.compile("<([A-Z]+)>");

    private static final String BARE = "{'specversion':'1.0','id':'<ID>','subject':'<TENANT>','type':'<METER>',"
            + "'source':'<SOURCE>','time':'<TIME>Z','datacontenttype':'application/json',"
            + "'data':{'region':'eu-west-1','value':<VALUE>}}";
    private static final String USUAL = "{'specversion':'1.0','id':'<ID>','source':'<SOURCE>','subject':'<TENANT>',"
            + "'type':'<METER>','time':'<TIME>Z','data':{'value':<VALUE>,'region':'<REGION>','sku':'<SKU>',"
            + "'resource':'vm-<RESOURCE>','ms':<DURATION>}}";
    /** As other libraries write them: sorted keys, spaces, extensions, offsets, and more or fewer fields. */
    private static final List<String> OTHERS = List.of(
            "{'data':{'cached':<CACHED>,'region':'<REGION>','sku':'<SKU>','value':<VALUE>},'id':'<ID>',"
                    + "'source':'<SOURCE>','specversion':'1.0','subject':'<TENANT>','time':'<TIME>Z','type':'<METER>'}",
            "{'specversion': '1.0', 'id': '<ID>', 'source': '<SOURCE>', 'type': '<METER>', 'subject': '<TENANT>', "
                    + "'time': '<TIME>000+00:00', 'data': {'value': '<VALUE>', 'region': '<REGION>'}}",
            "{'id':'<ID>','time':'<TIME>Z','type':'<METER>','source':'<SOURCE>','specversion':'1.0',"
                    + "'datacontenttype':'application/json','subject':'<TENANT>','partitionkey':'<TENANT>',"
                    + "'data':{'sku':'<SKU>','labels':{'env':'prod','host':'h<RESOURCE>'},'value':<VALUE>}}",
            "{'specversion':'1.0','type':'<METER>','source':'<SOURCE>','subject':'<TENANT>','id':'<ID>',"
                    + "'time':'<TIME>Z','data':{'value':<VALUE>}}",
            "{'specversion':'1.0','id':'<ID>','source':'<SOURCE>','subject':'<TENANT>','type':'<METER>',"
                    + "'time':'<TIME>Z','data':{'region':'<REGION>','value':<VALUE>,'tags':['api','v2'],"
                    + "'path':'\\/v2\\/vms\\/<RESOURCE>','ms':<DURATION>,'cached':<CACHED>,'note':null}}",
            USUAL);

    static EventTemplate[] of(Shape.Fields fields) {
        Stream<String> texts = switch (fields) {
            case BARE -> Stream.of(BARE);
            case REGULAR -> Stream.of(USUAL);
            case VARYING -> Stream.concat(Stream.of(USUAL), OTHERS.stream());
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
