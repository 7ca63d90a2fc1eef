package dev.switchyard.core.restate;

import dev.switchyard.core.impact.ChangedRows;
import dev.switchyard.core.impact.Impact;
import dev.switchyard.core.impact.ImpactSums;
import dev.switchyard.core.impact.Sides;
import dev.switchyard.core.revision.Target;
import dev.switchyard.core.revision.Work;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.Window;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a dry run makes of the rows that it compares: its {@link Impact}, and if they are wanted, all rows that differ. */
final class DryRunBooks implements AutoCloseable {
    private static final int PAGE_BYTES = 256 * 1024;

    private final Window span;
    private final List<Long> sizesS;
    private final @Nullable Turn turn;
    private final boolean keepsRows;
    private final ImpactSums sums;
    private final Encoder lines = new Encoder();

    /** @param turn null if it runs within one call, and keeps nothing in the ledger */
    DryRunBooks(RestateHost node, Window span, @Nullable Turn turn) {
        this.span = span;
        this.turn = turn;
        sizesS = node.settings().windowsS();
        keepsRows = turn != null && turn.work().asked().keepsRows();
        sums = new ImpactSums(node.files(), part -> {
            if (turn != null) {
                turn.keep(Work.Shelf.SUMS, part);
            }
        });
    }

    boolean wants(Window window) {
        return keepsRows || isBilled(window);
    }

    /** An invoice for the span takes the largest windows that fit it, and sums over all sizes would count each event several times. */
    private boolean isBilled(Window window) {
        return sizesS.stream()
                .filter(sizeS -> sizeS > window.sizeS())
                .noneMatch(sizeS -> Target.of(span).holds(Window.containing(sizeS, window.startS())));
    }

    /** Takes over what earlier turns have added up. */
    void resume() {
        if (turn != null) {
            turn.forEachPage(Work.Shelf.SUMS, sums::addPart);
        }
    }

    void add(Sides sides) {
        if (isBilled(sides.window())) {
            sums.add(sides);
        }
        if (keepsRows && !sides.changed().isEmpty()) {
            ChangedRows.write(sides, line -> {
                if (lines.putUtf8(line).size() >= PAGE_BYTES) {
                    keepLines();
                }
            });
        }
    }

    void flush() {
        sums.flush();
        keepLines();
    }

    private void keepLines() {
        if (turn != null) {
            turn.keep(Work.Shelf.ROWS, lines.bytes());
        }
        lines.truncate(0);
    }

    Impact impact() {
        return sums.result();
    }

    @Override
    public void close() {
        sums.close();
    }
}
