package dev.switchyard.formats;

import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonNode;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Json;
import java.lang.reflect.Array;
import java.lang.reflect.Constructor;
import java.lang.reflect.RecordComponent;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;

/** Makes a value of a type, with every field filled. Each value follows from its field's name, so a new field changes no other. */
final class Samples {
    private final Set<Class<?>> enums = new HashSet<>();
    /** The records that are being filled, since one may hold its own kind. */
    private final Deque<Class<?>> open = new ArrayDeque<>();

    private final Map<Class<?>, Function<String, Object>> makers = new HashMap<>(FixedSamples.ALL);

    Samples() {
        makers.put(String.class, name -> name);
        both(long.class, Long.class, name -> (long) number(name));
        both(int.class, Integer.class, Samples::number);
        both(double.class, Double.class, name -> number(name) + 0.5);
        both(boolean.class, Boolean.class, name -> true);
        makers.put(byte.class, name -> (byte) number(name));
        makers.put(BigDecimal.class, name -> BigDecimal.valueOf(number(name), 2));
        makers.put(Instant.class, name -> Instant.ofEpochSecond(number(name)));
        makers.put(Bytes.class, Bytes::utf8);
        makers.put(JsonNode.class, name -> Json.MAPPER.createObjectNode().put(name, 1));
    }

    Object of(Class<?> type) {
        return of(Json.MAPPER.constructType(type), "sample");
    }

    /** Those that its samples have held so far. */
    Set<Class<?>> enums() {
        return enums;
    }

    private void both(Class<?> primitive, Class<?> boxed, Function<String, Object> maker) {
        makers.put(primitive, maker);
        makers.put(boxed, maker);
    }

    /** Over 127, where a varint and a byte differ. */
    private static int number(String name) {
        return 128 + Math.floorMod(name.hashCode(), 800);
    }

    private Object of(JavaType type, String name) {
        Class<?> raw = type.getRawClass();
        if (makers.containsKey(raw)) {
            return makers.get(raw).apply(name);
        } else if (raw.isEnum()) {
            enums.add(raw);
            return raw.getEnumConstants()[0];
        } else if (raw.isArray()) {
            Object array = Array.newInstance(raw.getComponentType(), 1);
            Array.set(array, 0, of(type.getContentType(), name));
            return array;
        } else if (raw == Optional.class) {
            return Optional.of(of(type.containedType(0), name));
        } else if (type.isContainerType()
                && Collections.frequency(open, type.getContentType().getRawClass()) > 1) {
            return type.isMapLikeType() ? Map.of() : List.of();
        } else if (type.isMapLikeType()) {
            Map<Object, Object> map = raw == Map.class ? new HashMap<>() : new TreeMap<>();
            map.put(of(type.getKeyType(), "key"), of(type.getContentType(), name));
            return map;
        } else if (type.isCollectionLikeType()) {
            Object item = of(type.getContentType(), name);
            return Set.class.isAssignableFrom(raw) ? Set.of(item) : List.of(item);
        } else if (raw.isSealed()) {
            return of(Json.MAPPER.constructType(raw.getPermittedSubclasses()[0]), name);
        }
        return record(raw);
    }

    private Object record(Class<?> type) {
        if (!type.isRecord()) {
            throw new IllegalArgumentException("FixedSamples needs a " + type.getName());
        }
        RecordComponent[] fields = type.getRecordComponents();
        open.push(type);
        Object[] values = Arrays.stream(fields)
                .map(field -> of(Json.MAPPER.constructType(field.getGenericType()), field.getName()))
                .toArray();
        open.pop();
        try {
            Constructor<?> canonical = type.getDeclaredConstructor(
                    Arrays.stream(fields).map(RecordComponent::getType).toArray(Class<?>[]::new));
            canonical.setAccessible(true);
            return canonical.newInstance(values);
        } catch (ReflectiveOperationException e) {
            throw new IllegalArgumentException("FixedSamples needs a valid " + type.getName(), e);
        }
    }
}
