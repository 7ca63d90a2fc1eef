package dev.switchyard.core.control;

import dev.switchyard.protocol.Settings;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * The progress of a {@code ramp start}. All times are log time.
 *
 * @param steps the command's steps, without those that the candidate had already passed
 * @param startS the start of the first shadow window
 * @param doneAtS when each step so far took effect
 * @param dueS in shadow, the start of the first window that counts; later, when the next step or the end is due
 * @param pausedAtS 0 unless it is paused
 */
public record Plan(
        Command.RampStart command, List<Double> steps, long startS, List<Long> doneAtS, long dueS, long pausedAtS) {
    /** How many small windows the candidate runs in shadow, and is watched for after the last step. */
    public static final int TRIAL_WINDOWS = 3;

    static Plan of(Command.RampStart command, double fromPercent, long startS) {
        List<Double> steps =
                command.steps().stream().filter(step -> step > fromPercent).toList();
        return new Plan(command, steps, startS, List.of(), startS, 0);
    }

    public boolean paused() {
        return pausedAtS != 0;
    }

    public boolean hasNextStep() {
        return doneAtS.size() < steps.size();
    }

    public Command.RampSet nextStep() {
        return step(doneAtS.size());
    }

    public Command.RampSet step(int index) {
        return new Command.RampSet(command.version(), steps.get(index), command.by(), command.first(), command.last());
    }

    /** The wait that follows counts from when the step took effect, so a plan that was held up skips nothing. */
    Plan steppedAt(long effectiveFromS, Settings settings) {
        List<Long> done =
                Stream.concat(doneAtS.stream(), Stream.of(effectiveFromS)).toList();
        return new Plan(command, steps, startS, done, effectiveFromS + holdS(doneAtS.size(), settings), 0);
    }

    Plan with(long nextDueS, long nextPausedAtS) {
        return new Plan(command, steps, startS, doneAtS, nextDueS, nextPausedAtS);
    }

    /** When each step took effect, or will if nothing holds it up. */
    public List<Long> scheduleS(long timeS, Settings settings) {
        List<Long> schedule = new ArrayList<>(doneAtS);
        long atS = settings.nextBoundaryS(
                Math.max(timeS, (doneAtS.isEmpty() ? Math.max(earliestStepS(settings), askedS()) : dueS) - 1));
        for (int step = doneAtS.size(); step < steps.size(); step++) {
            schedule.add(atS);
            atS += holdS(step, settings);
        }
        return schedule;
    }

    /** While it is in shadow. */
    long earliestStepS(Settings settings) {
        return settings.nextBoundaryS(dueS + TRIAL_WINDOWS * settings.smallestS() + settings.graceS() + 1);
    }

    /** The boundary that the operator named for the first step, or 0. */
    public long askedS() {
        return command.at() == null ? 0 : command.at().getEpochSecond();
    }

    public static long watchS(Settings settings) {
        return TRIAL_WINDOWS * settings.smallestS() + settings.graceS();
    }

    private long holdS(int step, Settings settings) {
        long sizeS = settings.smallestS();
        int gaps = steps.size() - 1;
        if (step == gaps) {
            return watchS(settings);
        }
        long windows = command.overS() / sizeS;
        return sizeS * Math.max(1, windows * (step + 1) / gaps - windows * step / gaps);
    }
}
