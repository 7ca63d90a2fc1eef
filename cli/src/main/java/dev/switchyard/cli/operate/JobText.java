package dev.switchyard.cli.operate;

import dev.switchyard.cli.Text;
import dev.switchyard.core.worker.Build;
import java.util.Map;
import java.util.TreeMap;

/** A build's code and settings, short enough for a cell of a table. A list of meters alone can take 60 KB. */
final class JobText {
    private static final int HASH_DIGITS = 12;
    private static final int MOST_LETTERS_OF_ONE = 32;
    private static final int ENOUGH_LETTERS = 110;

    private JobText() {}

    static String of(Build build) {
        String jar = build.jarSha256();
        StringBuilder job = new StringBuilder(jar == null ? "stock" : "jar " + jar.substring(0, HASH_DIGITS));
        int left = build.settings().size();
        for (Map.Entry<String, String> setting : new TreeMap<>(build.settings()).entrySet()) {
            if (job.length() >= ENOUGH_LETTERS) {
                return job + " and " + Text.count(left, "more setting");
            }
            job.append(' ').append(brief(setting.getKey())).append('=').append(brief(setting.getValue()));
            left--;
        }
        return job.toString();
    }

    private static String brief(String text) {
        int letters = text.codePointCount(0, text.length());
        return letters <= MOST_LETTERS_OF_ONE
                ? text
                : text.substring(0, text.offsetByCodePoints(0, MOST_LETTERS_OF_ONE)) + "... ("
                        + Text.count(letters, "character") + ", all in --json)";
    }
}
