package dev.switchyard.load.send;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Free text for events: mostly a few words, now and then kilobytes, and not all of it ASCII. */
final class Prose {
    private static final int MOST_WORDS = 1024;
    /** A word has up to four syllables, each of up to two escapes, and a space. */
    static final int MOST_BYTES = MOST_WORDS * 49;

    private static final int STARTS = 1 << 16;
    private static final List<String> RARE_SYLLABLES =
            List.of("ü", "é", "ñ", "ß", "ой", "東京", "請求", "한", "🙂", "\\n", "\\\"");

    private Prose() {}

    /** As they are written inside a JSON string. */
    static List<String> words(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        List<String> vocabulary =
                Stream.generate(() -> word(random)).limit(5000).toList();
        // Common words are far more common than rare ones, so the text compresses about as a language does.
        return Stream.generate(() -> vocabulary.get((int) Math.pow(vocabulary.size(), random.nextDouble()) - 1))
                .limit(STARTS + MOST_WORDS)
                .toList();
    }

    /** Writes the text that 48 random bits choose, and returns where it ends. */
    static int write(NameTable words, long bits, byte[] out, int at) {
        int first = (int) bits & (STARTS - 1);
        int percentile = (int) ((bits >>> 16) & 0xFFFF) % 100;
        int most = percentile < 85 ? 16 : percentile < 98 ? 128 : MOST_WORDS;
        return words.write(first, first + 1 + ((int) (bits >>> 32) & (most - 1)), out, at);
    }

    private static String word(SplittableRandom random) {
        return Stream.generate(() -> syllable(random))
                .limit(random.nextInt(1, 5))
                .collect(Collectors.joining("", "", " "));
    }

    private static String syllable(SplittableRandom random) {
        return random.nextInt(20) == 0
                ? RARE_SYLLABLES.get(random.nextInt(RARE_SYLLABLES.size()))
                : "" + "bcdfghklmnprstvw".charAt(random.nextInt(16)) + "aeiou".charAt(random.nextInt(5));
    }
}
