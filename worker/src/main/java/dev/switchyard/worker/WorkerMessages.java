package dev.switchyard.worker;

import dev.switchyard.core.adjustment.BackfillCursor;
import dev.switchyard.core.block.EventRange;
import dev.switchyard.core.partition.Checkpoint;
import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.core.timeline.Lane;
import dev.switchyard.core.worker.Build;
import dev.switchyard.core.worker.Task;
import dev.switchyard.core.worker.WorkerReport.Stuck;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.Settings;
import dev.switchyard.protocol.Window;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The records that travel in a {@link Pipe}. None is JSON, because loading a mapper would be most of a worker's start. */
public final class WorkerMessages {
    /** Of all messages. The files under a running node can be replaced by another release's. */
    private static final int FORMAT = 7;

    /** The jar is null for the stock job. */
    public record Setup(
            Settings settings, Build build, @Nullable String jar) {
        public Bytes encode() {
            Encoder out = new Encoder().putByte(FORMAT);
            out.putList(settings.windowsS(), out::putVarint)
                    .putVarint(settings.latenessS())
                    .putVarint(settings.maxFutureS())
                    .putVarint(settings.graceS())
                    .putVarint(settings.partitions())
                    .putVarint(settings.spread())
                    .putVarint(settings.flushS())
                    .putVarint(settings.ledgerShards())
                    .putVarint(settings.logs())
                    .putVarint(settings.stride())
                    .putString(build.id());
            putOptional(out, build.jarSha256());
            out.putList(
                    build.settings().entrySet(),
                    each -> out.putString(each.getKey()).putString(each.getValue()));
            return putOptional(out, jar).bytes();
        }

        static Setup decode(Bytes body) {
            Decoder in = new Decoder(body);
            if (in.getByte() != FORMAT) {
                throw new IllegalArgumentException("the node runs another release than its files: restart it");
            }
            Settings settings = new Settings(
                    in.getList(Decoder::getVarint),
                    in.getVarint(),
                    in.getVarint(),
                    in.getVarint(),
                    in.getInt(),
                    in.getInt(),
                    in.getVarint(),
                    in.getInt(),
                    in.getInt(),
                    in.getInt());
            return new Setup(settings, new Build(in.getString(), getOptional(in), getMap(in)), getOptional(in));
        }
    }

    public record Open(Task task, Checkpoint from) {
        public Bytes encode() {
            Encoder out = task.lane().write(new Encoder());
            out.putVarint(task.partition()).putSigned(task.cursorS()).putFixed(task.attempt());
            Task.Scope audit = task.audit();
            out.putBoolean(audit != null);
            if (audit != null) {
                out.putVarint(audit.window().sizeS()).putSigned(audit.window().startS());
                audit.backfilled()
                        .write(out.putBytes(Bytes.of(audit.buckets().toBytes())))
                        .putBoolean(audit.onlyBackfilled());
                putOptional(out, audit.tenant());
            }
            return task.events()
                    .write(out)
                    .putBytes(Bytes.of(task.buckets().toBytes()))
                    .putRaw(from.encode())
                    .bytes();
        }

        static Lane.Role roleOf(Bytes body) {
            return Lane.read(new Decoder(body)).role();
        }

        static Open decode(Bytes body) {
            Decoder in = new Decoder(body);
            Task task = new Task(
                    Lane.read(in),
                    in.getInt(),
                    in.getSigned(),
                    in.getFixed(),
                    in.getBoolean() ? getScope(in) : null,
                    EventRange.read(in),
                    BucketSet.fromBytes(in.getBytes().copy()));
            return new Open(task, Checkpoint.decode(in.getRest()));
        }

        private static Task.Scope getScope(Decoder in) {
            return new Task.Scope(
                    new Window(in.getVarint(), in.getSigned()),
                    BucketSet.fromBytes(in.getBytes().copy()),
                    BackfillCursor.read(in),
                    in.getBoolean(),
                    getOptional(in));
        }
    }

    private WorkerMessages() {}

    static Bytes encode(Stuck stuck) {
        return new Encoder()
                .putVarint(stuck.partition())
                .putString(stuck.tenant())
                .putString(stuck.meter())
                .putString(stuck.source())
                .putString(stuck.id())
                .putFixed(ChronoUnit.NANOS.between(Instant.EPOCH, stuck.time()))
                .putString(stuck.error())
                .putBoolean(stuck.nodeLacks() == Stuck.Lack.SCRATCH)
                .bytes();
    }

    public static Stuck decodeStuck(Bytes body) {
        Decoder in = new Decoder(body);
        Stuck stuck = new Stuck(
                in.getInt(),
                in.getString(),
                in.getString(),
                in.getString(),
                in.getString(),
                Instant.EPOCH.plusNanos(in.getFixed()),
                in.getString());
        return in.getBoolean() ? stuck.forLackOf(Stuck.Lack.SCRATCH) : stuck;
    }

    private static Encoder putOptional(Encoder out, @Nullable String text) {
        return text == null ? out.putBoolean(false) : out.putBoolean(true).putString(text);
    }

    private static @Nullable String getOptional(Decoder in) {
        return in.getBoolean() ? in.getString() : null;
    }

    private static Map<String, String> getMap(Decoder in) {
        Map<String, String> map = new TreeMap<>();
        for (int left = in.getInt(); left > 0; left--) {
            map.put(in.getString(), in.getString());
        }
        return map;
    }
}
