package dev.switchyard.core.ledger.reply;

import dev.switchyard.core.timeline.Lane;

/** The ticks of the first and the last commit with events that one build has made for one lane in one log. */
public record Stint(Lane lane, int log, String build, long firstS, long lastS) {}
