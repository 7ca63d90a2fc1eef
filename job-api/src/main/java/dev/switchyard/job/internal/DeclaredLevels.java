package dev.switchyard.job.internal;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toSet;

import dev.switchyard.job.Event;
import dev.switchyard.job.Job;
import dev.switchyard.job.LevelSource;
import java.util.Map;
import java.util.Set;

/** A job's {@link Job#levels}, by the type of event that sets them. */
public final class DeclaredLevels {
    private final Map<String, Set<String>> byType;

    public DeclaredLevels(Job job) {
        byType = job.levels().stream().collect(groupingBy(LevelSource::type, mapping(LevelSource::meter, toSet())));
    }

    /** A job with no level does not pay for decoding the event's type. */
    Set<String> setBy(Event event) {
        return byType.isEmpty() ? Set.of() : byType.getOrDefault(event.meter(), Set.of());
    }
}
