import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.cloudevents.CloudEvents;
import java.lang.management.ManagementFactory;
import java.time.Instant;
import java.util.*;

/** Decoding cost by how a sender writes its events: java -cp 'BUILD/lib/*' StyleCost.java */
public class StyleCost {
    static final Random RANDOM = new Random(1);

    public static void main(String[] args) {
        Map<String, List<byte[]>> styles = new LinkedHashMap<>();
        for (String style : "generator python java-sdk js-sdk escaped 4-forms 20-forms shuffled".split(" ")) {
            for (int body = 0; body < 20; body++) {
                StringJoiner events = new StringJoiner(style.equals("python") ? ", " : ",", "[", "]");
                for (int i = 0; i < 1000; i++) events.add(event(style));
                styles.computeIfAbsent(style, unused -> new ArrayList<>()).add(events.toString().getBytes());
            }
        }
        var threads = ManagementFactory.getThreadMXBean();
        for (int round = 0; round < 2; round++) { // The first warms up, on every style.
            for (var style : styles.entrySet()) {
                long[] costs = new long[21];
                for (int pass = 0; pass < costs.length; pass++) {
                    long cpu = threads.getCurrentThreadCpuTime();
                    for (byte[] body : style.getValue()) {
                        if (CloudEvents.decodeJson(Bytes.of(body), 10_000).validCount() != 1000) throw new Error();
                    }
                    costs[pass] = (threads.getCurrentThreadCpuTime() - cpu) / 20_000;
                }
                Arrays.sort(costs);
                if (round > 0) System.out.printf("%s %d ns; ", style.getKey(), costs[10]);
            }
        }
        System.out.println();
    }

    static String event(String style) {
        String time = Instant.ofEpochMilli(1_799_000_000_001L + 2 * RANDOM.nextInt(1000)).toString();
        int form = style.endsWith("-forms") ? RANDOM.nextInt(Integer.parseInt(style.split("-")[0])) : 0;
        List<String> members = List.of(
                "'specversion':'1.0'",
                "'id':'" + new UUID(RANDOM.nextLong(), RANDOM.nextLong()) + "'",
                "'subject':'tenant-" + RANDOM.nextInt(40_000) + "'",
                "'type':'egress_bytes'",
                "'source':'" + (style.equals("escaped") ? "\\/edge\\/" : "edge-") + RANDOM.nextInt(64) + "'",
                "'time':'" + (style.equals("python") ? time.replace("Z", "123+00:00") : time) + "'",
                "'datacontenttype':'application/json'",
                "'data':{'value':" + RANDOM.nextInt(100_000) + ",'region" + form + "':'eu-west-1'}");
        List<Integer> order = new ArrayList<>(switch (style) {
            case "java-sdk" -> List.of(0, 1, 4, 3, 6, 2, 5, 7);
            case "js-sdk" -> List.of(1, 5, 3, 4, 0, 6, 2, 7);
            default -> List.of(0, 1, 2, 3, 4, 5, 6, 7);
        });
        if (style.equals("shuffled")) Collections.shuffle(order, RANDOM);
        String event = "{" + String.join(",", order.stream().map(members::get).toList()) + "}";
        return (style.equals("python") ? event.replace("':", "': ").replace(",'", ", '") : event).replace('\'', '"');
    }
}
