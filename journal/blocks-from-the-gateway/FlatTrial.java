package dev.switchyard.protocol.cloudevents;

import static dev.switchyard.protocol.Decoder.fixedAt;
import dev.switchyard.protocol.*;

/** A trial that knows one layout, and skips some checks. With a resource named `straight`, it runs what generated code would be. */
final class FlatTrial {
    static final int NAME = 0, ID = 1, TIME = 2, AMOUNT = 3, WORD = 4, HEX = 5, NUMBER = 6, MORE = 7, END = 8;
    static final class Step {
        long a, am, b, bm; int length, kind, slot, piece; Step next, otherwise; TextTable words; HexPattern hex;
    }
    static Step first;
    static final Rfc3339 times = new Rfc3339();
    static Step[] S = new Step[20]; static int n;
    static void add(String t, int kind, int slot) {
        byte[] x = Text.of(t.replace('\'', '"')).array; Step s = new Step(); s.length = t.length(); s.am = Words.mask(s.length); s.bm = Words.mask(s.length - 8);
        s.a = fixedAt(x, 0) & s.am; s.b = fixedAt(x, 8) & s.bm; s.kind = kind; s.slot = slot; s.words = new TextTable();
        s.hex = HexPattern.guess("vm-01234567".getBytes(), 0, 11); s.piece = 1;
        if (n > 0) S[n - 1].next = s; else first = s; S[n++] = s;
    }
    static {
        add("{'specversion':'", MORE, 0); add("1.0','id':'", ID, 3); add("','source':'", NAME, 2); add("','subject':'", NAME, 0); add("','type':'", NAME, 1);
        add("','time':'", TIME, 0); add("','data':{'value", MORE, 0); add("':", AMOUNT, 0); add(",'region':'", WORD, 0); add("','sku':'", WORD, 0);
        add("','resource':'", HEX, 0); add("','ms':", NUMBER, 0); add("}}", END, 0);
    }
    final int[] spans = new int[8];
    final byte[] rest = new byte[256];
    long u0, u1, nanos, digits; int scale, restEnd;

    static int end(byte[] j, int at, int limit) {
        int a = Long.numberOfTrailingZeros(JsonScanner.specials(fixedAt(j, at))), b = Long.numberOfTrailingZeros(JsonScanner.specials(fixedAt(j, at + 8)));
        int l = (a + (b & -(a >>> 6))) >>> 3;
        return l < 16 || at > limit ? at + l : end2(j, at + 16, limit);
    }
    static int end2(byte[] j, int at, int limit) {
        for (;; at += 16) {
        int a = Long.numberOfTrailingZeros(JsonScanner.specials(fixedAt(j, at))), b = Long.numberOfTrailingZeros(JsonScanner.specials(fixedAt(j, at + 8)));
        int l = (a + (b & -(a >>> 6))) >>> 3;
        if (l < 16 || at > limit) return at + l; }
    }
    int id(byte[] j, int at, int limit) {
        if (j[at + 8] == '-' && j[at + 13] == '-' && j[at + 18] == '-' && j[at + 23] == '-') {
            long a = Words.hex(fixedAt(j, at)), b = Words.hex(EventFormat.aroundDash(j, at + 13)), c = Words.hex(EventFormat.aroundDash(j, at + 23)), d = Words.hex(fixedAt(j, at + 28));
            if ((a | b | c | d) >= 0) { u0 = a | b << 32; u1 = c | d << 32; spans[7] = 0; return at + 36; }
        }
        int e = end2(j, at, limit); spans[6] = at; spans[7] = e - at; return e;
    }
    int amount(byte[] j, int at) {
        long word = fixedAt(j, at), others = Words.nonDigits(word); int whole = Words.first(others);
        boolean point = (byte) (word >>> whole * 8) == '.';
        int length = point ? Words.first(others & others - 1) : whole;
        if (whole == 0 || length == 8 || length == whole + 1 || ((byte) word == '0' & whole != 1)) throw new Error();
        long m = (1L << whole * 8) - 1;
        digits = Words.number(word & m | word >>> 8 & ~m, point ? length - 1 : length); scale = point ? length - 1 - whole : 0;
        return at + length;
    }
    int word(Step s, byte[] j, int at, int limit) {
        int e = end(j, at, limit); int p = s.words.find(j, at, e - at);
        if (p < 0) s.words.addMissed(j, at, e - at, p = 1);
        PackedRest.putHead(rest, restEnd, p, 0); restEnd += 4; return e;
    }
    int hex(Step s, byte[] j, int at) {
        HexPattern h = s.hex;
        if (!h.pack(j, at, h.text.length, rest, restEnd + 4)) throw new Error();
        PackedRest.putHead(rest, restEnd, s.piece, h.packedBytes); restEnd += 4 + h.packedBytes; return at + h.text.length;
    }
    int number(Step s, byte[] j, int at) {
        long word = fixedAt(j, at); int l = Words.leadingDigits(word);
        if (l == 0 || l == 8 || ((byte) word == '0' & l != 1)) throw new Error();
        int e = Encoder.putSignedAt(rest, restEnd + 4, Words.number(word, l));
        PackedRest.putHead(rest, restEnd, s.piece, e - restEnd - 4); restEnd = e; return at + l;
    }
    static final boolean STRAIGHT = FlatTrial.class.getResource("/straight") != null;
    int read(byte[] j, int at, int limit) {
        restEnd = 0;
        for (Step s = first; at < limit; s = s.next) {
            long a = fixedAt(j, at), b = fixedAt(j, at + 8);
            while ((a & s.am ^ s.a | b & s.bm ^ s.b) != 0) { s = s.otherwise; if (s == null) return -1; }
            at += s.length;
            switch (s.kind) {
                case NAME -> { int e = end(j, at, limit); spans[s.slot * 2] = at; spans[s.slot * 2 + 1] = e - at; at = e; }
                case ID -> at = id(j, at, limit);
                case TIME -> { nanos = times.read(j, at, at + 24); at += 24; }
                case AMOUNT -> at = amount(j, at);
                case WORD -> at = word(s, j, at, limit);
                case HEX -> at = hex(s, j, at);
                case NUMBER -> at = number(s, j, at);
                case END -> { return at; }
                default -> {}
            }
        }
        return -1;
    }
    static long w(String s) { return fixedAt(Text.of(s.replace('\'', '"')).array, 0); }
    static final long A0 = w("{'specve"), A1 = w("rsion':'"), A2 = w("1.0','id"), A3 = w("','id':'"), B0 = w("','sourc"), B1 = w("ource':'"), C0 = w("','subje"), C1 = w("bject':'"), D0 = w("','type'"), D1 = w("'type':'"),
      E0 = w("','time'"), E1 = w("'time':'"), F0 = w("','data'"), F1 = w(":{'value"), F2 = w("'value':"), G0 = w(",'region"), G1 = w("egion':'"), H0 = w("','sku':"), H1 = w(",'sku':'"), I0 = w("','resou"), I1 = w("ource':'"), J0 = w("','ms':");
    int straight(byte[] j, int at, int limit) {
        restEnd = 0;
        long bad = fixedAt(j, at) ^ A0 | fixedAt(j, at + 8) ^ A1 | fixedAt(j, at + 16) ^ A2 | fixedAt(j, at + 19) ^ A3; at = id(j, at + 27, limit);
        bad |= fixedAt(j, at) ^ B0 | fixedAt(j, at + 4) ^ B1; at += 12; int e = end(j, at, limit); spans[4] = at; spans[5] = e - at; at = e;
        bad |= fixedAt(j, at) ^ C0 | fixedAt(j, at + 5) ^ C1; at += 13; e = end(j, at, limit); spans[0] = at; spans[1] = e - at; at = e;
        bad |= fixedAt(j, at) ^ D0 | fixedAt(j, at + 2) ^ D1; at += 10; e = end(j, at, limit); spans[2] = at; spans[3] = e - at; at = e;
        bad |= fixedAt(j, at) ^ E0 | fixedAt(j, at + 2) ^ E1; at += 10; nanos = times.read(j, at, at + 24); at += 24;
        bad |= fixedAt(j, at) ^ F0 | fixedAt(j, at + 8) ^ F1 | fixedAt(j, at + 10) ^ F2; at = amount(j, at + 18);
        bad |= fixedAt(j, at) ^ G0 | fixedAt(j, at + 3) ^ G1; at = word(S[8], j, at + 11, limit);
        bad |= fixedAt(j, at) ^ H0 | fixedAt(j, at + 1) ^ H1; at = word(S[9], j, at + 9, limit);
        bad |= fixedAt(j, at) ^ I0 | fixedAt(j, at + 6) ^ I1; at = hex(S[10], j, at + 14);
        bad |= (fixedAt(j, at) ^ J0) << 8; at = number(S[11], j, at + 7);
        bad |= (char) fixedAt(j, at) ^ 0x7d7d;
        return bad == 0 ? at + 2 : -1;
    }
    int write(byte[] j, byte[] out, int o) {
        int[] s = spans;
        int a = put(j, s[0], s[1], out, o + 24); a = put(j, s[2], s[3], out, a); int b = put(j, s[4], s[5], out, a), c;
        if (s[7] == 0) { out[b] = 0; Encoder.putFixedAt(out, b + 1, u0); Encoder.putFixedAt(out, b + 9, u1); c = b + 17; } else c = EventFormat.putName(out, b, j, s[6], s[7]);
        Words.copy(rest, 0, out, c, restEnd);
        Encoder.putFixedAt(out, o, nanos); Encoder.putFixedAt(out, o + 8, digits); Encoder.putFixedAt(out, o + 16, EventFormat.sizes(a - o - 24, b - a, scale, restEnd, true));
        return c + restEnd;
    }
    static int put(byte[] j, int from, int l, byte[] out, int o) {
        if (l > 16 || l == 0) return EventFormat.putName(out, o, j, from, l);
        out[o] = (byte) l; Encoder.putFixedAt(out, o + 1, fixedAt(j, from)); Encoder.putFixedAt(out, o + 9, fixedAt(j, from + 8)); return o + 1 + l;
    }
    static final FlatTrial P = new FlatTrial();
    static DecodedEvents all(Bytes body, Encoder run, PieceTable pieces) {
        pieces.number(Piece.WORD, Bytes.utf8("{\"a\":"), Bytes.utf8("1"));
        byte[] j = body.array(); run.truncate(0); byte[] out = run.extend(body.length() + 300); int o = 0, n = 0;
        for (int at = 1; at < body.end(); at++, n++) { at = STRAIGHT ? P.straight(j, at, body.end()) : P.read(j, at, body.end()); if (at < 0) throw new Error(); o = P.write(j, out, o); }
        run.truncate(o);
        return new DecodedEvents(run.bytes(), n, new java.util.TreeMap<>(), java.util.List.of());
    }
}
