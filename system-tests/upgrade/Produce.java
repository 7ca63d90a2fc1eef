import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;

/** Writes each line of its input to the topic {@code usage}, and prints a line once that exists. */
class Produce {
    public static void main(String[] brokers) {
        Map<String, Object> settings = Map.of("bootstrap.servers", brokers[0], "max.block.ms", 300_000);
        try (var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
            System.out.println(producer.partitionsFor("usage"));
            new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8))
                    .lines()
                    .forEach(line -> producer.send(new ProducerRecord<>("usage", line)));
        }
    }
}
