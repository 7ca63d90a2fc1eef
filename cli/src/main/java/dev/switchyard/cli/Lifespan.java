package dev.switchyard.cli;

import dev.switchyard.protocol.Durations;
import java.time.Duration;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Reads how long something is kept. There a person may mean months by {@code 6m}, and a wrong guess cannot be undone. */
public final class Lifespan implements ITypeConverter<Duration> {
    private static final int USUAL_MONTHS = 24;

    @Override
    public Duration convert(String text) {
        try {
            return parse(text, USUAL_MONTHS);
        } catch (IllegalArgumentException e) {
            throw new TypeConversionException(e.getMessage());
        }
    }

    /** Windows of a minute or more are kept for months far more often than for minutes. */
    public static long ofWindowsS(long sizeS, String text) {
        parse(text, sizeS >= 60 ? Long.MAX_VALUE : 0);
        return Durations.parseSeconds(text);
    }

    /** @param mostMonths a count of {@code m} up to this is refused */
    private static Duration parse(String text, long mostMonths) {
        Duration time = Durations.parse(text);
        long count = time.toMinutes();
        if (text.strip().matches("\\d+m") && count > 0 && count <= mostMonths) {
            throw new IllegalArgumentException(
                    "'%s' could mean months or minutes; write %dd or %ds".formatted(text, 31 * count, 60 * count));
        }
        return time;
    }
}
