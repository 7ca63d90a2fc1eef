package dev.switchyard.transport;

import io.netty.channel.Channel;
import io.netty.channel.ServerChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.util.List;
import java.util.concurrent.Semaphore;

/** How many connections some ports may hold together. One more is closed as it is accepted. */
public final class ConnectionLimit {
    private final Semaphore room;

    public ConnectionLimit(int connections) {
        room = new Semaphore(connections);
    }

    public static ConnectionLimit none() {
        return new ConnectionLimit(Integer.MAX_VALUE);
    }

    /** A listening socket that keeps to it. A handler would come too late: Netty accepts many before it shows the first. */
    public ServerChannel newPort() {
        return new NioServerSocketChannel() {
            @Override
            protected int doReadMessages(List<Object> accepted) throws Exception {
                SocketChannel socket = javaChannel().accept();
                if (socket == null) {
                    return 0;
                }
                Channel connection = new SharedSocket(this, socket);
                if (!room.tryAcquire()) {
                    connection.unsafe().closeForcibly();
                    return 0;
                }
                connection.closeFuture().addListener(closed -> room.release());
                accepted.add(connection);
                return 1;
            }
        };
    }
}
