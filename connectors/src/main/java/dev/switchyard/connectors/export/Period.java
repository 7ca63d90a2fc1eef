package dev.switchyard.connectors.export;

import dev.switchyard.cli.Failure;
import dev.switchyard.protocol.CalendarPeriod;
import dev.switchyard.protocol.WindowRun;
import dev.switchyard.protocol.cloudevents.Rfc3339;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.List;

/** The time {@code [from, to)} that an export covers. Dates are midnights in a zone. */
record Period(Instant from, Instant to) {
    /** A month such as {@code 2027-01}, or a day. */
    static Period named(String text, ZoneId zone) {
        try {
            CalendarPeriod named = CalendarPeriod.named(text, zone);
            return new Period(named.from(), named.to());
        } catch (DateTimeException e) {
            throw Failure.wrongCall(String.valueOf(e.getMessage()));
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
        return WindowRun.tiles(whole.from().getEpochSecond(), whole.to().getEpochSecond(), sizesS).stream()
                .map(Span::of)
                .toList();
    }

    private static Instant time(String text, ZoneId zone) {
        try {
            return text.matches(CalendarPeriod.DATE)
                    ? LocalDate.parse(text).atStartOfDay(zone).toInstant()
                    : Rfc3339.parse(text);
        } catch (DateTimeException e) {
            throw Failure.wrongCall(String.valueOf(e.getMessage()));
        }
    }
}
