package dev.switchyard.peer;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.switchyard.peer.job.Usage;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;

/** Events as the default load of {@code switchyard bench} spells them. A series is one meter of one tenant. */
final class CloudEventText {
    static final int TENANTS = 40_000;
    static final List<String> METERS = List.of("egress_bytes", "api_calls", "cpu_millis", "storage_bytes");
    static final int SERIES = TENANTS * METERS.size();

    private static final String TENANT_PREFIX = "tenant-";
    private static final int SOURCES = 4000;
    private static final List<String> REGIONS =
            List.of("us-east-1", "us-west-2", "eu-west-1", "eu-central-1", "ap-south-1", "ap-northeast-1", "sa-east-1");
    private static final List<String> FAMILIES = List.of("m5", "m6g", "c6i", "r7a", "t3", "g5");
    private static final List<String> SIZES = List.of("small", "large", "xlarge", "4xlarge");

    private CloudEventText() {}

    static byte[] of(int series, long timeMs, int units, SplittableRandom random) {
        int source = random.nextInt(SOURCES);
        int resource = (series * 16 + random.nextInt(16)) * 0x9E3779B1;
        String id = source % 2 == 0
                ? new UUID(random.nextLong(), random.nextLong()).toString()
                : "evt_" + Long.toUnsignedString(random.nextLong(), 32) + Long.toUnsignedString(random.nextLong(), 32);
        return ("{\"specversion\":\"1.0\",\"id\":\"" + id + "\",\"source\":\"edge-" + source
                        + "\",\"subject\":\"" + TENANT_PREFIX + series / METERS.size()
                        + "\",\"type\":\"" + METERS.get(series % METERS.size())
                        + "\",\"time\":\"" + Instant.ofEpochMilli(timeMs)
                        + "\",\"data\":{\"value\":" + BigDecimal.valueOf(units, Usage.DECIMALS)
                        + ",\"region\":\"" + REGIONS.get(source % REGIONS.size())
                        + "\",\"sku\":\"" + FAMILIES.get((resource >>> 8) % FAMILIES.size()) + "."
                        + SIZES.get(resource >>> 30)
                        + "\",\"resource\":\"vm-" + HexFormat.of().toHexDigits(resource)
                        + "\",\"ms\":" + random.nextInt(4096) + "}}")
                .getBytes(US_ASCII);
    }

    /** The number of a series, from its name in the job's output. */
    static int series(String name) {
        int end = name.indexOf(Usage.SEPARATOR);
        return Integer.parseInt(name, TENANT_PREFIX.length(), end, 10) * METERS.size()
                + METERS.indexOf(name.substring(end + 1));
    }
}
