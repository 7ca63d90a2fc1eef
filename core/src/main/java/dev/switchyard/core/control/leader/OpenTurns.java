package dev.switchyard.core.control.leader;

import dev.switchyard.core.control.Config;
import dev.switchyard.core.control.Turn;
import dev.switchyard.core.ledger.reply.LedgerSummary;
import dev.switchyard.core.worker.Build;
import java.util.Collections;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Whether a build that a lost cluster replaced has events left to compute. */
final class OpenTurns {
    private OpenTurns() {}

    /** @param ledger null if it has not said */
    static boolean any(String version, Config config, @Nullable LedgerSummary ledger) {
        Build present = config.builds().get(version);
        return Stream.ofNullable(config.past())
                .flatMap(past -> past.turns().stream())
                .filter(turn -> present != null && turn.successor().equals(present.id()))
                .anyMatch(turn -> ledger == null || isOpen(turn, ledger));
    }

    /** A ledger that lacks the turn's last tick may not know its lane yet. */
    private static boolean isOpen(Turn turn, LedgerSummary ledger) {
        return ledger.timeS() < Collections.max(turn.throughS())
                || Guard.progress(ledger, turn.lane()).stream()
                        .filter(lane -> !lane.drained())
                        .anyMatch(lane -> IntStream.range(
                                        0,
                                        Math.min(
                                                lane.cursorsS().length,
                                                turn.throughS().size()))
                                .anyMatch(log ->
                                        lane.cursorsS()[log] < turn.throughS().get(log)));
    }
}
