package dev.switchyard.core;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import com.google.protobuf.UnsafeByteOperations;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.MalformedException;
import java.util.List;

/** Between Protobuf's types and {@link Bytes}. */
public final class Messages {
    private Messages() {}

    /** For logs and stored objects. A later release wrote an unknown field for a reason, so it is an error. */
    public static <T extends Message> T parse(Parser<T> parser, Bytes bytes) {
        try {
            T message = parser.parseFrom(bytes.array(), bytes.offset(), bytes.length());
            requireKnown(message);
            return message;
        } catch (InvalidProtocolBufferException e) {
            throw new MalformedException("not a valid message: " + e.getMessage(), e);
        }
    }

    private static void requireKnown(Object value) {
        if (value instanceof List<?> repeated) {
            repeated.forEach(Messages::requireKnown);
        } else if (value instanceof Message message) {
            if (!message.getUnknownFields().asMap().isEmpty()) {
                throw new MalformedException("a later release wrote this "
                        + message.getDescriptorForType().getName());
            }
            message.getAllFields().values().forEach(Messages::requireKnown);
        }
    }

    public static Bytes bytes(MessageLite message) {
        return Bytes.of(message.toByteArray());
    }

    /** With no copy, so the bytes must not change. */
    public static ByteString wrap(Bytes bytes) {
        return UnsafeByteOperations.unsafeWrap(bytes.array(), bytes.offset(), bytes.length());
    }

    public static Bytes bytes(ByteString field) {
        return Bytes.of(field.toByteArray());
    }
}
