package dev.switchyard.peer;

import dev.switchyard.peer.job.Pipeline;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteBufferDeserializer;

/** Compares the job's committed output with what the generator sent. */
final class TotalsCheck {
    private static final Duration PATIENCE = Duration.ofSeconds(90);

    private TotalsCheck() {}

    /** Reads until every total is right or patience runs out. Missing and extra totals count as wrong. */
    static long countWrong(String brokers, Totals totals) {
        Map<Totals.Key, Totals.Value> expected = totals.byWindow();
        Set<Totals.Key> wrong = new HashSet<>(expected.keySet());
        Map<String, Object> config = Map.of(
                "bootstrap.servers",
                brokers,
                "isolation.level",
                "read_committed",
                "auto.offset.reset",
                "earliest",
                "max.poll.records",
                50_000);
        try (var consumer = new KafkaConsumer<>(config, new ByteBufferDeserializer(), new ByteBufferDeserializer())) {
            consumer.assign(IntStream.range(0, Brokers.TOTAL_PARTITIONS)
                    .mapToObj(partition -> new TopicPartition(Pipeline.TOTALS_TOPIC, partition))
                    .toList());
            Instant deadline = Instant.now().plus(PATIENCE);
            boolean quiet = false;
            while (!(wrong.isEmpty() && quiet) && Instant.now().isBefore(deadline)) {
                var records = consumer.poll(Duration.ofSeconds(1));
                quiet = records.isEmpty();
                for (var record : records) {
                    int sizeMinutes = record.key().getInt();
                    int startMinute = record.key().getInt();
                    String series = StandardCharsets.UTF_8.decode(record.key()).toString();
                    var key = new Totals.Key(CloudEventText.series(series), sizeMinutes, startMinute);
                    var value = new Totals.Value(
                            record.value().getLong(), record.value().getLong());
                    if (value.equals(expected.get(key))) {
                        wrong.remove(key);
                    } else {
                        wrong.add(key);
                    }
                }
            }
        }
        return wrong.size();
    }
}
