package dev.switchyard.formats;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Covers the formats that no sample reaches, such as files and messages that are written in place. For each method that
 * writes bytes by hand it lists what it writes, in order. For each such class it lists the constants that mark a format.
 */
class GoldenLayoutsTest {
    private static final Pattern WRITE =
            Pattern.compile(".*/(Encoder\\.put|ByteBuffer\\.put|ByteBuf\\.write|DataOutputStream\\.write)\\w*");
    private static final Pattern MARK = Pattern.compile(".*(FORMAT|MAGIC|WIRE_VERSION).*");
    /** All of their numbers are tags or methods. */
    private static final Pattern PROTOCOL = Pattern.compile(".*(Wire|Protocol|Methods|Peers|Frame|Entry|Format|Keys)");

    @Test
    void whatIsWrittenByHandIsLaidOutAsBefore() throws IOException {
        List<String> lines = new ArrayList<>();
        for (ClassNode type : NodeClasses.ALL) {
            String name = NodeClasses.shortName(type.name);
            type.fields.stream()
                    .filter(field -> field.value instanceof Number)
                    .filter(field -> MARK.matcher(field.name).matches()
                            || PROTOCOL.matcher(name).matches())
                    .forEach(field -> lines.add(name + "." + field.name + " = " + field.value));
            for (MethodNode method : type.methods) {
                List<String> writes = writesOf(method);
                if (!writes.isEmpty()) {
                    // The compiler numbers lambdas.
                    lines.add(name + "." + method.name.replaceAll("\\$\\d+$", "") + ": " + String.join(" ", writes));
                }
            }
        }
        Golden.check("layouts.txt", lines.stream().sorted().toList());
    }

    /** Each with the field or getter that was last read, which tells two numbers apart. */
    private static List<String> writesOf(MethodNode method) {
        List<String> writes = new ArrayList<>();
        String source = "";
        for (AbstractInsnNode instruction : method.instructions) {
            if (instruction instanceof FieldInsnNode field) {
                source = field.name;
            } else if (instruction instanceof MethodInsnNode call) {
                if (WRITE.matcher(call.owner + "." + call.name).matches()) {
                    writes.add(call.name + "(" + source + ")");
                    source = "";
                } else if (call.desc.contains("/Encoder;") && !call.name.equals("<init>")) {
                    writes.add(NodeClasses.shortName(call.owner) + "." + call.name);
                    source = "";
                } else if (call.desc.startsWith("()") && NodeClasses.covers(call.owner)) {
                    source = call.name;
                }
            }
        }
        return writes;
    }
}
