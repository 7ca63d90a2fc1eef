package dev.switchyard.connectors.file;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.cloudevents.CloudEvents;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Three events in a layout that a seed chooses, with one character put in or taken out at each place. */
class DamagedEventsTest {
    private static final JsonFactory JSON = new JsonFactory();
    private static final String OTHER_CHARACTERS = "[],:\\\n x1";

    @Test
    void noPartOfAnEventIsSentAndEveryLossIsNamed() {
        IntStream.range(0, 8).forEach(DamagedEventsTest::check);
    }

    @Test
    @Tag("long")
    void theSameHoldsInManyMoreLayouts() {
        IntStream.range(8, 400).parallel().forEach(DamagedEventsTest::check);
    }

    /** Only a file whose start looks like an array, or like an object of many lines, is refused whole. */
    @Test
    void amongLinesDamageCostsNoOtherLineItsEvent() {
        for (int seed = 0; seed < 8; seed++) {
            Random random = new Random(seed * 0x9E3779B97F4A7C15L);
            List<String> events = IntStream.range(0, 3)
                    .mapToObj(id -> event(id, random).replaceAll("[\r\n]", ""))
                    .toList();
            String input = String.join("\n", events) + "\n";
            for (Damage damage : damagesOf(input, random)) {
                String damaged = damage.applyTo(input, 0);
                if (damaged.startsWith("[") || (damage.added.equals("\n") && lineAt(input, damage.at) == 1)) {
                    continue;
                }
                List<String> lines = damaged.lines().toList();

                assertThat(split(damaged, random).stream()
                                .filter(DamagedEventsTest::isSent)
                                .map(DamagedEventsTest::text))
                        .as(damaged)
                        .containsAll(events.stream().filter(lines::contains).toList());
            }
        }
    }

    @Test
    void aSoundEventIsSentWhateverTheFirstNameOfTheNext() {
        Random random = new Random(1);
        for (String name : List.of("", " ", ", ", "}")) {
            for (String value : List.of(":", "}", "x")) {
                String next = "{\"%s\": \"%s\", ".formatted(name, value)
                        + event(1, random).substring(1);
                List<String> events = List.of(event(0, random), next);
                String input = "[" + String.join(pick(random, ",", ", ", "]["), events) + "]\n";

                List<Piece> pieces = split(input, random);

                assertThat(pieces).as(input).allMatch(DamagedEventsTest::isSent);
                assertThat(pieces).map(DamagedEventsTest::text).isEqualTo(events);
            }
        }
    }

    private static void check(int seed) {
        Random random = new Random(seed * 0x9E3779B97F4A7C15L);
        List<String> events =
                IntStream.range(0, 3).mapToObj(id -> event(id, random)).toList();
        String input = random.nextBoolean()
                ? String.join(pick(random, "\n", "\r\n", "", " ", "\n\n"), events) + pick(random, "", "\n")
                : pick(random, "[", "[\n  ")
                        + String.join(pick(random, ",", ",\n  ", "\n, ", "]\n["), events)
                        + pick(random, "]", "\n]\n");

        List<Piece> whole = split(input, random);
        assertThat(whole).as(input).allMatch(DamagedEventsTest::isSent);
        assertThat(whole).map(DamagedEventsTest::text).isEqualTo(events);
        damagesOf(input, random).forEach(damage -> damage.check(input, events, random));
    }

    private static List<Damage> damagesOf(String input, Random random) {
        List<Damage> damages = new ArrayList<>();
        for (int at = 0; at < input.length(); at++) {
            damages.add(new Damage(at, 1, ""));
            for (char added :
                    ("{}\"" + OTHER_CHARACTERS.charAt(random.nextInt(OTHER_CHARACTERS.length()))).toCharArray()) {
                damages.add(new Damage(at, 0, "" + added));
            }
        }
        return damages;
    }

    private record Damage(int at, int removed, String added) {
        void check(String input, List<String> events, Random random) {
            String damaged = applyTo(input, 0);
            List<String> sent = new ArrayList<>();
            List<Piece> refused = new ArrayList<>();
            long nextLine = 1;
            for (Piece piece : split(damaged, random)) {
                if (isSent(piece)) {
                    sent.add(withoutBlanks(text(piece)));
                } else if (piece.text().length() > 0) {
                    refused.add(piece);
                } else {
                    // The rest is refused at once. Only a text that is no JSON may be, and its first flaw must be
                    // named.
                    assertThat(piece.problem()).as(damaged).contains("none is sent");
                    assertThat(Stream.concat(refused.stream(), Stream.of(piece)).map(Piece::line))
                            .as(damaged)
                            .anyMatch(line -> line >= lineAt(damaged, at) && line <= lineOfFirstFlaw(damaged));
                    refused.add(new Piece(nextLine, Bytes.utf8(damaged), piece.problem()));
                }
                nextLine = lastLine(piece) + 1;
            }
            for (String event : events) {
                int start = input.indexOf(event);
                // No reader can tell that a valid event once had another letter or digit.
                if (!sent.remove(withoutBlanks(event)) && !sent.remove(withoutBlanks(applyTo(event, start)))) {
                    long first = lineAt(damaged, moved(start));
                    long last = lineAt(damaged, moved(start + event.length()));
                    assertThat(refused.stream().anyMatch(piece -> piece.line() <= last && lastLine(piece) >= first))
                            .as("lines %s to %s are refused in %s", first, last, damaged)
                            .isTrue();
                }
            }
            assertThat(sent).as("parts that are sent of %s", damaged).isEmpty();
        }

        String applyTo(String text, int start) {
            int place = at - start;
            return place < 0 || place >= text.length()
                    ? text
                    : text.substring(0, place) + added + text.substring(place + removed);
        }

        int moved(int place) {
            return place <= at ? place : place + added.length() - removed;
        }
    }

    /** Its members come in any order, so that a part may have all that an event needs. Its data repeats their names. */
    private static String event(int id, Random random) {
        String data = object(random, "'value':~500", "'unit':~'s'", "'type':~'x'", "'parts':~[~{~'n':~1~}~,~{}~]");
        String event = object(
                random,
                "'specversion':~'1.0'~,~'id':~'" + id
                        + "'~,~'source':~'s'~,~'subject':~'t'~,~'time':~'2027-01-01T00:00:00Z'",
                "'type':~'calls'",
                "'data':~" + data,
                pick(random, "'seq':~125", "'path':~'/{a}{b}, c'", "'note':~'{\\'a\\':\\'b\\'}'"));
        return layOut(event.replace('\'', '"'), random);
    }

    private static String object(Random random, String... members) {
        List<String> shuffled = new ArrayList<>(List.of(members));
        Collections.shuffle(shuffled, random);
        return "{~" + String.join("~,~", shuffled) + "~}";
    }

    /** Puts blanks in place of each {@code ~}: none, those of a pretty printer, or any. */
    private static String layOut(String event, Random random) {
        int layout = random.nextInt(4);
        StringBuilder text = new StringBuilder();
        int depth = 0;
        String before = "";
        for (String token : event.split("~", -1)) {
            depth -= token.equals("}") || token.equals("]") ? 1 : 0;
            String indented = "\n" + "  ".repeat(depth);
            String pretty = token.equals(",") ? "" : before.endsWith(":") ? " " : indented;
            String blanks = switch (layout) {
                case 0 -> "";
                case 1 -> pretty;
                case 2 -> pick(random, "", pretty);
                default -> pick(random, "", " ", "\n", "\r\n\t", indented);
            };
            text.append(before.isEmpty() ? "" : blanks).append(token);
            depth += token.equals("{") || token.equals("[") ? 1 : 0;
            before = token;
        }
        return text.toString();
    }

    private static List<Piece> split(String input, Random random) {
        InputStream inParts = new ByteArrayInputStream(input.getBytes(UTF_8)) {
            @Override
            public synchronized int read(byte[] into, int offset, int length) {
                return super.read(into, offset, Math.min(1 + random.nextInt(100), length));
            }

            @Override
            public synchronized int available() {
                return 0;
            }
        };
        List<Piece> pieces = new ArrayList<>();
        try (EventFile file = new EventFile(inParts, Path.of("never-opened"), note -> {})) {
            while (file.hasMore()) {
                pieces.addAll(file.next());
            }
            assertThat(file.wasReadToEnd())
                    .as("only a refusal of the rest ends it early: %s", input)
                    .isEqualTo(pieces.get(pieces.size() - 1).text().length() > 0);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return pieces;
    }

    /** As a plain parser sees it, to which a lone CR ends a line too; 0 if there is none. */
    private static long lineOfFirstFlaw(String text) {
        try (JsonParser parser = JSON.createParser(text.getBytes(UTF_8))) {
            while (parser.nextToken() != null) {
                parser.finishToken();
            }
            return 0;
        } catch (JsonProcessingException e) {
            return e.getLocation().getLineNr();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static boolean isSent(Piece piece) {
        return piece.problem() == null && CloudEvents.decodeOne(piece.text()).validCount() == 1;
    }

    private static long lastLine(Piece piece) {
        return piece.line() - 1 + lineAt(text(piece), piece.text().length());
    }

    private static long lineAt(String text, int place) {
        return 1 + text.chars().limit(place).filter(c -> c == '\n').count();
    }

    private static String text(Piece piece) {
        return new String(piece.text().copy(), UTF_8);
    }

    private static String withoutBlanks(String text) {
        return text.replace(" ", "").replace("\n", "").replace("\r", "").replace("\t", "");
    }

    private static String pick(Random random, String... choices) {
        return choices[random.nextInt(choices.length)];
    }
}
