package dev.switchyard.protocol;

import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.YearMonth;
import java.time.ZoneId;

/** A month or a day in some zone, from midnight to midnight. */
public record CalendarPeriod(Instant from, Instant to) {
    public static final String DATE = "\\d{4}-\\d\\d-\\d\\d";

    /** Throws a {@link DateTimeException} that says what is expected. */
    public static CalendarPeriod named(String text, ZoneId zone) {
        try {
            boolean day = text.matches(DATE);
            LocalDate first =
                    day ? LocalDate.parse(text) : YearMonth.parse(text).atDay(1);
            LocalDate next = day ? first.plusDays(1) : first.plusMonths(1);
            return new CalendarPeriod(
                    first.atStartOfDay(zone).toInstant(),
                    next.atStartOfDay(zone).toInstant());
        } catch (DateTimeException e) {
            throw new DateTimeException(
                    "'" + text + "' is not a month such as 2027-01, or a day such as 2027-01-04", e);
        }
    }
}
