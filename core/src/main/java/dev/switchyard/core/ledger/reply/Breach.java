package dev.switchyard.core.ledger.reply;

/**
 * A guarded window that cannot seal, because the candidate's rows differ from the base's by more than is allowed.
 *
 * @param guard the number of the guard's terms
 * @param epoch the newest that the reporting group had, so that word from before a repair can be told apart
 * @param comparison with only its largest difference listed
 */
public record Breach(long guard, long epoch, Comparison comparison) {
    public Breach {
        comparison = comparison.brief();
    }
}
