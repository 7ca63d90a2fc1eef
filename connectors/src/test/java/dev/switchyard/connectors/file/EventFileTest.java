package dev.switchyard.connectors.file;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchyard.protocol.Bytes;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.PipedInputStream;
import java.io.PipedOutputStream;
import java.io.SequenceInputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EventFileTest {
    private static final String EVENT = "{\"id\":\"a}\\\"\\\\\",\"data\":{\"list\":[{},{}],\"value\":1}}";

    @Test
    void eachEventComesWithItsLineInEveryLayout() throws IOException {
        assertThat(split("\uFEFF{\"a\":1}\r\n\r\n" + EVENT)).containsExactly("1 {\"a\":1}", "3 " + EVENT);
        assertThat(split("[\n  {\n  \"a\":\n{}\n},\n" + EVENT + "]\n"))
                .containsExactly("2 {\n  \"a\":\n{}\n}", "6 " + EVENT);
        assertThat(split("[" + EVENT + "]\n[]\n[" + EVENT + "]")).containsExactly("1 " + EVENT, "3 " + EVENT);
        assertThat(split(" \n")).isEmpty();
    }

    @Test
    void aLineCutAtAnyPointCostsNoOtherLineItsEvent() throws IOException {
        for (int cut = 1; cut < EVENT.length(); cut++) {
            String head = EVENT.substring(0, cut);
            assertThat(split(EVENT + "\n" + head + "\n" + EVENT)).hasSize(3).contains("1 " + EVENT, "3 " + EVENT);
            assertThat(split(head + "\n" + EVENT + "\n" + EVENT)).hasSize(3).contains("2 " + EVENT, "3 " + EVENT);
            assertThat(split(EVENT.substring(cut) + "\n" + EVENT)).contains("2 " + EVENT);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {",\n  ", "\n ", "\n, ", "\n\uFEFF", "\nwarning:\n", "]\n["})
    void aCutLineCostsNoOtherItsEventWhateverStandsBetweenThem(String between) throws IOException {
        for (int cut = 1; cut < EVENT.length(); cut++) {
            for (int after = 1; after <= 3; after++) {
                String text = "[\n  " + EVENT + between + EVENT.substring(0, cut) + (between + EVENT).repeat(after);
                assertThat(split(text + "\n]"))
                        .as(text)
                        .filteredOn(piece -> piece.matches("\\d+ " + Pattern.quote(EVENT)))
                        .hasSize(1 + after);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {", ", "", " ], [ "})
    void aBrokenLineCostsNoLaterEventThatBeginsWhereTheLastEnds(String between) throws IOException {
        List<String> lines = List.of(
                "{",
                "  \"id\" : \"a\",",
                "  \"tags\" : [ 1, 2 ],",
                "  \"parts\" : [ {",
                "    \"n\" : 1",
                "  }, {",
                "    \"n\" : 2",
                "  } ]",
                "}");
        String event = String.join("\n", lines);
        for (int line = 1; line < lines.size() - 1; line++) {
            for (int cut = 0; cut < lines.get(line).length(); cut++) {
                List<String> broken = new ArrayList<>(lines);
                broken.set(line, lines.get(line).substring(0, cut));
                String text = "[ " + String.join("\n", broken) + (between + event).repeat(3) + " ]";
                assertThat(split(text))
                        .as(text)
                        .filteredOn(piece -> piece.matches("\\d+ " + Pattern.quote(event)))
                        .hasSize(3);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{'id':'1'},'data':{'value':500}}",
                "{'id':'1','data':{'unit':'s'},'value':500}\n}",
                "{'id':'1','data':{'unit':'s'},'zone':1,'value':500},'zone':2}",
                "{'id':'1','seq':1}2,'data':{'value':500}}",
                "{'id':'1'},'data':\n  {'value':500}}",
                "{'id':'1','data':{\n  'unit':'s'},\n  'value':500\n}}",
                "{'id':'1','type':'data','tags':{'data':1}},'data':{'value':500}}",
                "{'id':'1'},\n  'data':{'value':500}}",
                "{'id':'1','data':{'unit':'s'},'value':500}}",
                "{\n  'id':'1'},\n  'data':{'value':500}\n}",
                "{\n  'data':{\n    'unit':'s'},\n    'value':500\n  }\n}"
            })
    void whatStandsBeforeAStrayBraceIsNoEvent(String broken) throws IOException {
        for (String form : List.of("%s\n%s\n", "[%s,%s]")) {
            List<String> pieces = split(form.formatted(broken.replace('\'', '"'), EVENT));

            assertThat(pieces.get(0)).isEqualTo("1 the event has a } too many");
            assertThat(pieces.get(pieces.size() - 1)).endsWith(" " + EVENT);
        }
    }

    @Test
    void anEventThatIsWrappedOverLinesIsJudgedLikeOneOnALine() throws IOException {
        String wrapped = "{\"id\":\"1\",\n \"data\":{\"value\":5}}";

        assertThat(promptly(wrapped + "\n")).as("on a quiet pipe").hasSize(1);
        assertThat(promptly("{\n " + wrapped.substring(1) + "\n")).hasSize(1);
        assertThat(split(wrapped.replace(",", "},"))).startsWith("1 the event has a } too many");
        for (String between : List.of("\n", ",\n")) {
            assertThat(split(wrapped + between + wrapped.substring(1))).startsWith("1 " + wrapped);
        }
    }

    @Test
    void onlyAPipeGivesUpAnArraysEventBeforeItsNextLine(@TempDir Path dir) throws IOException {
        String first = "[{\"id\":\"1\",\"data\":{}},\n";
        Path file = Files.writeString(dir.resolve("events"), first + " \"region\":\"eu\"}]");

        assertThat(promptly(first)).hasSize(1);
        assertThat(promptly(first.substring(1))).hasSize(1);
        try (EventFile events = new EventFile(trickle(Files.readAllBytes(file)), file)) {
            assertThat(read(events)).startsWith("1 the event has a } too many");
        }
        Files.writeString(file, "{ \"id\":\"1\"}\n, \"data\":{}\n}");
        try (EventFile events = new EventFile(trickle(Files.readAllBytes(file)), file)) {
            assertThat(read(events)).startsWith("1 the event has a } too many");
        }
    }

    @Test
    @Tag("long")
    @Timeout(60)
    void anEventThatLooksUnfinishedStillLeavesAQuietPipe() throws IOException {
        assertThat(fromQuietPipe("[" + EVENT)).hasSize(1);
        assertThat(fromQuietPipe("[{\"id\":1},\n")).hasSize(1);
    }

    @Test
    void anotherLineOrElementNeverSpoilsAnEvent() throws IOException {
        for (String array : List.of("", "[")) {
            for (String beheaded :
                    List.of("\"value\":1}},", "\"trace\":\"1\",\"id\":\"2\"}", "\":\"2\",\"time\":\"now\"}")) {
                assertThat(split(array + EVENT + ",\n" + beheaded)).startsWith("1 " + EVENT);
            }
        }
        assertThat(split(EVENT + "\n\"id\":\"2\"}")).startsWith("1 " + EVENT);
        assertThat(split("[" + EVENT + ",\"text\"]")).startsWith("1 " + EVENT);
        assertThat(split("{\n\"id\":1\n},\n\"id\":2\n}")).startsWith("1 {\n\"id\":1\n}");
    }

    /** A known issue. The build fails once it is mended: then assert the event, and take it out of the README. */
    @Test
    void aLineWithOnlyItsLastMembersStillCostsTheEventBeforeIt() throws IOException {
        String sound = "{\"data\":{\"value\":1},\"id\":\"1\",\"specversion\":\"1.0\",\"type\":\"m\"}";
        assertThat(split("[" + sound + ",\n" + sound + "]")).startsWith("1 " + sound);

        List<String> pieces = split("[" + sound + ",\n\"type\":\"m\"}]");

        assertThatThrownBy(() -> assertThat(pieces).startsWith("1 " + sound)).hasMessageContaining("a } too many");
    }

    /** A known issue. The build fails once it is mended: then assert the refusal, and take it out of the README. */
    @Test
    void aTailThatDamageHasMadeAWholeEventIsStillSent() throws IOException {
        String tail = "{\"specversion\":\"1.0\",\"id\":\"1\"}";

        List<String> pieces = split("{\"data\":{\"value\":123},}" + tail);

        assertThatThrownBy(() -> assertThat(pieces).doesNotContain("1 " + tail)).isInstanceOf(AssertionError.class);
    }

    @Test
    void aLineCutInsideAListCostsNoneOfMegabytesOfLaterEvents() throws IOException {
        String text = "[\n  {\"list\":[1" + (",\n  " + EVENT).repeat(50_000) + "\n]";

        assertThat(read(new ByteArrayInputStream(text.getBytes(UTF_8))))
                .hasSize(50_001)
                .endsWith("50002 " + EVENT);
    }

    @Test
    void anObjectInsideAnEventIsNotTakenForOne() throws IOException {
        assertThat(split("{\"data\":\n{}}")).containsExactly("1 {\"data\":\n{}}");
        String broken = "{\n  \"list\": [\n    {}\n  ]\n";
        assertThat(split(broken + "{}")).containsExactly("1 " + broken, "5 {}");
    }

    @Test
    void nothingComesOutOfAGzipMemberThatFailsItsChecksum(@TempDir Path dir) throws IOException {
        byte[] damaged = zip("{\"altered\":1}\n".repeat(50_000));
        damaged[damaged.length - 8] ^= 1;
        Path file = Files.write(dir.resolve("events.gz"), zip("{}\n"));
        Files.write(file, damaged, StandardOpenOption.APPEND);

        for (Path twice : Arrays.asList(file, null)) {
            try (EventFile events = new EventFile(Files.newInputStream(file), twice)) {
                List<String> pieces = read(events);
                assertThat(pieces.size()).isEqualTo(2);
                assertThat(pieces.get(0)).isEqualTo("1 {}");
                assertThat(pieces.get(1)).startsWith("2 the input cannot be read");
                assertThat(events.wasReadToEnd()).isFalse();
            }
        }
    }

    @Test
    void whatIsNoObjectIsStillReported() throws IOException {
        assertThat(split("id,value\n[7,\"a,b\",{}]")).containsExactly("1 id,value", "2 7", "2 \"a,b\"", "2 {}");
        assertThat(split("[{},\n{}").get(2)).contains("closing ]");
    }

    @Test
    void anEventPastTheLimitIsRefusedAndTheNextIsRead() throws IOException {
        String huge = "{\"a\":\"" + "x".repeat(3 * EventSplitter.MAX_EVENT_BYTES) + "\"}";

        assertThat(read(new ByteArrayInputStream((huge + "\n{}").getBytes(UTF_8))))
                .containsExactly("1 the event is longer than 1048576 bytes", "2 {}");
    }

    @Test
    void gzipIsReadToItsLastMemberAndOneCutShortIsReported() throws IOException {
        byte[] member = zip("{}\n");

        assertThat(read(new SequenceInputStream(trickle(member), trickle(member))))
                .containsExactly("1 {}", "2 {}");
        assertThat(read(trickle(Arrays.copyOf(member, member.length - 4))))
                .last()
                .asString()
                .contains("cannot be read");
    }

    @Test
    void whatFollowsAGzipMemberIsReadOrReported() throws IOException {
        String member = new String(zip("{}\n"), ISO_8859_1);

        assertThat(readRaw(member + "\n" + member + "\r\n\0\0")).containsExactly("1 {}", "2 {}");
        for (String after : List.of("{}\n", "junk" + member, "\u001f", member.substring(0, 12))) {
            List<String> pieces = readRaw(member + after);
            assertThat(pieces.get(0)).isEqualTo("1 {}");
            assertThat(pieces).last().asString().contains("cannot be read");
        }
    }

    private static List<EventSplitter.Piece> promptly(String text) throws IOException {
        EventSplitter splitter = new EventSplitter();
        if (splitter.feed(Bytes.utf8(text)).isEmpty()) {
            assertThat(splitter.patience()).isLessThanOrEqualTo(Duration.ofMillis(200));
        }
        return fromQuietPipe(text);
    }

    /** What comes out before the writer goes on. Checks too that what it writes next is read. */
    private static List<EventSplitter.Piece> fromQuietPipe(String text) throws IOException {
        PipedOutputStream writer = new PipedOutputStream();
        InputStream pipe = new PipedInputStream(writer);
        writer.write(text.getBytes(UTF_8));
        try (EventFile events = new EventFile(pipe, null)) {
            List<EventSplitter.Piece> pieces = List.of();
            while (pieces.isEmpty()) {
                pieces = events.next();
            }
            writer.write(EVENT.getBytes(UTF_8));
            writer.close();
            assertThat(read(events).get(0)).endsWith(" " + EVENT);
            return pieces;
        }
    }

    private static List<String> readRaw(String bytes) throws IOException {
        return read(new ByteArrayInputStream(bytes.getBytes(ISO_8859_1)));
    }

    private static byte[] zip(String text) throws IOException {
        ByteArrayOutputStream zipped = new ByteArrayOutputStream();
        try (OutputStream out = new GZIPOutputStream(zipped)) {
            out.write(text.getBytes(UTF_8));
        }
        return zipped.toByteArray();
    }

    /** Checks too that it makes no difference where the chunks end. */
    private static List<String> split(String text) throws IOException {
        List<String> pieces = read(new ByteArrayInputStream(text.getBytes(UTF_8)));
        try (EventFile file = new EventFile(trickle(text.getBytes(UTF_8)), Path.of("never-opened"))) {
            assertThat(read(file)).isEqualTo(pieces);
        }
        return pieces;
    }

    private static InputStream trickle(byte[] bytes) {
        return new SequenceInputStream(Collections.enumeration(IntStream.range(0, bytes.length)
                .mapToObj(at -> new ByteArrayInputStream(bytes, at, 1))
                .toList()));
    }

    private static List<String> read(InputStream in) throws IOException {
        try (EventFile file = new EventFile(in, null)) {
            return read(file);
        }
    }

    private static List<String> read(EventFile file) {
        List<String> pieces = new ArrayList<>();
        while (file.hasMore()) {
            for (EventSplitter.Piece piece : file.next()) {
                pieces.add(piece.line() + " "
                        + Objects.requireNonNullElse(
                                piece.problem(), new String(piece.text().copy(), UTF_8)));
            }
        }
        return pieces;
    }
}
