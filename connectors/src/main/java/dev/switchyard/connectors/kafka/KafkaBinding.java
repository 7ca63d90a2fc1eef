package dev.switchyard.connectors.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.cloudevents.CloudEvents;
import dev.switchyard.protocol.cloudevents.DecodedEvents;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.Header;

/** The CloudEvents binding for Kafka. A record with no sign of either mode is taken as structured JSON. */
final class KafkaBinding {
    private static final String ATTRIBUTE_PREFIX = "ce_";

    private KafkaBinding() {}

    static DecodedEvents decode(ConsumerRecord<byte[], byte[]> record) {
        Bytes value = record.value() == null ? Bytes.EMPTY : Bytes.of(record.value());
        List<Map.Entry<String, byte[]>> attributes = new ArrayList<>();
        String contentType = null;
        String springType = null;
        for (Header header : record.headers()) {
            if (header.value() == null) {
                continue;
            }
            if (header.key().equalsIgnoreCase("content-type")) {
                contentType = new String(header.value(), UTF_8);
            } else if (header.key().equals("contentType")) {
                // Spring's own name for it. Some of its versions write a header as a JSON string.
                springType = new String(header.value(), UTF_8).replace("\"", "");
            } else if (header.key().equalsIgnoreCase("content-encoding")) {
                String coding = new String(header.value(), UTF_8);
                if (!CloudEvents.isPlainCoding(coding)) {
                    return CloudEvents.invalid(
                            "cannot read the content-encoding '" + coding + "'; use the producer's compression.type",
                            value);
                }
            } else if (startsWith(header.key(), ATTRIBUTE_PREFIX)) {
                attributes.add(Map.entry(header.key().substring(ATTRIBUTE_PREFIX.length()), header.value()));
            }
        }
        // Tracing agents add their extension to records of either mode.
        boolean structured = attributes.stream().noneMatch(attribute -> CloudEvents.isInterpreted(attribute.getKey()))
                || (contentType != null && startsWith(contentType, "application/cloudevents"));
        return structured
                ? CloudEvents.decodeOne(value)
                : CloudEvents.decodeBinary(attributes, contentType == null ? springType : contentType, value);
    }

    private static boolean startsWith(String text, String prefix) {
        return text.regionMatches(true, 0, prefix, 0, prefix.length());
    }
}
