package dev.switchyard.load.send;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/** How one made-up program spells its events: their fields, order, spacing, numbers, times and escapes. */
final class Spellings {
    /** Templates for each program. */
    static final int VARIANTS = 8;

    private static final List<String> TIMES = List.of("<TIME>Z", "<TIME>Z", "<TIME>000+00:00", "<TIME>000000Z");
    private static final List<String> EXTENSIONS = List.of(
            "'datacontenttype':'application/json'",
            "'dataschema':'https://example.com/usage/v2'",
            "'partitionkey':'<TENANT>'",
            "'traceparent':'00-<TRACE>-<RESOURCE><RESOURCE>-01'");
    private static final List<String> DATA = List.of(
            "'region':'<REGION>'",
            "'sku':'<SKU>'",
            "'resource':'vm-<RESOURCE>'",
            "'ms':<DURATION>",
            "'cached':<CACHED>",
            "'status':'<DURATION>'",
            "'labels':{'env':'prod','host':'h<RESOURCE>'}",
            "'tags':['api','v2']",
            "'path':'\\/v2\\/vms\\/<RESOURCE>'",
            "'coupon':null");

    private final Random random;
    private final boolean spaced;
    private final boolean escapes;
    private final boolean quotesAmounts;
    /** As a program does that keeps fields in a hash map. */
    private final boolean shuffles;

    private final List<String> envelope;

    Spellings(Random random) {
        this.random = random;
        spaced = random.nextInt(4) == 0;
        escapes = random.nextInt(4) == 0;
        quotesAmounts = random.nextInt(4) == 0;
        shuffles = random.nextInt(3) == 0;
        envelope = someOf(EXTENSIONS);
        envelope.addAll(List.of(
                "'specversion':'1.0'",
                "'id':'<ID>'",
                "'source':'<SOURCE>'",
                "'subject':'<TENANT>'",
                "'type':'<METER>'",
                "'time':'" + TIMES.get(random.nextInt(TIMES.size())) + "'",
                "'data':{}"));
        Collections.shuffle(envelope, random);
    }

    /** In the notation of {@link EventTemplate}. */
    List<String> templates() {
        return IntStream.range(0, VARIANTS).mapToObj(variant -> template()).toList();
    }

    private String template() {
        List<String> data = someOf(DATA);
        data.add(quotesAmounts ? "'value':'<VALUE>'" : "'value':<VALUE>");
        if (random.nextBoolean()) {
            data.add("'note':'<NOTE>'");
        }
        Collections.shuffle(data, random);
        if (shuffles) {
            Collections.shuffle(envelope, random);
        }
        String text = object(envelope).replace("{}", object(data));
        if (spaced) {
            text = text.replace("':", "': ").replace(",", ", ");
        }
        return escapes ? text.replace("<TENANT>", "<ESCAPED_TENANT>").replace("<NOTE>", "<ESCAPED_NOTE>") : text;
    }

    private List<String> someOf(List<String> fields) {
        List<String> some = new ArrayList<>(fields);
        some.removeIf(field -> random.nextInt(3) != 0);
        return some;
    }

    private static String object(List<String> fields) {
        return "{" + String.join(",", fields) + "}";
    }
}
