/** An event, derived from its stream, batch and index. Only the batch's base time is recorded. */
record Made(int stream, int batch, int index, int tenant, int type, long millis, long offsetMs, int key) {
    static final String[] TYPES = {"egress", "api", "disk", "login", "gauge", "vm", "retimed"};
    static final int EGRESS = 0, API = 1, DISK = 2, LOGIN = 3, GAUGE = 4, VM = 5, RETIMED = 6;
    static final int TENANTS = 200, STREAMS = 32, SMALL = 5, LARGE = 20, LATENESS = 30, FUTURE = 10, GRACE = 2;
    static final long NO_VALUE = Long.MIN_VALUE;
    static final String[] REGIONS = {"eu", "us"};

    static boolean viaClient(int stream) { return stream >= 20 && stream <= 28; }

    /** Such a stream gives an event a new time at each attempt. */
    static boolean retimes(int stream) { return stream == 28 || stream == 29; }

    static int size(int stream) { return stream < 28 ? 3000 : stream < 30 ? 200 : 3; }

    static long mix(long x) {
        x = (x ^ x >>> 30) * 0xbf58476d1ce4e5b9L;
        x = (x ^ x >>> 27) * 0x94d049bb133111ebL;
        return (x ^ x >>> 31) >>> 1;
    }

    static Made of(int stream, int batch, int index) {
        long a = mix(((long) stream << 48 | (long) batch << 16 | index) + 1), b = mix(a), c = mix(b), d = mix(c);
        int share = (int) (a % 100), kind = (int) (b % 1000), when = (int) (d % 10000);
        int tenant = share < 45 ? 0 : share < 65 ? 1 : share < 75 ? 2 : 3 + (int) (a / 100 % (TENANTS - 3));
        int type = retimes(stream) ? RETIMED : kind < 600 ? EGRESS : kind < 800 ? API : kind < 920 ? DISK : kind < 960 ? LOGIN : kind < 998 ? GAUGE : VM;
        long millis = c % 1_000_000 + 1, spread = d / 10000;
        if (type == API) millis = millis % 10 == 0 ? NO_VALUE : millis - 400_000;
        if (type == VM) { millis = millis % 6 * 1000; when = when % 50 == 0 ? 0 : when; }
        long offset = when < 2 ? -35_000 - spread % 60_000 // too late
                : when < 3 ? 7_200_000                     // too early
                : when < 800 ? -(spread % 27_000)
                : when < 803 ? -27_000 - spread % 5_000    // at the edge of lateness
                : when < 900 ? spread % 7_000 : 0;
        return new Made(stream, batch, index, tenant, type, millis, offset, (int) (c / 1_000_000 % (type == VM && tenant < 3 ? 2000 : 12)));
    }

    /** Half of the levels change on whole seconds, so that some tie. */
    long timeMs(long baseMs) { return type == VM && key % 2 == 0 ? (baseMs + offsetMs) / 1000 * 1000 : baseMs + offsetMs; }

    int region() { return (int) (type == VM ? millis / 1000 % 2 : key % 2); }

    String id() { return batch + "-" + index; }
}
