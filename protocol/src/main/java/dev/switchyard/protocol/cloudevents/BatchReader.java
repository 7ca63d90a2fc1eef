package dev.switchyard.protocol.cloudevents;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.MalformedException;
import dev.switchyard.protocol.PieceTable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Splits one body into events. */
final class BatchReader {
    private static final int MAX_COPIED_BYTES = 32 * 1024;

    private final Bytes body;
    private final int maxEvents;
    private final Encoder run;
    private final @Nullable PieceTable pieces;
    private final EventScanner scanner = EventScanner.ofThread();
    private final SortedMap<Integer, String> problems = new TreeMap<>();
    private final List<InvalidEvent> invalid = new ArrayList<>();
    private @Nullable EventParser parser;
    private int count;

    /** Whether the scanner took the last value. */
    private boolean scanned;

    BatchReader(Bytes body, int maxEvents, Encoder run, @Nullable PieceTable pieces) {
        this.pieces = pieces;
        this.body = withSlack(Text.withoutByteOrderMark(body));
        this.maxEvents = maxEvents;
        this.run = run;
        run.truncate(0);
    }

    /** Without it the last event is left to the parser, which matters only where there are few. */
    private static Bytes withSlack(Bytes body) {
        if (body.array().length - body.end() >= ValueScanner.SLACK || body.length() > MAX_COPIED_BYTES) {
            return body;
        }
        return new Bytes(
                Arrays.copyOfRange(body.array(), body.offset(), body.end() + ValueScanner.SLACK), 0, body.length());
    }

    DecodedEvents readJson() {
        JsonScanner json = new JsonScanner(body);
        if (json.peek() < 0) {
            throw new MalformedException("the body is empty");
        }
        try {
            readValues(json);
        } catch (JsonScanner.Broken e) {
            throw new MalformedException("the body is " + e.getMessage(), e);
        }
        return result();
    }

    /** Looks for the line breaks only if the body cannot be read without them. */
    DecodedEvents readLines() {
        if (!tryValues(body)) {
            readEachLine();
        }
        return result();
    }

    DecodedEvents readOne() {
        readAlone(body);
        return result();
    }

    /** If the text is broken, it takes back what it has read of it. */
    private boolean tryValues(Bytes text) {
        int runSize = run.size();
        int invalidBefore = invalid.size();
        int countBefore = count;
        try {
            readValues(new JsonScanner(text));
            return true;
        } catch (JsonScanner.Broken e) {
            run.truncate(runSize);
            problems.tailMap(countBefore).clear();
            invalid.subList(invalidBefore, invalid.size()).clear();
            count = countBefore;
            return false;
        }
    }

    private void readValues(JsonScanner json) {
        for (int first = json.peek(); first >= 0; first = json.peek()) {
            if (first == '[') {
                for (boolean more = json.enter(']'); more; more = json.hasNext(']')) {
                    readElement(json);
                    readOn(json, true);
                }
            } else if (first == '{') {
                readNext(json);
                readOn(json, false);
            } else {
                throw json.broken("'{' or '['");
            }
        }
    }

    private void readOn(JsonScanner json, boolean inArray) {
        if (scanned) {
            count += json.scanOn(scanner, inArray, maxEvents - count, run);
        }
    }

    /** An element with bad punctuation costs only itself, as long as its quotes and brackets show where it ends. */
    private void readElement(JsonScanner json) {
        json.peek();
        int from = json.position();
        try {
            readNext(json);
        } catch (JsonScanner.Broken e) {
            if (!json.skipBrackets(from)) {
                throw e;
            }
            record(new InvalidEvent("the event is " + e.getMessage(), json.since(from)));
        }
    }

    private void readNext(JsonScanner json) {
        json.peek();
        int from = json.position();
        String problem = readEvent(json);
        record(problem == null ? null : new InvalidEvent(problem, json.since(from)));
    }

    /** Appends the next value to the run, or returns why it is not a valid event. */
    private @Nullable String readEvent(JsonScanner json) {
        scanned = json.peek() == '{' && json.scanEvent(scanner, run, pieces);
        if (scanned) {
            return null;
        }
        parser = parser == null ? new EventParser() : parser;
        return parser.read(json, run);
    }

    private void readEachLine() {
        int from = body.offset();
        Bytes broken = null;
        int eventsIndent = 0;
        for (int at = from; at <= body.end(); at++) {
            if (at == body.end() || body.array()[at] == '\n') {
                // Files that were joined have a mark at the start of each.
                Bytes line = Text.withoutByteOrderMark(new Bytes(body.array(), from, at - from));
                from = at + 1;
                if (new JsonScanner(line).peek() < 0) {
                    continue;
                }
                int indent = LineShape.indent(line);
                if (seemsNested(broken, indent > eventsIndent, at)) {
                    record(new InvalidEvent(
                            "the line seems to be inside an event of many lines, which is not valid JSON", line));
                    broken = line;
                } else if (tryValues(line)) {
                    broken = null;
                    eventsIndent = indent;
                } else {
                    readAlone(line);
                    broken = line;
                }
            }
        }
    }

    /**
     * @param broken the line before, unless that was whole
     * @param deeper whether the line has more indent than the last whole one
     */
    private boolean seemsNested(@Nullable Bytes broken, boolean deeper, int lineEnd) {
        if (broken == null) {
            return count == 0 && deeper && closesValue(lineEnd);
        }
        return (deeper && LineShape.awaitsValue(broken)) || closesValue(lineEnd);
    }

    /** Whether what comes there can only follow a value that is inside another. */
    private boolean closesValue(int at) {
        return ",]}".indexOf(new JsonScanner(new Bytes(body.array(), at, body.end() - at)).peek()) >= 0;
    }

    private void readAlone(Bytes text) {
        JsonScanner json = new JsonScanner(text);
        int runSize = run.size();
        String problem;
        try {
            problem = readEvent(json);
            if (problem == null && json.peek() >= 0) {
                problem = "more follows the event's JSON";
            }
        } catch (JsonScanner.Broken e) {
            problem = "the event is " + e.getMessage();
        }
        if (problem != null) {
            run.truncate(runSize);
        }
        record(problem == null ? null : new InvalidEvent(problem, text));
    }

    private void record(@Nullable InvalidEvent ifInvalid) {
        if (count == maxEvents) {
            throw new TooManyEventsException(maxEvents);
        }
        if (ifInvalid != null) {
            problems.put(count, ifInvalid.problem());
            invalid.add(ifInvalid);
        }
        count++;
    }

    private DecodedEvents result() {
        scanner.endBody();
        return new DecodedEvents(run.bytes(), count, problems, invalid);
    }
}
