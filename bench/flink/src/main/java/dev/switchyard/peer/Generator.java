package dev.switchyard.peer;

import dev.switchyard.peer.job.Pipeline;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/** One thread's share of the load: Zipf tenants, random ids, 1% resent and 2% a few seconds late. */
final class Generator {
    static final int THREADS = 6;
    private static final int OWN_PARTITIONS = Brokers.EVENT_PARTITIONS / THREADS;
    /** An hour closes in the middle of the run. */
    private static final long START_MS =
            Totals.ORIGIN.plus(Duration.ofSeconds(3570)).toEpochMilli();

    /** Event time passes as it would at 1M events/s. */
    private static final long EVENTS_A_MS = 1000;

    private static final long MOST_LATE_MS = 13_500;
    private static final int RECORDS_A_TURN = 256;
    private static final double[] CUMULATIVE_WEIGHTS = new double[CloudEventText.TENANTS];

    static {
        Arrays.setAll(CUMULATIVE_WEIGHTS, rank -> 1.0 / (rank + 1));
        Arrays.parallelPrefix(CUMULATIVE_WEIGHTS, Double::sum);
    }

    private final int index;
    private final long events;
    private final KafkaProducer<byte[], byte[]> producer;
    private final SplittableRandom random;
    private final Totals expected = new Totals();
    private final byte[][] recent = new byte[1 << 16][];
    private final AtomicReference<Exception> failure = new AtomicReference<>();
    private long sent;
    private long distinct;

    Generator(int index, String brokers, long events) {
        this.index = index;
        this.events = events;
        random = new SplittableRandom(index);
        producer = new KafkaProducer<>(
                Map.of(
                        "bootstrap.servers",
                        brokers,
                        "acks",
                        "all",
                        "batch.size",
                        256 * 1024,
                        "linger.ms",
                        50,
                        "compression.type",
                        System.getenv().getOrDefault("COMPRESSION", "lz4"),
                        "send.buffer.bytes",
                        -1),
                new ByteArraySerializer(),
                new ByteArraySerializer());
    }

    void sendUpTo(int percent) {
        for (long goal = events * percent / 100; sent < goal; sent++) {
            boolean resend = distinct > 0 && random.nextInt(100) == 0;
            byte[] event = resend ? recent[random.nextInt((int) Math.min(distinct, recent.length))] : newEvent();
            send((int) (sent / RECORDS_A_TURN % OWN_PARTITIONS), event);
        }
        flush();
    }

    void closeEveryWindow() {
        long farAheadMs = START_MS + Duration.ofHours(4).toMillis();
        for (int turn = 0; turn < OWN_PARTITIONS; turn++) {
            send(turn, CloudEventText.of(0, farAheadMs, 0, random));
        }
        flush();
    }

    long sent() {
        return sent;
    }

    long distinct() {
        return distinct;
    }

    Totals expected() {
        return expected;
    }

    private byte[] newEvent() {
        int found = Arrays.binarySearch(
                CUMULATIVE_WEIGHTS, random.nextDouble(CUMULATIVE_WEIGHTS[CloudEventText.TENANTS - 1]));
        int series = (found < 0 ? -found - 1 : found) * CloudEventText.METERS.size()
                + random.nextInt(CloudEventText.METERS.size());
        long lateMs = random.nextInt(50) == 0 ? random.nextLong(MOST_LATE_MS) : 0;
        long timeMs = START_MS + sent * THREADS / EVENTS_A_MS - lateMs;
        int value = random.nextInt(1, 10_000);
        expected.add(series, timeMs, value);
        byte[] event = CloudEventText.of(series, timeMs, value, random);
        recent[(int) (distinct++ % recent.length)] = event;
        return event;
    }

    private void send(int turn, byte[] event) {
        producer.send(new ProducerRecord<>(Pipeline.EVENTS_TOPIC, index + THREADS * turn, null, event), (ack, e) -> {
            if (e != null) {
                failure.set(e);
            }
        });
    }

    private void flush() {
        producer.flush();
        if (failure.get() != null) {
            throw new IllegalStateException("Kafka refused an event", failure.get());
        }
    }
}
