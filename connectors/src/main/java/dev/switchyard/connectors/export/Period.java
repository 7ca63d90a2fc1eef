package dev.switchyard.connectors.export;

import dev.switchyard.cli.Failure;
import dev.switchyard.protocol.Window;
import dev.switchyard.protocol.cloudevents.Rfc3339;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.YearMonth;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;

/** The time {@code [from, to)} that an export covers. Dates are midnights in a zone. */
record Period(Instant from, Instant to) {
    private static final String DATE = "\\d{4}-\\d\\d-\\d\\d";

    /** A month such as {@code 2027-01}, or a day. */
    static Period named(String text, ZoneId zone) {
        try {
            boolean day = text.matches(DATE);
            LocalDate first =
                    day ? LocalDate.parse(text) : YearMonth.parse(text).atDay(1);
            LocalDate next = day ? first.plusDays(1) : first.plusMonths(1);
            return new Period(
                    first.atStartOfDay(zone).toInstant(),
                    next.atStartOfDay(zone).toInstant());
        } catch (DateTimeException e) {
            throw Failure.wrongCall("'" + text + "' is not a month such as 2027-01, or a day such as 2027-01-04");
        }
    }

    static Period between(String from, String to, ZoneId zone) {
        return new Period(time(from, zone), time(to, zone));
    }

    /**
     * The largest windows that fit, with smaller ones at the edges, in order of time.
     *
     * @param sizesS ascending, each a multiple of the one before
     */
    List<Span> tiles(List<Long> sizesS) {
        Span whole = new Span(sizesS.get(0), from, to);
        for (int size = sizesS.size() - 1; size > 0; size--) {
            long sizeS = sizesS.get(size);
            Instant first = Instant.ofEpochSecond(
                    Window.containing(sizeS, from.getEpochSecond() - 1).endS());
            Instant end = Instant.ofEpochSecond(
                    Window.containing(sizeS, to.getEpochSecond()).startS());
            if (first.isBefore(end)) {
                List<Span> tiles = new ArrayList<>(edge(from, first, sizesS));
                tiles.add(new Span(sizeS, first, end));
                tiles.addAll(edge(end, to, sizesS));
                return tiles;
            }
        }
        return List.of(whole);
    }

    private static List<Span> edge(Instant from, Instant to, List<Long> sizesS) {
        return from.equals(to) ? List.of() : new Period(from, to).tiles(sizesS);
    }

    private static Instant time(String text, ZoneId zone) {
        try {
            return text.matches(DATE) ? LocalDate.parse(text).atStartOfDay(zone).toInstant() : Rfc3339.parse(text);
        } catch (DateTimeException e) {
            throw Failure.wrongCall(String.valueOf(e.getMessage()));
        }
    }
}
