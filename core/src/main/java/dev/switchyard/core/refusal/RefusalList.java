package dev.switchyard.core.refusal;

/** Each has room of its own, so that a flood of invalid events cannot push out late ones, which can still be billed. */
public enum RefusalList {
    LATE("late"),
    INVALID_OR_EARLY("refused");

    /** What its files' names begin with. */
    public final String stem;

    RefusalList(String stem) {
        this.stem = stem;
    }
}
