package dev.switchyard.transport;

import io.netty.channel.Channel;
import io.netty.channel.ServerChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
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
                if (super.doReadMessages(accepted) == 0) {
                    return 0;
                }
                Channel connection = (Channel) accepted.get(accepted.size() - 1);
                if (room.tryAcquire()) {
                    connection.closeFuture().addListener(closed -> room.release());
                    return 1;
                }
                accepted.remove(connection);
                connection.unsafe().closeForcibly();
                return 0;
            }
        };
    }
}
