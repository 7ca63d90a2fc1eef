import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;

/** The Kafka side of time-interfaces: BROKER fill FILE, or BROKER watch BACKLOG FILE. */
public class Feed {
    public static void main(String[] args) throws Exception {
        boolean fills = args[1].equals("fill");
        Map<String, Object> settings =
                Map.of("bootstrap.servers", args[0], "batch.size", 1 << 18, "linger.ms", fills ? 20 : 0);
        try (var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
                Admin admin = Admin.create(Map.of("bootstrap.servers", args[0]))) {
            if (fills) {
                Files.lines(Path.of(args[2])).forEach(line -> producer.send(new ProducerRecord<>("usage", line)));
                return;
            }
            long count = Long.parseLong(args[2]);
            long first = await(admin, 1, 20);
            long beganNs = System.nanoTime();
            await(admin, count, 20);
            double perS = (count - first) * 1e9 / (System.nanoTime() - beganNs);
            List<Long> waitsMs = new ArrayList<>();
            for (String line : Files.readAllLines(Path.of(args[3]))) {
                Thread.sleep(ThreadLocalRandom.current().nextInt(100));
                producer.send(new ProducerRecord<>("usage", line)).get();
                long sentNs = System.nanoTime();
                await(admin, ++count, 2);
                waitsMs.add((System.nanoTime() - sentNs) / 1_000_000);
            }
            waitsMs.sort(null);
            System.out.printf(
                    "kafka backlog: %,.0f/s; one record, until its offset is committed: p50 %d ms%n",
                    perS, waitsMs.get(waitsMs.size() / 2));
        }
    }

    private static long await(Admin admin, long records, long pauseMs) throws Exception {
        while (true) {
            long committed = admin.listConsumerGroupOffsets("switchyard").partitionsToOffsetAndMetadata().get().values().stream()
                    .mapToLong(offset -> offset.offset())
                    .sum();
            if (committed >= records) {
                return committed;
            }
            Thread.sleep(pauseMs);
        }
    }
}
