package dev.switchyard.connectors.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.protocol.EventReader;
import dev.switchyard.protocol.cloudevents.DecodedEvents;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.junit.jupiter.api.Test;

class KafkaBindingTest {
    private static final String ATTRIBUTES = "ce_id=1 ce_source=s ce_subject=t ce_type=m ce_time=2027-01-04T10:05:59Z ";
    private static final String DATA = "{\"value\":7}";
    private static final String EVENT = "{\"id\":\"1\",\"source\":\"s\",\"subject\":\"t\",\"type\":\"m\","
            + "\"time\":\"2027-01-04T10:05:59Z\",\"data\":" + DATA + "}";

    @Test
    void ofARepeatedExtensionTheLastIsKept() {
        EventReader event = only(decode(DATA, ATTRIBUTES + "ce_traceparent=first ce_traceparent=last"));

        assertThat(event.value().toBigDecimal()).isEqualTo("7");
        assertThat(new String(event.rest().copy(), UTF_8)).isEqualTo("{\"traceparent\":\"last\"}");
    }

    @Test
    void whatABillDependsOnMayBeRepeatedOnlyUnchanged() {
        assertThat(decode(DATA, ATTRIBUTES + ATTRIBUTES).problems()).isEmpty();
        assertThat(decode(DATA, ATTRIBUTES + "ce_subject=other").problems().get(0))
                .contains("'subject'", "twice");
    }

    @Test
    void anExtensionAloneDoesNotMakeAWholeEventBinary() {
        assertThat(only(decode(EVENT, "ce_traceparent=00-1-2-01")).value().toBigDecimal())
                .isEqualTo("7");
    }

    @Test
    void aValueInACodingIsRefused() {
        assertThat(decode("coded", ATTRIBUTES + "Content-Encoding=gzip")
                        .problems()
                        .get(0))
                .contains("gzip");
        assertThat(decode(DATA, ATTRIBUTES + "content-encoding=UTF-8").problems())
                .isEmpty();
    }

    @Test
    void avroIsNotBilledAsTheDigitThatItSpells() {
        assertThat(only(decode("2", ATTRIBUTES + "content-type=application/avro"))
                        .value()
                        .isAbsent())
                .isTrue();
    }

    @Test
    void springsNameForTheContentTypeCountsUnlessTheStandardOneIsThere() {
        for (String header : new String[] {"contentType=application/x-protobuf", "contentType=\"application/avro\""}) {
            assertThat(only(decode("2", ATTRIBUTES + header)).value().isAbsent())
                    .as(header)
                    .isTrue();
        }
        assertThat(only(decode(DATA, ATTRIBUTES + "contentType=\"application/json\""))
                        .value()
                        .toBigDecimal())
                .isEqualTo("7");
        assertThat(only(decode("2", ATTRIBUTES + "content-type=application/avro contentType=application/json"))
                        .value()
                        .isAbsent())
                .isTrue();
    }

    private static DecodedEvents decode(String value, String headers) {
        ConsumerRecord<byte[], byte[]> record = new ConsumerRecord<>("usage", 0, 0, new byte[0], value.getBytes(UTF_8));
        for (String header : headers.strip().split(" ", -1)) {
            String[] parts = header.split("=", 2);
            record.headers().add(parts[0], parts[1].getBytes(UTF_8));
        }
        return KafkaBinding.decode(record);
    }

    private static EventReader only(DecodedEvents decoded) {
        EventReader event = new EventReader(decoded.run());
        assertThat(event.next()).as("%s", decoded.problems()).isTrue();
        return event;
    }
}
