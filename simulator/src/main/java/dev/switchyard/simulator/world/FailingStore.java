package dev.switchyard.simulator.world;

import dev.switchyard.core.archive.ArchiveException;
import dev.switchyard.core.archive.ObjectStore;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A bucket that is slow, has outages, loses replies, and may carry out a request long after its caller has given up. */
public final class FailingStore {
    private final World world;
    private final NavigableMap<String, Bytes> objects = new TreeMap<>();
    private double failures;
    private long downUntilMs;

    public FailingStore(World world) {
        this.world = world;
        failures = world.oneOf(List.of(0.0, 0.005, 0.02));
    }

    public void goDownFor(long spanMs) {
        world.note("the store is down for " + spanMs + " ms");
        downUntilMs = world.nowMs() + spanMs;
    }

    public void heal() {
        failures = 0;
        downUntilMs = 0;
    }

    /** For scripts. */
    public ObjectStore remote() {
        return new View(this::request);
    }

    /** With no delay and no failure. */
    public ObjectStore direct() {
        return new View(Runnable::run);
    }

    public List<String> keys() {
        return List.copyOf(objects.keySet());
    }

    /** Deletes the object, or changes one of its bits. */
    public void damage(String key) {
        byte[] bytes = Objects.requireNonNull(objects.remove(key)).copy();
        if (bytes.length > 0 && world.chance(0.5)) {
            bytes[world.between(0, bytes.length - 1)] ^= (byte) (1 << world.between(0, 7));
            objects.put(key, Bytes.of(bytes));
        }
    }

    private void request(Runnable effect) {
        if (world.chance(0.2)) {
            world.scripts.sleep(world.chance(failures) ? world.between(1000, 15_000) : world.between(1, 60));
        }
        if (world.nowMs() < downUntilMs) {
            throw ArchiveException.unreachable("the store is down");
        }
        if (world.chance(failures)) {
            if (world.chance(0.6)) {
                world.after(world.oneOf(List.of(0, 0, 3000, 20_000)), effect);
            }
            throw ArchiveException.unreachable("the store did not answer");
        }
        effect.run();
    }

    private final class View implements ObjectStore {
        private final Consumer<Runnable> way;

        View(Consumer<Runnable> way) {
            this.way = way;
        }

        private <T extends @Nullable Object> T ask(Supplier<T> request) {
            List<T> answer = new ArrayList<>();
            way.accept(() -> answer.add(request.get()));
            return answer.get(0);
        }

        @Override
        public boolean create(String key, List<Bytes> parts) {
            Encoder whole = new Encoder();
            parts.forEach(whole::putRaw);
            return ask(() -> objects.putIfAbsent(key, whole.bytes()) == null);
        }

        @Override
        public @Nullable Bytes read(String key, long offset, int length) {
            return ask(() -> Optional.ofNullable(objects.get(key)))
                    .map(all -> new Bytes(
                            all.array(), all.offset() + (int) offset, Math.min(length, all.length() - (int) offset)))
                    .orElse(null);
        }

        @Override
        public List<String> list(String prefix) {
            return ask(() -> objects.subMap(prefix, prefix + Character.MAX_VALUE).keySet().stream()
                    .map(key -> key.substring(prefix.length()).split("/", -1)[0])
                    .distinct()
                    .toList());
        }

        @Override
        public void delete(String key) {
            way.accept(() -> objects.remove(key));
        }

        @Override
        public String locate(String key) {
            return "bucket/" + key;
        }
    }
}
