package dev.switchyard.core.inbox;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Decoder;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.MalformedException;
import java.util.List;

/** An entry of an inbox's log. The runs lie outside the Protobuf message, so that reading them copies nothing. */
record InboxEntry(long timeS, boolean stopped, long mark, List<Bytes> runs) {
    private static final int FORMAT = 1;

    Bytes encode() {
        InboxHead head = InboxHead.newBuilder()
                .setTimeS(timeS)
                .setStopped(stopped)
                .setMark(mark)
                .build();
        Encoder out = new Encoder(bytes() + 4 * runs.size() + 64);
        return out.putByte(FORMAT)
                .putBytes(Bytes.of(head.toByteArray()))
                .putList(runs, out::putBytes)
                .bytes();
    }

    static InboxEntry decode(Bytes bytes) {
        Decoder in = new Decoder(bytes).expectFormat(FORMAT, "an inbox's entry");
        try {
            InboxHead head = InboxHead.parseFrom(in.getBytes().copy());
            if (!head.getUnknownFields().isEmpty()) {
                throw new MalformedException("an inbox's entry has a field of a later release");
            }
            return new InboxEntry(head.getTimeS(), head.getStopped(), head.getMark(), in.getList(Decoder::getBytes));
        } catch (InvalidProtocolBufferException e) {
            throw new MalformedException("an inbox's entry is damaged", e);
        }
    }

    /** Of its runs. */
    int bytes() {
        return runs.stream().mapToInt(Bytes::length).sum();
    }
}
