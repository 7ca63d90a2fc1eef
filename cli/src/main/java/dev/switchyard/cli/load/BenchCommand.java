package dev.switchyard.cli.load;

import dev.switchyard.cli.Failure;
import dev.switchyard.cli.Output;
import dev.switchyard.cli.Subcommand;
import dev.switchyard.load.Load;
import dev.switchyard.load.LoadPlan;
import java.io.IOException;
import java.util.Objects;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "bench",
        description =
                "Starts a cluster, loads it through a ramp, checks every total and stops it. Exits 1 unless all is exact.")
public final class BenchCommand implements Subcommand {
    @Mixin
    private BenchOptions options = new BenchOptions();

    @Mixin
    private Output out = new Output();

    @Override
    public Integer call() throws IOException, InterruptedException {
        LoadPlan plan = options.plan();
        try (ScratchCluster cluster = new ScratchCluster(options.data, out::note)) {
            out.note("Starting " + options.nodes + " nodes in " + cluster.nodes.dir());
            Launcher launcher = new Launcher(
                    Objects.requireNonNullElseGet(options.nodesOf, Launcher::ofThisBuild), cluster.nodes.dir());
            cluster.up(launcher, options.founding());
            options.deploy(launcher);
            BenchResult result;
            try (Load load = Load.start(cluster.nodes.endpoint(), plan)) {
                result = new BenchPhases(options, cluster, launcher, load, out).run(plan);
            }
            out.result(result, result.text());
            if (result.exact()) {
                cluster.succeeded();
            }
            return result.exact() ? 0 : Failure.REFUSED;
        }
    }
}
