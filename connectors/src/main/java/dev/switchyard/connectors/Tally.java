package dev.switchyard.connectors;

import dev.switchyard.cli.Text;
import java.util.Locale;

/**
 * How many events got each verdict.
 *
 * @param stored these count, and may be duplicates
 * @param retried of the duplicates, those that the client had sent again after it got no answer. Its first attempt may be what counted.
 */
public record Tally(
        long accepted, long stored, long duplicate, long retried, long adjusted, long refused, long unknown) {
    public static final Tally NONE = new Tally(0, 0, 0, 0, 0, 0, 0);

    public Tally plus(Tally more) {
        return new Tally(
                accepted + more.accepted,
                stored + more.stored,
                duplicate + more.duplicate,
                retried + more.retried,
                adjusted + more.adjusted,
                refused + more.refused,
                unknown + more.unknown);
    }

    public long total() {
        return accepted + stored + duplicate + adjusted + refused + unknown;
    }

    @Override
    public String toString() {
        return String.format(
                Locale.ROOT,
                "%s: %s%,d accepted, %,d duplicate%s, %s%,d refused, %,d unknown",
                Text.count(total(), "event"),
                stored == 0 ? "" : String.format(Locale.ROOT, "%,d stored, ", stored),
                accepted,
                duplicate,
                retried == 0 ? "" : String.format(Locale.ROOT, " (%,d on a retry, so perhaps of themselves)", retried),
                adjusted == 0 ? "" : String.format(Locale.ROOT, "%,d adjusted, ", adjusted),
                refused,
                unknown);
    }
}
