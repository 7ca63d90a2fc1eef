import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringSerializer;

/** A line of input is an event to produce, "?" for the source's committed offset, or a number to set that offset to. */
class Topic {
    public static void main(String[] broker) throws Exception {
        Map<String, Object> settings = Map.of("bootstrap.servers", broker[0], "max.block.ms", 300_000);
        var usage = new TopicPartition("usage", 0);
        var input = new BufferedReader(new InputStreamReader(System.in));
        try (var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
                var admin = Admin.create(settings)) {
            System.out.println(producer.partitionsFor("usage"));
            for (String line; (line = input.readLine()) != null; ) {
                if (line.startsWith("{")) {
                    producer.send(new ProducerRecord<>("usage", line));
                    continue;
                }
                if (!line.equals("?")) {
                    admin.alterConsumerGroupOffsets("switchyard", Map.of(usage, new OffsetAndMetadata(Long.parseLong(line)))).all().get();
                }
                var offset = admin.listConsumerGroupOffsets("switchyard").partitionsToOffsetAndMetadata().get().get(usage);
                System.out.println(offset == null ? 0 : offset.offset());
            }
        }
    }
}
