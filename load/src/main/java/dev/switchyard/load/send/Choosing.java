package dev.switchyard.load.send;

/** Whether a sender over HTTP chooses its nodes and hedges, or gives each node its turn. */
public enum Choosing {
    OFF,
    ON,
    /** On in odd minutes of the wall clock, so that several senders compare the two on one warm cluster. */
    ALTERNATE;

    public boolean isOn(long wallMs) {
        return this == ON || (this == ALTERNATE && wallMs / 60_000 % 2 == 1);
    }
}
