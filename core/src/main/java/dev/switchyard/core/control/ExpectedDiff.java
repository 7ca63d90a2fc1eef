package dev.switchyard.core.control;

import dev.switchyard.core.timeline.Bounds;
import dev.switchyard.job.internal.Labels;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** What {@code --expect-diff} lets through: some meters by any amount, and others within bounds. */
record ExpectedDiff(List<String> unbounded, Map<String, Bounds> bounded) {
    /** A meter's name may have an equals sign too, so only what looks like a number is taken for bounds. */
    private static final Pattern WITH_BOUNDS = Pattern.compile("(?s)(.*)=((?:[^\\p{L}=][^=]*)?)");

    /** Each text is {@code METER} or {@code METER=-20%..0%}. Throws a {@link Refusal} that names a wrong one. */
    static ExpectedDiff parse(List<String> texts) {
        ExpectedDiff all = new ExpectedDiff(new ArrayList<>(), new TreeMap<>());
        texts.stream().distinct().forEach(all::add);
        return all;
    }

    private void add(String text) {
        Matcher parts = WITH_BOUNDS.matcher(text == null ? "" : text);
        boolean hasBounds = parts.matches();
        String meter = hasBounds ? parts.group(1).strip() : text;
        Refusal.unless(meter != null && !meter.isEmpty(), "a meter's name cannot be empty");
        Refusal.unless(
                !unbounded.contains(meter) && !bounded.containsKey(meter), "--expect-diff names " + meter + " twice");
        if (!hasBounds) {
            unbounded.add(meter);
            return;
        }
        try {
            // It becomes the name of a JSON field in control's log, and not every text can be read back as one.
            bounded.put(Labels.name("a meter", meter), Bounds.parse(parts.group(2)));
        } catch (IllegalArgumentException wrong) {
            throw Refusal.because("the bounds in '" + text + "' are wrong: " + wrong.getMessage());
        }
    }
}
