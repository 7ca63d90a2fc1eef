package dev.switchyard.cli.operate;

import com.fasterxml.jackson.databind.JsonNode;
import dev.switchyard.core.control.Command.By;
import dev.switchyard.core.control.Command.Pause;
import dev.switchyard.core.control.Command.RampSet;
import dev.switchyard.core.control.Command.RampStart;
import dev.switchyard.core.control.Command.Resume;
import dev.switchyard.core.control.leader.RampPreview;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "ramp",
        description = "Move traffic to a candidate version: start, plan, set, pause, resume, status.",
        subcommands = {
            RampCommand.StartCommand.class,
            RampCommand.PlanCommand.class,
            RampCommand.SetCommand.class,
            RampCommand.PauseCommand.class,
            RampCommand.ResumeCommand.class,
            RampStatusCommand.class
        })
public final class RampCommand extends CommandGroup {
    /** Which buckets make up a step, and when. */
    static final class Selection {
        @Option(
                names = "--by",
                paramLabel = "traffic|buckets",
                description = "Whether a percentage is of recent events (the default) or of the 4,096 buckets.")
        private By by = By.TRAFFIC;

        @Option(
                names = "--first",
                paramLabel = "TENANT|@FILE",
                description = "Moves at the first step. May be repeated.")
        private List<String> first = new ArrayList<>();

        @Option(names = "--last", paramLabel = "TENANT|@FILE", description = "Moves only at 100%%. May be repeated.")
        private List<String> last = new ArrayList<>();

        @Option(names = "--allow-unseen", description = "Take tenants that have no usage yet.")
        private boolean allowUnseen;

        @Option(
                names = "--end-levels",
                description = "With no guard, go on though the candidate lacks a level, which then ends.")
        private boolean endLevels;

        @Option(
                names = "--at",
                paramLabel = "TIME",
                description = "The boundary of the first step, such as 2027-02-01T00:00:00Z.")
        private @Nullable Instant at;
    }

    /** What {@code start} does and {@code plan} shows. */
    static final class PlanOptions {
        @Parameters(paramLabel = "VERSION", description = "The candidate.")
        private String version = "";

        @Option(
                names = "--steps",
                paramLabel = "PERCENT",
                split = ",",
                converter = Percent.class,
                description = "Default: 1,5,25,50,100.")
        private @Nullable List<Double> steps;

        @Option(names = "--over", paramLabel = "TIME", description = "From the first step to the last. Default: 1h.")
        private Duration over = Duration.ofSeconds(RampStart.DEFAULT_OVER_S);

        @Mixin
        private Selection selection = new Selection();

        @Option(names = "--allow-diff", description = "Go on even if its totals differ from the base's.")
        private boolean allowDiff;

        @Option(
                names = "--tolerance",
                paramLabel = "PERCENT",
                converter = Percent.class,
                description = "By how much a count or sum may differ. Default: 0.")
        private double tolerance;

        @Option(
                names = "--expect-diff",
                paramLabel = "METER[=BOUNDS]",
                split = ",",
                description =
                        "These meters may differ from the base's, by any amount or as in egress=-20%%..0%%. The others are guarded.")
        private List<String> expectDiff = new ArrayList<>();

        RampStart plan() {
            return new RampStart(
                            version,
                            Objects.requireNonNullElse(steps, RampStart.DEFAULT_STEPS),
                            over.toSeconds(),
                            selection.by,
                            allowDiff,
                            tolerance,
                            expectDiff,
                            TenantNames.of(selection.first),
                            TenantNames.of(selection.last),
                            selection.at)
                    .endingLevels(selection.endLevels);
        }
    }

    @Command(
            name = "start",
            description = {
                "Run a candidate in shadow, then step it up on a schedule.",
                "The cluster stops or rolls it back if it crashes, falls behind or gives other totals.",
                "No window that opens during the plan seals with totals that differ from the base's."
            })
    static final class StartCommand extends ClusterCommand {
        @Mixin
        private PlanOptions options = new PlanOptions();

        @Override
        public Integer call() {
            return print(connect().execute(options.plan(), options.selection.allowUnseen));
        }
    }

    @Command(name = "plan", description = "Show when each step of `ramp start` would take effect. Nothing moves.")
    static final class PlanCommand extends ClusterCommand {
        @Mixin
        private PlanOptions options = new PlanOptions();

        @Override
        public Integer call() {
            JsonNode preview = connect()
                    .post(
                            "/v1/ramp/preview" + (options.selection.allowUnseen ? "?allow_unseen=true" : ""),
                            options.plan())
                    .reply();
            return out.result(preview, RampText.preview(Operator.convert(preview, RampPreview.class)));
        }
    }

    @Command(name = "set", description = "Take one step by hand, with no shadow and no guard.")
    static final class SetCommand extends ClusterCommand {
        @Parameters(index = "0", paramLabel = "VERSION", description = "The candidate.")
        private String version = "";

        @Parameters(index = "1", paramLabel = "PERCENT", converter = Percent.class, description = "0 to 100.")
        private double percent;

        @Mixin
        private Selection selection = new Selection();

        @Override
        public Integer call() {
            return print(connect()
                    .execute(
                            new RampSet(
                                            version,
                                            percent,
                                            selection.by,
                                            TenantNames.of(selection.first),
                                            TenantNames.of(selection.last),
                                            selection.at)
                                    .endingLevels(selection.endLevels),
                            selection.allowUnseen));
        }
    }

    @Command(name = "pause", description = "Hold the plan at its present step.")
    static final class PauseCommand extends ClusterCommand {
        @Override
        public Integer call() {
            return execute(new Pause());
        }
    }

    @Command(name = "resume", description = "Let a paused plan go on.")
    static final class ResumeCommand extends ClusterCommand {
        @Override
        public Integer call() {
            return execute(new Resume());
        }
    }
}
