package dev.switchyard.core.control.leader;

import dev.switchyard.core.control.Command;
import dev.switchyard.core.control.ControlState;
import dev.switchyard.core.control.EndingLevels;
import dev.switchyard.core.control.Plan;
import dev.switchyard.core.control.RampRules;
import dev.switchyard.core.control.Words;
import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.core.timeline.Lane;
import dev.switchyard.protocol.Durations;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/** Works out what a plan would do. */
final class Previewer {
    /** A rise of more than this, between two windows of one size, is most of the traffic at once. */
    private static final double JUMP_PERCENT = 50;

    private Previewer() {}

    static RampPreview preview(ControlState state, Command.RampStart start, long[] traffic) {
        Settings settings = state.settings;
        Plan plan = RampRules.planFor(state, start);
        List<Long> schedule = plan.scheduleS(state.timeS(), settings);
        long total = Arrays.stream(traffic).sum();
        List<RampPreview.Step> steps = new ArrayList<>();
        List<String> warnings = new ArrayList<>();
        EndingLevels.warning(state.timeline.routing(), state.config.base(), start.version())
                .ifPresent(warnings::add);
        BucketSet buckets = state.timeline.routing().newest().buckets(Lane.owner(start.version()));
        for (int i = 0; i < schedule.size(); i++) {
            Command.RampSet step = plan.step(i);
            buckets = BucketPicker.pick(step, buckets, 0, traffic);
            Double share = total == 0 ? null : 100.0 * BucketPicker.weight(buckets, traffic) / total;
            if (share != null && Math.abs(share - step.percent()) > step.percent() / 2) {
                warnings.add("the " + Words.percent(step.percent()) + " step would carry " + Words.percent(share)
                        + " of recent events");
            }
            steps.add(new RampPreview.Step(step.percent(), buckets.size(), share, reaches(schedule, i, settings)));
        }
        double fromPercent = RampRules.percentSoFar(state.config);
        for (int size = 1; size < settings.windowsS().size(); size++) {
            jump(steps, size, fromPercent, settings.windowsS().get(size)).ifPresent(warnings::add);
        }
        Window lastOfBase = Window.containing(settings.largestS(), schedule.get(schedule.size() - 1) - 1);
        long neededUntilS =
                Math.max(settings.sealsAtS(lastOfBase), start.allowDiff() ? 0 : guardedUntilS(schedule, settings));
        Instant retiresAt = buckets.equals(BucketSet.ALL) ? Words.time(neededUntilS) : null;
        return new RampPreview(
                state.config.base(), start.version(), Words.time(plan.startS()), steps, retiresAt, warnings);
    }

    /** When the last of the candidate's windows seals that open before the watch ends. */
    private static long guardedUntilS(List<Long> schedule, Settings settings) {
        long watchEndsS = schedule.get(schedule.size() - 1) + Plan.watchS(settings) + 1;
        return settings.windowsS().stream()
                .map(sizeS -> Window.containing(sizeS, watchEndsS))
                .filter(last -> last.startS() >= schedule.get(0))
                .mapToLong(settings::sealsAtS)
                .max()
                .orElseThrow();
    }

    private static List<RampPreview.Reach> reaches(List<Long> schedule, int step, Settings settings) {
        List<RampPreview.Reach> reaches = new ArrayList<>();
        for (long sizeS : settings.windowsS()) {
            long opensS = Window.containing(sizeS, schedule.get(step) - 1).endS();
            boolean overtaken = step + 1 < schedule.size() && schedule.get(step + 1) <= opensS;
            reaches.add(new RampPreview.Reach(Durations.format(sizeS), overtaken ? null : Words.time(opensS)));
        }
        return reaches;
    }

    private static Optional<String> jump(List<RampPreview.Step> steps, int size, double fromPercent, long sizeS) {
        double before = fromPercent;
        int skipped = 0;
        for (RampPreview.Step step : steps) {
            RampPreview.Reach reach = step.reaches().get(size);
            if (reach.from() == null) {
                skipped++;
                continue;
            }
            if (step.percent() - before >= JUMP_PERCENT && (skipped > 0 || before == 0)) {
                return Optional.of("%s windows would jump from %s to %s at %s; to give every step one, use --over %s"
                        .formatted(
                                reach.window(),
                                Words.percent(before),
                                Words.percent(step.percent()),
                                reach.from(),
                                Durations.format(sizeS * Math.max(1, steps.size() - 1))
                                        + (steps.size() == 1 ? " and more steps" : "")));
            }
            before = step.percent();
            skipped = 0;
        }
        return Optional.empty();
    }
}
