package dev.switchyard.simulator.check;

/** When something began and ended, by the world's clock. It took effect at some moment between. */
public record During(long beganMs, long endedMs) {}
