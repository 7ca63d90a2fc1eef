package dev.switchyard.storage.objects;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.archive.ArchiveOwner;
import dev.switchyard.core.archive.ObjectStore;
import dev.switchyard.protocol.Bytes;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What the archive assumes of every store. */
abstract class ObjectStoreCases {
    abstract ObjectStore store();

    @Test
    void anObjectIsMadeOnceAndReadInRanges() {
        assertThat(store().read("one", 0, 10)).isNull();
        assertThat(store().create("one", List.of(Bytes.utf8("abc"), Bytes.EMPTY, Bytes.utf8("def"))))
                .isTrue();
        assertThat(store().create("one", List.of(Bytes.of(new byte[8 << 20])))).isFalse();

        assertThat(store().read("one", 2, 2).copy()).asString().isEqualTo("cd");
        assertThat(store().read("one", 4, 100).copy()).asString().isEqualTo("ef");
        assertThat(store().read("one", 6, 1).copy()).isEmpty();

        store().delete("one");
        store().delete("one");
        assertThat(store().read("one", 0, 10)).isNull();
    }

    @Test
    void aListHasTheNamesOfOneLevel() {
        new ArchiveOwner("one", 1).claim(store());
        Stream.of("a/1/x", "a/1/y", "a/2", "ab/3").forEach(key -> store().create(key, List.of(Bytes.utf8("-"))));

        assertThat(store().list("a/")).containsExactlyInAnyOrder("1", "2");
        assertThat(store().list("none/")).isEmpty();
    }

    @Test
    void ofManyWritersAtOnceExactlyOneWins() {
        List<Integer> winners = IntStream.range(0, 16)
                .parallel()
                .filter(writer -> store().create("raced", List.of(Bytes.utf8(writer + " ".repeat(100_000)))))
                .boxed()
                .toList();

        assertThat(winners)
                .containsExactly(
                        Integer.valueOf(new String(store().read("raced", 0, 5).copy(), UTF_8).strip()));
    }
}
