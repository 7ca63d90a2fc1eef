package dev.switchyard.formats;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import dev.switchyard.core.control.Command;
import dev.switchyard.core.control.cluster.Charter;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.Json;
import java.io.IOException;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;

/** Fills each record that is sent or stored with a {@link Samples sample}, and compares the bytes that it gives. */
class GoldenMessagesTest {
    @Test
    void eachRecordThatWritesItselfGivesTheSameBytes() throws Exception {
        Set<String> lines = new TreeSet<>();
        for (ClassNode node : NodeClasses.ALL) {
            Class<?> type = NodeClasses.load(node.name);
            for (Method writer : type.isRecord() ? type.getDeclaredMethods() : new Method[0]) {
                if (isWriter(writer)) {
                    lines.add(NodeClasses.shortName(node.name) + "." + writer.getName() + " "
                            + HexFormat.of().formatHex(written(writer, new Samples().of(type))));
                }
            }
        }
        Golden.check("binary.txt", List.copyOf(lines));
    }

    @Test
    void eachRecordThatIsReadFromJsonGivesTheSameText() throws IOException {
        Set<String> lines = new TreeSet<>();
        for (Class<?> type : classLiterals()) {
            Samples samples = new Samples();
            Bytes json = Json.encode(samples.of(type));
            Json.decodeExactly(json, type);
            lines.add(NodeClasses.shortName(type.getName()) + " " + new String(json.copy(), UTF_8));
            samples.enums()
                    .forEach(kinds -> lines.add(NodeClasses.shortName(kinds.getName()) + " "
                            + Json.MAPPER.valueToTree(kinds.getEnumConstants())));
        }
        Golden.check("json.txt", List.copyOf(lines));
    }

    private static boolean isWriter(Method method) {
        List<Class<?>> parameters = List.of(method.getParameterTypes());
        return !Modifier.isStatic(method.getModifiers())
                && !Modifier.isPrivate(method.getModifiers())
                && !method.isSynthetic()
                && (parameters.equals(List.of(Encoder.class))
                        || (parameters.isEmpty() && method.getName().equals("encode")));
    }

    private static byte[] written(Method writer, Object sample) throws ReflectiveOperationException {
        writer.setAccessible(true);
        Encoder out = new Encoder();
        Object result = writer.getParameterCount() == 1 ? writer.invoke(sample, out) : writer.invoke(sample);
        if (writer.getParameterCount() == 0) {
            Bytes[] parts = result instanceof byte[] array
                    ? new Bytes[] {Bytes.of(array)}
                    : result instanceof Bytes one ? new Bytes[] {one} : (Bytes[]) result;
            Arrays.stream(parts).forEach(out::putRaw);
        }
        return out.bytes().copy();
    }

    /** Code can read a record from JSON only by naming its class, or that of a record that holds it. */
    private static Set<Class<?>> classLiterals() {
        Set<Class<?>> named = new LinkedHashSet<>();
        NodeClasses.ALL.stream()
                .flatMap(type -> type.methods.stream())
                .flatMap(method -> Arrays.stream(method.instructions.toArray()))
                .flatMap(GoldenMessagesTest::literal)
                .forEach(type -> named.addAll(withKinds(type)));
        named.addAll(withKinds(Command.class));
        named.add(Charter.class);
        named.removeIf(type -> !type.isRecord());
        return named;
    }

    private static Stream<Class<?>> literal(AbstractInsnNode instruction) {
        if (instruction instanceof LdcInsnNode load && load.cst instanceof Type type) {
            String name = (type.getSort() == Type.ARRAY ? type.getElementType() : type).getInternalName();
            boolean isLogger = load.getNext() instanceof MethodInsnNode call
                    && call.name.matches("getLogger|desiredAssertionStatus");
            return NodeClasses.covers(name) && !isLogger ? Stream.of(NodeClasses.load(name)) : Stream.empty();
        }
        return Stream.empty();
    }

    private static List<Class<?>> withKinds(Class<?> type) {
        List<Class<?>> all = new ArrayList<>(List.of(type));
        JsonSubTypes kinds = type.getAnnotation(JsonSubTypes.class);
        if (kinds != null) {
            Arrays.stream(kinds.value()).forEach(kind -> all.add(kind.value()));
        }
        return all;
    }
}
