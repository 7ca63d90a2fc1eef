package dev.switchyard.cli.operate;

import dev.switchyard.cli.Failure;
import dev.switchyard.cli.setup.BuildOptions;
import dev.switchyard.core.control.Command.Deploy;
import dev.switchyard.core.control.Command.Patch;
import dev.switchyard.core.control.Command.Retire;
import dev.switchyard.core.control.Command.Rollback;
import dev.switchyard.core.control.Command.Waive;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The life of a job version. */
public final class VersionCommands {
    private VersionCommands() {}

    @Command(
            name = "deploy",
            description = {
                "Add a job version. It gets no traffic until it is ramped.",
                "Without --jar it is the stock job, a count and sum for each tenant and meter, whose",
                "--set scale=1000 multiplies each value."
            })
    public static final class DeployCommand extends ClusterCommand {
        @Parameters(paramLabel = "VERSION", description = "A name that was never used, such as v2.")
        private String version = "";

        @Mixin
        private BuildOptions build = new BuildOptions();

        @Override
        public Integer call() throws IOException {
            Operator operator = connect();
            return print(operator.execute(new Deploy(version, upload(build, operator), build.settings())));
        }
    }

    @Command(
            name = "patch",
            description = {
                "Give a version a fixed build, when it crashes on windows that it owns or bills them wrongly.",
                "It keeps its windows. The jar and settings that are not given stay; --set KEY= removes one."
            })
    public static final class PatchCommand extends ClusterCommand {
        @Parameters(paramLabel = "VERSION", description = "The version to fix.")
        private String version = "";

        @Mixin
        private BuildOptions build = new BuildOptions();

        @Option(names = "--like", paramLabel = "OTHER", description = "Copy another version's jar and settings.")
        private @Nullable String like;

        @Option(names = "--recompute", description = "Compute its unsealed windows again with the new build.")
        private boolean recompute;

        @Override
        public Integer call() throws IOException {
            if (like == null ? build.isEmpty() && !recompute : !build.isEmpty()) {
                throw Failure.wrongCall("give either --like OTHER_VERSION, or --jar and --set as needed");
            }
            Operator operator = connect();
            return print(
                    operator.execute(new Patch(version, upload(build, operator), build.settings(), like, recompute)));
        }
    }

    @Command(
            name = "retire",
            description = {
                "Stop a version for good. No rollback can return to it.",
                "Refused while it owns an unsealed or unopened window, or a guard compares with it."
            })
    public static final class RetireCommand extends ClusterCommand {
        @Parameters(paramLabel = "VERSION", description = "The version to let go.")
        private String version = "";

        @Override
        public Integer call() {
            return execute(new Retire(version));
        }
    }

    @Command(
            name = "rollback",
            description = {
                "End the last ramp, at any step or after 100%%.",
                "From the next boundary, every bucket goes to the version that the ramp began from."
            })
    public static final class RollbackCommand extends ClusterCommand {
        @Option(
                names = "--recompute",
                description = "Also patch the candidate like the base, and compute its unsealed windows again.")
        private boolean recompute;

        @Override
        public Integer call() {
            return execute(new Rollback(recompute));
        }

        /** A rollback is needed most when every node is overloaded. */
        @Override
        int tries() {
            return 6;
        }
    }

    @Command(
            name = "waive",
            description = {
                "Let a version's windows seal as it computes them, when sealing waits for a stuck base or recompute.",
                "The guard no longer compares them, so they may differ from the base's."
            })
    public static final class WaiveCommand extends ClusterCommand {
        @Parameters(paramLabel = "VERSION", description = "The version whose windows wait.")
        private String version = "";

        @Override
        public Integer call() {
            return execute(new Waive(version));
        }
    }

    /** Stores the jar in the cluster and returns its hash; null if no jar was given. */
    private static @Nullable String upload(BuildOptions build, Operator operator) throws IOException {
        byte[] jar = build.jar();
        return jar == null ? null : operator.upload(jar);
    }
}
