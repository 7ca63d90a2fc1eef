package dev.switchyard.peer.job;

import java.time.Duration;
import java.util.List;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.api.java.typeutils.ValueTypeInfo;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.connector.base.DeliveryGuarantee;
import org.apache.flink.connector.kafka.sink.KafkaRecordSerializationSchema;
import org.apache.flink.connector.kafka.sink.KafkaSink;
import org.apache.flink.connector.kafka.sink.TransactionNamingStrategy;
import org.apache.flink.connector.kafka.source.KafkaSource;
import org.apache.flink.runtime.jobgraph.JobGraph;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.windowing.assigners.TumblingEventTimeWindows;

/** Switchyard's stock job as a Flink job: de-duplicate, then count and sum by tenant and meter in minutes and hours. */
public final class Pipeline {
    public static final String EVENTS_TOPIC = "events";
    public static final String TOTALS_TOPIC = "totals";
    public static final List<Integer> WINDOW_MINUTES = List.of(1, 60);
    public static final Duration LATENESS = Duration.ofMinutes(15);
    public static final Duration REMEMBER = Duration.ofMinutes(17);
    private static final Duration GRACE = Duration.ofSeconds(2);

    private Pipeline() {}

    static JobGraph build(Configuration config, String brokers) {
        StreamExecutionEnvironment flink = StreamExecutionEnvironment.getExecutionEnvironment(config);
        var watermarks = WatermarkStrategy.<Usage>forBoundedOutOfOrderness(GRACE)
                .withTimestampAssigner((usage, recordTimeMs) -> usage.timeMs);
        var partials = flink.fromSource(source(brokers), watermarks, EVENTS_TOPIC)
                .keyBy(Identity::new, new ValueTypeInfo<>(Identity.class))
                .filter(new Deduplicator())
                .transform("combine", new ValueTypeInfo<>(Partial.class), new Combiner())
                .keyBy(partial -> partial.series.getValue(), Types.STRING);
        for (int minutes : WINDOW_MINUTES) {
            partials.window(TumblingEventTimeWindows.of(Duration.ofMinutes(minutes)))
                    .allowedLateness(LATENESS)
                    .aggregate(new Partial.Sum())
                    .sinkTo(sink(brokers, minutes));
        }
        return flink.getStreamGraph().getJobGraph();
    }

    private static KafkaSource<Usage> source(String brokers) {
        return KafkaSource.<Usage>builder()
                .setBootstrapServers(brokers)
                .setTopics(EVENTS_TOPIC)
                .setGroupId("peer")
                .setValueOnlyDeserializer(new CloudEventSchema())
                .setProperty("register.consumer.metrics", "false")
                .setProperty("max.poll.records", "10000")
                .setProperty("fetch.min.bytes", "65536")
                .setProperty("fetch.max.wait.ms", "100")
                .setProperty("receive.buffer.bytes", "-1")
                .build();
    }

    private static KafkaSink<Partial> sink(String brokers, int minutes) {
        KafkaRecordSerializationSchema<Partial> records = KafkaRecordSerializationSchema.<Partial>builder()
                .setTopic(TOTALS_TOPIC)
                .setKeySerializationSchema((Partial total) -> total.recordKey(minutes))
                .setValueSerializationSchema(new Partial.ValueSchema())
                .build();
        return KafkaSink.<Partial>builder()
                .setBootstrapServers(brokers)
                .setRecordSerializer(records)
                .setDeliveryGuarantee(DeliveryGuarantee.EXACTLY_ONCE)
                .setTransactionalIdPrefix(TOTALS_TOPIC + minutes)
                .setTransactionNamingStrategy(TransactionNamingStrategy.POOLING)
                .setProperty("transaction.timeout.ms", "600000")
                .setProperty("batch.size", "131072")
                .setProperty("linger.ms", "50")
                .build();
    }
}
