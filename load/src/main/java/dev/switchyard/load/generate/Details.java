package dev.switchyard.load.generate;

import java.nio.charset.StandardCharsets;
import java.util.List;

/** The parts of a realistic event that no total depends on. Each follows from its id, so a resend repeats them. */
public final class Details {
    public static final int TEXT_ID_LENGTH = 30;
    public static final List<String> REGIONS =
            List.of("us-east-1", "us-west-2", "eu-west-1", "eu-central-1", "ap-south-1", "ap-northeast-1", "sa-east-1");
    public static final List<String> SKUS = List.of("m5", "m6g", "c6i", "r7a", "t3", "g5").stream()
            .flatMap(family ->
                    List.of("small", "large", "xlarge", "4xlarge").stream().map(size -> family + "." + size))
            .toList();

    private static final byte[] BASE_32 = "0123456789ABCDEFGHJKMNPQRSTVWXYZ".getBytes(StandardCharsets.US_ASCII);
    private static final byte[] TEXT_ID_PREFIX = "evt_".getBytes(StandardCharsets.US_ASCII);
    private static final int RESOURCES_A_SERIES = 16;

    private Details() {}

    /** Every other source sends ids like {@code evt_01J8...}, and the rest send UUIDs. */
    public static boolean hasTextId(int source) {
        return source % 2 == 1;
    }

    /** Writes {@link #TEXT_ID_LENGTH} bytes that keep all 128 bits. */
    public static void writeTextId(long high, long low, byte[] out, int at) {
        System.arraycopy(TEXT_ID_PREFIX, 0, out, at, TEXT_ID_PREFIX.length);
        for (int i = 0, to = at + TEXT_ID_PREFIX.length; i < 13; i++) {
            out[to + i] = BASE_32[(int) (high >>> (5 * i)) & 31];
            out[to + 13 + i] = BASE_32[(int) (low >>> (5 * i)) & 31];
        }
    }

    public static int region(int source) {
        return source % REGIONS.size();
    }

    /** Names one of the tenant's machines: a field with millions of values, which no dictionary holds. */
    public static int resource(int series, long idLow) {
        return (series * RESOURCES_A_SERIES + (int) (idLow & (RESOURCES_A_SERIES - 1))) * 0x9E3779B1;
    }

    public static int sku(int resource) {
        return (resource >>> 8) % SKUS.size();
    }

    public static int durationMs(long idLow) {
        return (int) ((idLow >>> 8) & 0xFFF);
    }

    public static boolean cached(long idLow) {
        return (idLow & 0x30) == 0;
    }
}
