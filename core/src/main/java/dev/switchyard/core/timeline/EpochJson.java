package dev.switchyard.core.timeline;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Json;
import dev.switchyard.protocol.MalformedException;
import dev.switchyard.protocol.Widths;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Reads the epochs in a partition's log and checkpoints without a mapper, which would be most of a worker's start. */
public final class EpochJson {
    private static final JsonFactory PARSERS = new JsonFactory();

    private EpochJson() {}

    static Epoch epoch(Bytes json) {
        return epochsIn(json, 0).get(0);
    }

    public static Routing routing(Bytes json) {
        return new Routing(epochsIn(json, 2));
    }

    /** Takes each object at that depth for an epoch. */
    private static List<Epoch> epochsIn(Bytes json, int depth) {
        List<Epoch> epochs = new ArrayList<>();
        try (JsonParser in = PARSERS.createParser(json.array(), json.offset(), json.length())) {
            while (in.nextToken() != null) {
                if (in.isExpectedStartObjectToken() && in.getParsingContext().getNestingDepth() == depth + 1) {
                    epochs.add(readEpoch(in));
                }
            }
        } catch (IOException | IllegalArgumentException e) {
            throw new MalformedException("not a valid epoch: " + e.getMessage(), e);
        }
        return List.copyOf(epochs);
    }

    private static Epoch readEpoch(JsonParser in) throws IOException {
        long number = 0;
        long effectiveFromS = 0;
        Map<String, BucketSet> owners = Map.of();
        Map<String, BucketSet> shadows = Map.of();
        GuardTerms guard = null;
        LedgerOrder order = null;
        LogCount logs = null;
        Integer raisedVersion = null;
        boolean closed = false;
        LevelMeters levels = null;
        Widths widths = null;
        while (in.nextToken() == JsonToken.FIELD_NAME) {
            in.nextToken();
            switch (in.currentName()) {
                case "number" -> number = in.getLongValue();
                case "effective_from_s" -> effectiveFromS = in.getLongValue();
                case "owners" -> owners = readBuckets(in);
                case "shadows" -> shadows = readBuckets(in);
                case "logs" -> logs = readLogs(in);
                case "guard" -> guard = readGuard(in);
                case "order" -> order = Json.EXACT.readValue(in, LedgerOrder.class); // Only after a repair.
                case "raised_version" -> raisedVersion = in.getIntValue();
                case "widths" -> widths = Widths.decode(in.getText());
                case "closed" -> closed = in.getBooleanValue();
                case "levels" -> levels = Json.EXACT.readValue(in, LevelMeters.class);
                default -> throw unknown(in);
            }
        }
        return new Epoch(
                number, effectiveFromS, owners, shadows, guard, order, logs, raisedVersion, closed, levels, widths);
    }

    private static LogCount readLogs(JsonParser in) throws IOException {
        int logs = 0;
        long sinceS = 0;
        while (in.nextToken() == JsonToken.FIELD_NAME) {
            in.nextToken();
            switch (in.currentName()) {
                case "logs" -> logs = in.getIntValue();
                case "since_s" -> sinceS = in.getLongValue();
                default -> throw unknown(in);
            }
        }
        return new LogCount(logs, sinceS);
    }

    /** A leader copies epochs from log to log, and would strip the field. */
    private static IOException unknown(JsonParser in) throws IOException {
        return new IOException("this release does not know the field " + in.currentName());
    }

    private static GuardTerms readGuard(JsonParser in) throws IOException {
        long number = 0;
        String candidate = "";
        String base = "";
        double tolerancePercent = 0;
        List<String> expectDiff = new ArrayList<>();
        Map<String, Bounds> bounds = new HashMap<>();
        boolean ofBase = false;
        boolean byMember = false;
        boolean lateShadow = false;
        while (in.nextToken() == JsonToken.FIELD_NAME) {
            in.nextToken();
            switch (in.currentName()) {
                case "number" -> number = in.getLongValue();
                case "candidate" -> candidate = in.getText();
                case "base" -> base = in.getText();
                case "tolerance_percent" -> tolerancePercent = in.getDoubleValue();
                case "of_base" -> ofBase = in.getBooleanValue();
                case "by_member" -> byMember = in.getBooleanValue();
                case "late_shadow" -> lateShadow = in.getBooleanValue();
                case "bounds" -> {
                    while (in.nextToken() == JsonToken.FIELD_NAME) {
                        bounds.put(in.currentName(), Bounds.parse(in.nextTextValue()));
                    }
                }
                case "expect_diff" -> {
                    while (in.nextToken() == JsonToken.VALUE_STRING) {
                        expectDiff.add(in.getText());
                    }
                }
                default -> throw unknown(in);
            }
        }
        return new GuardTerms(
                number,
                candidate,
                base,
                tolerancePercent,
                List.copyOf(expectDiff),
                Map.copyOf(bounds),
                ofBase,
                byMember,
                lateShadow);
    }

    private static Map<String, BucketSet> readBuckets(JsonParser in) throws IOException {
        Map<String, BucketSet> byVersion = new HashMap<>();
        while (in.nextToken() == JsonToken.FIELD_NAME) {
            in.nextToken();
            byVersion.put(in.currentName(), BucketSet.fromBytes(in.getBinaryValue()));
        }
        return byVersion;
    }
}
