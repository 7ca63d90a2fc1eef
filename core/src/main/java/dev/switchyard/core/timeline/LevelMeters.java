package dev.switchyard.core.timeline;

import dev.switchyard.job.LevelSource;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Says which levels a version's new build defines. It travels in an epoch, so that the ledger and every backup have it.
 * A build has one only if it, or the one that it replaces, defines any.
 *
 * @param fromS when the version took the build; 0 if the cluster had yet to take its first event
 * @param backlogFromS the tick after which the build before it may have left events to it; null if that is not known
 */
public record LevelMeters(
        String version,
        String build,
        long fromS,
        List<LevelSource> sources,
        @Nullable Long backlogFromS) {
    private static final Comparator<LevelSource> ORDER = Comparator.comparing(LevelSource::meter)
            .thenComparing(LevelSource::type)
            .thenComparing(LevelSource::fields);

    public LevelMeters {
        sources = sources.stream().sorted(ORDER).toList();
    }

    public LevelMeters(String version, String build, long fromS, List<LevelSource> sources) {
        this(version, build, fromS, sources, null);
    }

    public LevelMeters withBacklogFrom(@Nullable Long tickS) {
        return new LevelMeters(version, build, fromS, sources, tickS);
    }

    /** In order. */
    public List<String> meters() {
        return sources.stream().map(LevelSource::meter).distinct().toList();
    }

    /** Names a level that a build of each list sets, but from other events or fields. */
    public static Optional<String> conflict(List<LevelMeters> earlier, List<LevelMeters> later) {
        return earlier.stream()
                .flatMap(one -> later.stream().flatMap(one::conflictsWith))
                .findFirst();
    }

    private Stream<String> conflictsWith(LevelMeters later) {
        return meters().stream()
                .filter(later.meters()::contains)
                .filter(meter -> !sourcesOf(meter).equals(later.sourcesOf(meter)))
                .map(meter ->
                        "%s took the level %s from %s, and the new build takes it from %s, so a key that one starts could bill for ever under the other"
                                .formatted(build, meter, describe(meter), later.describe(meter)));
    }

    private List<LevelSource> sourcesOf(String meter) {
        return sources.stream().filter(source -> source.meter().equals(meter)).toList();
    }

    private String describe(String meter) {
        return sourcesOf(meter).stream()
                .map(source -> "'" + source.type() + "' events (" + source.fields() + ")")
                .collect(Collectors.joining(" and "));
    }
}
