package dev.switchyard.transport;

import io.netty.channel.Channel;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;

/** A connection whose socket a {@link FrameWriter} may write to, past Netty's queue. */
final class SharedSocket extends NioSocketChannel {
    SharedSocket() {}

    SharedSocket(Channel port, SocketChannel accepted) {
        super(port, accepted);
    }

    /** Takes what fits, and never waits. Any thread may call it. */
    void offer(ByteBuffer bytes) throws IOException {
        javaChannel().write(bytes);
    }
}
