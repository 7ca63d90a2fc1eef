package dev.switchyard.core.timeline;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.math.BigDecimal;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** By how much a candidate may change the base's number, in percent. A smaller credit is a negative change too. */
public record Bounds(BigDecimal least, BigDecimal most) {
    private static final String PERCENT = "\\s*([-+]?(?:\\d{1,18}(?:\\.\\d{1,18})?|\\.\\d{1,18}))\\s*(%?)\\s*";
    private static final Pattern BOTH = Pattern.compile(PERCENT + "\\.\\.(?!\\.)" + PERCENT);

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    public static Bounds parse(String text) {
        Matcher found = BOTH.matcher(text);
        if (!found.matches()) {
            throw new IllegalArgumentException("write the least and the most change, such as -20%..0%");
        }
        Bounds bounds = new Bounds(percent(found, 1), percent(found, 3));
        if (bounds.least.compareTo(bounds.most) > 0) {
            throw new IllegalArgumentException("the lower bound comes first");
        }
        return bounds;
    }

    /** Without its sign, 0.8 may have been meant as a factor. */
    private static BigDecimal percent(Matcher found, int group) {
        BigDecimal number = new BigDecimal(found.group(group));
        if (number.signum() != 0 && found.group(group + 1).isEmpty()) {
            throw new IllegalArgumentException(found.group(group) + " needs a % sign");
        }
        return number;
    }

    /** A number that has not changed always passes, as it would for any other meter. */
    public boolean allow(BigDecimal ofBase, BigDecimal ofCandidate) {
        BigDecimal change = ofCandidate.subtract(ofBase).movePointRight(2);
        BigDecimal one = ofBase.multiply(least);
        BigDecimal other = ofBase.multiply(most);
        return change.signum() == 0 || (change.compareTo(one.min(other)) >= 0 && change.compareTo(one.max(other)) <= 0);
    }

    @JsonValue
    @Override
    public String toString() {
        return least.toPlainString() + "%.." + most.toPlainString() + "%";
    }
}
