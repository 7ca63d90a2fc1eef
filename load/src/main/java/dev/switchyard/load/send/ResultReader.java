package dev.switchyard.load.send;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.JsonNode;
import dev.switchyard.load.generate.Batch;
import dev.switchyard.protocol.Json;
import dev.switchyard.protocol.Verdict;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;

/** Reads the reply to a post of the events that had no verdict. One thread uses it. */
final class ResultReader {
    private static final int KNOWN_RESULTS = 8;

    /** A reply repeats a few results, so each spelling is parsed once, and afterwards only compared. */
    private final List<Result> known = new ArrayList<>();

    private byte[] text = {};
    private int length;

    @SuppressWarnings("ArrayRecordComponent")
    private record Result(byte[] spelling, Verdict verdict, long loggedAtS) {}

    /** Returns false if the reply holds no results, as a problem document does. */
    boolean read(ByteBuf reply, Batch batch) throws IOException {
        length = reply.readableBytes();
        if (text.length < length) {
            text = new byte[2 * length];
        }
        reply.getBytes(reply.readerIndex(), text, 0, length);
        try (JsonParser parser = Json.MAPPER.createParser(text, 0, length)) {
            parser.nextToken();
            for (String field = parser.nextFieldName(); field != null; field = parser.nextFieldName()) {
                if (parser.nextToken() == JsonToken.START_ARRAY && field.equals("results")) {
                    readResults((int) parser.currentLocation().getByteOffset(), batch);
                    return true;
                }
                parser.skipChildren();
            }
            return false;
        }
    }

    private void readResults(int start, Batch batch) throws IOException {
        int at = start;
        for (int event = 0; event < batch.size; event++) {
            if (batch.verdict(event) == Verdict.UNKNOWN) {
                while (at < length && (text[at] == ',' || Character.isWhitespace(text[at]))) {
                    at++;
                }
                Result result = resultAt(at);
                batch.answer(event, result.verdict(), result.loggedAtS());
                at += result.spelling().length;
            }
        }
    }

    private Result resultAt(int at) throws IOException {
        for (int i = 0; i < known.size(); i++) {
            Result result = known.get(i);
            byte[] spelling = result.spelling();
            if (Arrays.equals(text, at, Math.min(length, at + spelling.length), spelling, 0, spelling.length)) {
                if (i > 0) {
                    Collections.swap(known, i, i - 1);
                }
                return result;
            }
        }
        if (known.size() == KNOWN_RESULTS) {
            known.remove(KNOWN_RESULTS - 1);
        }
        known.add(0, parse(at));
        return known.get(0);
    }

    private Result parse(int at) throws IOException {
        if (at == length || text[at] != '{') {
            throw new IOException("the reply has fewer results than the request had events");
        }
        try (JsonParser parser = Json.MAPPER.createParser(text, at, length - at)) {
            JsonNode result = parser.readValueAsTree();
            JsonNode loggedAt = result.path(result.has("logged_by") ? "logged_by" : "logged_at");
            return new Result(
                    Arrays.copyOfRange(
                            text, at, at + (int) parser.currentLocation().getByteOffset()),
                    verdict(
                            result.path("status").asText(),
                            result.path("reason").asText()),
                    loggedAt.isTextual() ? Instant.parse(loggedAt.asText()).getEpochSecond() : 0);
        }
    }

    private static Verdict verdict(String status, String reason) {
        return switch (status.equals("refused") ? reason : status) {
            case "accepted" -> Verdict.ACCEPTED;
            case "stored" -> Verdict.STORED;
            case "duplicate" -> Verdict.DUPLICATE;
            case "unknown" -> Verdict.UNKNOWN;
            case "too_late" -> Verdict.TOO_LATE;
            case "too_early" -> Verdict.TOO_EARLY;
            default -> Verdict.INVALID;
        };
    }
}
