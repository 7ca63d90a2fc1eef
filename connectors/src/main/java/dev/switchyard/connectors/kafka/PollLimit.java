package dev.switchyard.connectors.kafka;

import java.nio.ByteBuffer;
import org.apache.kafka.common.errors.SerializationException;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.Headers;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.jspecify.annotations.Nullable;

/**
 * Ends a poll at a number of bytes. Kafka's own limits count records, or compressed bytes, which can grow a thousandfold.
 * When a deserializer throws, the consumer returns the records before that one, and offers it again at the next poll.
 * For the poll loop's thread.
 */
final class PollLimit extends ByteArrayDeserializer {
    /**
     * Kafka calls no deserializer for a record without a value, so only their number bounds those. This many fit in a twelfth of
     * the heap at 64 KiB each, the size that CloudEvents asks senders to keep to.
     */
    static final long MOST_RECORDS = Math.min(20_000, Runtime.getRuntime().maxMemory() / 12 / (64 << 10));

    /** About what a record, or a header, holds on the heap beside its bytes. */
    private static final int OVERHEAD_BYTES = 200;

    private long maxBytes;
    private long bytes;
    private long keyBytes;

    /** The deserializer for keys. They count, but a poll ends only between records. */
    ByteArrayDeserializer forKeys() {
        return new ByteArrayDeserializer() {
            @Override
            public byte @Nullable [] deserialize(String topic, byte @Nullable [] key) {
                keyBytes += key == null ? 0 : key.length;
                return key;
            }
        };
    }

    void startPoll(long mostBytes) {
        maxBytes = mostBytes;
        bytes = 0;
        keyBytes = 0;
    }

    /** What a record holds on the heap. */
    static long sizeOf(Headers headers, long keyAndValueBytes) {
        long size = OVERHEAD_BYTES + keyAndValueBytes;
        for (Header header : headers) {
            size += OVERHEAD_BYTES + (header.value() == null ? 0 : header.value().length);
        }
        return size;
    }

    @Override
    public byte @Nullable [] deserialize(String topic, Headers headers, @Nullable ByteBuffer value) {
        if (bytes >= maxBytes) {
            throw new SerializationException("this poll is full");
        }
        bytes += sizeOf(headers, keyBytes + (value == null ? 0 : value.remaining()));
        keyBytes = 0;
        return super.deserialize(topic, headers, value);
    }
}
