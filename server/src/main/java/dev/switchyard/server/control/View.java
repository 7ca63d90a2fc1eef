package dev.switchyard.server.control;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.switchyard.core.control.Config;
import dev.switchyard.core.control.Past;
import dev.switchyard.core.control.cluster.Inboxes;
import dev.switchyard.core.control.cluster.Roster;
import dev.switchyard.core.control.cluster.RosterPatch;
import dev.switchyard.core.timeline.Advance;
import dev.switchyard.core.timeline.Hold;
import dev.switchyard.core.timeline.Timeline;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.Json;
import dev.switchyard.protocol.MalformedException;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * All of control's output at one moment. Each part only grows newer, so it can be taken from any node.
 *
 * @param hold never older than the timeline
 * @param inboxes in a node's copy, only its own. So only control's leader gives them.
 */
record View(Config config, Roster roster, Timeline timeline, Hold hold, Inboxes inboxes) {
    View(Config config, Roster roster, Timeline timeline) {
        this(config, roster, timeline, Hold.NONE, Inboxes.NONE);
    }

    /** A copy that is further behind gets the whole timeline, which is smaller than its ticks one by one. */
    private static final long MAX_CATCH_UP_S = 1000;

    /** How an update holds the roster. */
    private static final int ABSENT = 0;

    private static final int WHOLE = 1;
    private static final int PATCH = 2;

    /** In the place of the config's mark, which then follows. Only a cluster that has had an inbox sends it. */
    private static final int INBOXES_FIRST = 3;

    record Position(
            long config,
            long roster,
            long timeS,
            long epoch,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) long hold,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) long inboxes) {
        Position(long config, long roster, long timeS, long epoch) {
            this(config, roster, timeS, epoch, 0, 0);
        }

        static final Position NOTHING = new Position(-1, -1, 0, 0);
    }

    Position position() {
        return new Position(
                config.revision(),
                roster.revision(),
                timeline.timeS(),
                timeline.routing().newestNumber(),
                hold.revision(),
                inboxes.revision());
    }

    boolean isAheadOf(Position other) {
        Position own = position();
        return own.config > other.config
                || own.roster > other.roster
                || own.timeS > other.timeS
                || own.epoch > other.epoch
                || own.hold > other.hold;
    }

    /** With whatever is newer in what a {@link Writer} wrote. */
    View updated(Decoder in) {
        int mark = in.getByte();
        Hold newHold = mark == INBOXES_FIRST ? in.getJson(Hold.class) : hold;
        Inboxes newInboxes = mark == INBOXES_FIRST && in.getBoolean() ? in.getJson(Inboxes.class) : inboxes;
        Config newConfig =
                (mark == INBOXES_FIRST ? in.getByte() : mark) == WHOLE ? unzip(in.getBytes(), Config.class) : config;
        Roster newRoster = switch (in.getByte()) {
            case ABSENT -> roster;
            case WHOLE -> unzip(in.getBytes(), Roster.class);
            case PATCH -> unzip(in.getBytes(), RosterPatch.class).appliedTo(roster);
            default -> throw new MalformedException("a damaged roster");
        };
        Timeline whole = in.getBoolean() ? unzip(in.getBytes(), Timeline.class) : timeline;
        boolean longer = whole.timeS() >= timeline.timeS()
                && whole.routing().newestNumber() >= timeline.routing().newestNumber();
        Timeline newTimeline = longer ? whole : timeline;
        Config newest = newConfig.revision() > config.revision() ? newConfig : config;
        return new View(
                newest,
                newRoster.revision() > roster.revision() ? newRoster : roster,
                Past.before(in.getBoolean() ? newTimeline.with(Advance.read(in)) : newTimeline, newest.past()),
                hold.newest(newHold),
                newInboxes.revision() > inboxes.revision() ? newInboxes : inboxes);
    }

    /** Writes updates. It packs each large part once, however many nodes need it. */
    static final class Writer {
        private static final int RECENT_ROSTERS = 16;

        private final NavigableMap<Long, Roster> recent = new TreeMap<>();
        /** To the newest of those, by the revision that they start from. */
        private final Map<Long, Bytes> patches = new HashMap<>();

        private final Map<Class<?>, Map.Entry<Object, Bytes>> packed = new ConcurrentHashMap<>();

        Encoder update(View view, Position has) {
            return update(view, has, null);
        }

        /** @param node whose inboxes to give; null unless the view has them all */
        Encoder update(View view, Position has, @Nullable String node) {
            Encoder out = new Encoder().putByte(Methods.FORMAT);
            Inboxes own = node != null && view.inboxes.revision() > has.inboxes ? view.inboxes.on(node) : null;
            if (own != null || view.hold.revision() > has.hold) {
                out.putByte(INBOXES_FIRST).putJson(view.hold).putBoolean(own != null);
                if (own != null) {
                    out.putJson(own);
                }
            }
            boolean far = view.timeline.timeS() - has.timeS > MAX_CATCH_UP_S;
            putIf(view.config.revision() > has.config, view.config, out);
            putRoster(view.roster, has.roster, out);
            putIf(far, view.timeline, out);
            Advance advance = far ? null : view.timeline.after(has.timeS, has.epoch);
            out.putBoolean(advance != null);
            if (advance != null) {
                advance.write(out);
            }
            return out;
        }

        private synchronized void putRoster(Roster roster, long hasRevision, Encoder out) {
            if (recent.isEmpty() || roster.revision() > recent.lastKey()) {
                recent.put(roster.revision(), roster);
                patches.clear();
                if (recent.size() > RECENT_ROSTERS) {
                    recent.pollFirstEntry();
                }
            }
            Roster older = hasRevision < roster.revision() ? recent.get(hasRevision) : null;
            if (older == null || roster.revision() != recent.lastKey()) {
                putIf(roster.revision() > hasRevision, roster, out);
            } else {
                out.putByte(PATCH)
                        .putBytes(
                                patches.computeIfAbsent(hasRevision, from -> zip(RosterPatch.between(older, roster))));
            }
        }

        private void putIf(boolean needed, Object part, Encoder out) {
            out.putByte(needed ? WHOLE : ABSENT);
            if (needed) {
                out.putBytes(packed.compute(
                                part.getClass(),
                                (type, last) ->
                                        last != null && last.getKey() == part ? last : Map.entry(part, zip(part)))
                        .getValue());
            }
        }
    }

    private static Bytes zip(Object part) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (OutputStream out = new GZIPOutputStream(bytes)) {
            Json.MAPPER.writeValue(out, part);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return Bytes.of(bytes.toByteArray());
    }

    private static <T> T unzip(Bytes bytes, Class<T> type) {
        try (InputStream in =
                new GZIPInputStream(new ByteArrayInputStream(bytes.array(), bytes.offset(), bytes.length()))) {
            return Json.decodeExactly(Bytes.of(in.readAllBytes()), type);
        } catch (IOException e) {
            throw new MalformedException("a damaged " + type.getSimpleName(), e);
        }
    }
}
