package dev.switchyard.protocol;

/** Cells of RFC 4180 files. */
public final class Csv {
    private static final String FORMULA_STARTS = "=+-@＝＋－＠";

    private Csv() {}

    public static String quote(String text) {
        return '"' + text.replace("\"", "\"\"") + '"';
    }

    /**
     * Puts an apostrophe before text that a spreadsheet could run as a formula. Text that starts with an apostrophe gets
     * one too, so that removing one always gives the original back.
     */
    public static String defuse(String text) {
        char first = text.isEmpty() ? 'a' : text.charAt(0);
        boolean risky =
                FORMULA_STARTS.indexOf(first) >= 0 || first == ' ' || Character.isISOControl(first) || first == '\'';
        return risky ? "'" + text : text;
    }
}
