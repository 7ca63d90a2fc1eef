package dev.switchyard.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;

class JsonTest {
    record Part(int size) {
        public boolean isLarge() {
            return size > 9;
        }
    }

    record Whole(List<Part> parts) {}

    @Test
    void anUnknownFieldInARecordOfTheClusterIsAnError() {
        Bytes later = Bytes.utf8("{\"parts\":[{\"size\":1,\"colour\":\"red\"}]}");
        assertThatThrownBy(() -> new Decoder(new Encoder().putBytes(later).bytes()).getJson(Whole.class))
                .isInstanceOf(MalformedException.class)
                .hasMessageContaining("colour");
    }

    @Test
    void whatAGetterAddsIsNotUnknown() {
        Whole whole = new Whole(List.of(new Part(10)));
        assertThat(new Decoder(new Encoder().putJson(whole).bytes()).getJson(Whole.class))
                .isEqualTo(whole);
    }
}
