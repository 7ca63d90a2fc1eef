package dev.switchyard.server.api.reads;

import dev.switchyard.client.api.AmbiguousKeysHeader;
import dev.switchyard.core.ledger.reply.WindowHeader;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import dev.switchyard.server.ledger.WindowRead;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What one try at a reply has learned of its levels, beside their values. */
public final class LevelNotes {
    private static final int MOST_AMBIGUOUS = 10;

    /** A late event is in one of two windows that hold the same time, and may be missing from the other. */
    static final class Torn extends RuntimeException {
        private static final long serialVersionUID = 1;

        Torn(Window small, Window large) {
            super(
                    "this span's levels depend on the windows %s and %s, and only one of them has the latest late events; ask again, and if this lasts, status says why"
                            .formatted(small, large),
                    null,
                    false,
                    false);
        }
    }

    private final Map<Window, WindowHeader> unsealed = new HashMap<>();
    private final List<String> ambiguous = new ArrayList<>();

    /** Not for the reply, which must not depend on the node's checkpoints. */
    private final List<String> ambiguousEarlier = new ArrayList<>();

    void dependOn(List<WindowRead> windows) {
        headers(windows)
                .filter(header -> !header.sealed())
                .forEach(header -> unsealed.putIfAbsent(header.window(), header));
    }

    /** Returns false if it has enough of that kind. */
    boolean addAmbiguous(Supplier<String> words, boolean beforeOpening) {
        List<String> found = beforeOpening ? ambiguousEarlier : ambiguous;
        return found.size() < MOST_AMBIGUOUS && found.add(words.get());
    }

    /** Null if no key is. */
    @Nullable
    List<String> ambiguous() {
        return ambiguous.isEmpty() ? null : ambiguous;
    }

    /** For any reply, since one of bare rows has no other place. */
    Map<String, String> headers() {
        return ambiguous.isEmpty() ? Map.of() : Map.of(AmbiguousKeysHeader.NAME, AmbiguousKeysHeader.of(ambiguous));
    }

    /** A sealed window lacks no event however old its own {@code as_of} is, so it holds nothing back. */
    @Nullable
    Instant asOf(List<WindowRead> span) {
        return Stream.concat(unsealed.values().stream(), headers(span).filter(header -> !header.sealed()))
                .map(WindowHeader::asOfS)
                .min(Long::compare)
                .or(() -> headers(span).map(WindowHeader::asOfS).max(Long::compare))
                .map(Instant::ofEpochSecond)
                .orElse(null);
    }

    boolean anyUnsealed() {
        return !unsealed.isEmpty();
    }

    /** Throws {@link Torn} unless each window has the same events as the larger ones around it. */
    static void requireAlike(List<WindowRead> windows, Settings settings) {
        Map<Window, WindowHeader> read = new HashMap<>();
        headers(windows).forEach(header -> read.put(header.window(), header));
        read.forEach((window, small) -> {
            for (long sizeS : settings.windowsS()) {
                WindowHeader large =
                        sizeS > window.sizeS() ? read.get(Window.containing(sizeS, window.startS())) : null;
                if (large != null && (isBehind(small, large, settings) || isBehind(large, small, settings))) {
                    throw new Torn(window, large.window());
                }
            }
        });
    }

    private static boolean isBehind(WindowHeader one, WindowHeader other, Settings settings) {
        long changedAtS = other.amendedAtS().stream().reduce(settings.closesAtS(other.window()), Math::max);
        return !one.sealed() && one.asOfS() < Math.min(changedAtS, settings.sealsAtS(one.window()));
    }

    private static Stream<WindowHeader> headers(List<WindowRead> windows) {
        return windows.stream().map(window -> window.rows().header()).filter(Objects::nonNull);
    }
}
