package dev.switchyard.cli.operate;

import dev.switchyard.cli.Table;
import dev.switchyard.cli.Text;
import dev.switchyard.core.control.Words;
import dev.switchyard.core.control.leader.RampPreview;
import dev.switchyard.core.control.leader.Status;
import java.util.ArrayList;
import java.util.List;

/** A ramp, or the preview of one, for people. */
final class RampText {
    private static final int BAR_WIDTH = 40;

    private RampText() {}

    static String headline(Status.Ramp ramp) {
        String at = Words.percent(ramp.percent());
        String state = switch (ramp.phase()) {
            case MANUAL ->
                "at " + at + ", set by hand"
                        + ramp.steps().stream()
                                .map(next -> ", and goes to " + Words.percent(next.percent()) + " at " + next.at())
                                .findAny()
                                .orElse("");
            case SHADOW -> "in shadow";
            case RAMPING -> "at " + at;
            case COMPLETE -> "complete at " + at;
            case STOPPED -> "stopped in shadow";
            case ROLLED_BACK -> "rolled back";
        };
        return "Ramp from " + ramp.base() + " to " + ramp.candidate() + ": " + state + (ramp.paused() ? ", paused" : "")
                + "\n"
                + (ramp.waiting() == null ? "" : "Waiting: " + Text.line(ramp.waiting()) + "\n")
                + (ramp.reason() == null ? "" : "Reason: " + Text.line(ramp.reason()) + "\n");
    }

    static String progress(Status.Ramp ramp) {
        int filled = (int) Math.ceil(ramp.percent() * BAR_WIDTH / 100);
        String text = headline(ramp) + "[" + "#".repeat(filled) + ".".repeat(BAR_WIDTH - filled) + "]\n";
        if (ramp.steps().isEmpty()) {
            return text;
        }
        Table steps = new Table("STEP", "STATE", "FROM");
        for (Status.Step step : ramp.steps()) {
            steps.row(
                    Words.percent(step.percent()),
                    step.done() ? "done" : ended(ramp) ? "dropped" : "to come",
                    step.at());
        }
        return text + "\n" + steps;
    }

    static boolean ended(Status.Ramp ramp) {
        return switch (ramp.phase()) {
            case COMPLETE, STOPPED, ROLLED_BACK -> true;
            case MANUAL, SHADOW, RAMPING -> false;
        };
    }

    static String preview(RampPreview preview) {
        List<String> headings = new ArrayList<>(List.of("STEP", "BUCKETS", "TRAFFIC"));
        preview.steps().get(0).reaches().forEach(reach -> headings.add(reach.window() + " WINDOWS FROM"));
        Table table = new Table(headings.toArray(String[]::new));
        for (RampPreview.Step step : preview.steps()) {
            Double traffic = step.trafficPercent();
            List<Object> cells = new ArrayList<>(List.of(
                    Words.percent(step.percent()), step.buckets(), traffic == null ? "-" : Words.percent(traffic)));
            step.reaches().forEach(reach -> cells.add(reach.from() == null ? "skipped" : reach.from()));
            table.row(cells.toArray());
        }
        StringBuilder text =
                new StringBuilder("If started now, %s runs in shadow from %s, then takes over from %s:\n\n%s\n"
                        .formatted(preview.candidate(), preview.shadowFrom(), preview.base(), table));
        if (preview.baseRetiresAt() != null) {
            text.append(preview.base() + " can retire at " + preview.baseRetiresAt() + ".\n");
        }
        preview.neighbours()
                .forEach((option, count) -> text.append(
                        "Other tenants with recent usage in the buckets of --" + option + ": " + count + ".\n"));
        preview.warnings().forEach(warning -> text.append("Warning: " + Text.line(warning) + "\n"));
        return text + "Nothing has moved. `ramp start` with the same options begins it.";
    }
}
