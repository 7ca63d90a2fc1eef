package dev.switchyard.load.generate;

import dev.switchyard.protocol.Settings;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** One thread's tenants, in groups that no batch mixes. Together they have the population's distribution. */
public final class TenantGroups {
    /** @param answered its batches that may be filled again. Resends come from them, so they stay in the group. */
    public record Group(Generator generator, Queue<Batch> answered) {
        Group(Generator generator) {
            this(generator, new ConcurrentLinkedQueue<>());
        }
    }

    private final List<Group> groups;
    private final ZipfTable popularity;
    private final SplittableRandom random;

    private TenantGroups(List<Group> groups, double[] shares, int stream) {
        this.groups = groups;
        popularity = new ZipfTable(shares);
        random = new SplittableRandom(stream).split();
    }

    public static TenantGroups mixed(Shape shape, Population population, Settings settings, int stream) {
        return new TenantGroups(
                List.of(new Group(new Generator(shape, population, settings, stream))), new double[] {1}, stream);
    }

    public static TenantGroups of(
            List<Integer> groupOfBucket, Shape shape, Population population, Settings settings, int stream) {
        Generator whole = new Generator(shape, population, settings, stream);
        var seriesByGroup = IntStream.range(0, population.seriesCount())
                .boxed()
                .collect(Collectors.groupingBy(series -> groupOfBucket.get(population.bucket(series))));
        List<Group> groups = new ArrayList<>();
        double[] groupShares = new double[seriesByGroup.size()];
        for (List<Integer> members : seriesByGroup.values()) {
            int[] series = members.stream().mapToInt(Integer::intValue).toArray();
            double[] shares =
                    Arrays.stream(series).mapToDouble(population::share).toArray();
            ZipfTable within = new ZipfTable(shares);
            groupShares[groups.size()] = Arrays.stream(shares).sum();
            groups.add(new Group(whole.drawing(random -> series[within.rank(random.nextLong())])));
        }
        return new TenantGroups(groups, groupShares, stream);
    }

    /** That of the next batch. */
    public Group next() {
        return groups.get(popularity.rank(random.nextLong()));
    }
}
