package dev.switchyard.server.control;

import dev.switchyard.core.control.Heartbeat;

/** What a node's {@link Heartbeat} says of its machine. */
public record Vitals(boolean diskLow, Heartbeat.Memory memory, Heartbeat.Strain strain, boolean warmingUp) {}
