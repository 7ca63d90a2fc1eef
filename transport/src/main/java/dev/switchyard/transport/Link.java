package dev.switchyard.transport;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Json;
import dev.switchyard.protocol.Release;
import dev.switchyard.transport.RpcException.Kind;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.flush.FlushConsolidationHandler;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
import java.net.InetAddress;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The calls to one address, and the connection that carries them. One network thread connects, and reads the replies. A caller
 * sends its own call if it can.
 */
final class Link {
    private static final int CONNECT_TIMEOUT_MS = 2_000;
    /** A server speaks every second. Starting afresh beats waiting out TCP's backoff once a cut heals. */
    private static final int SILENCE_LIMIT_S = 5;

    /** Counted in the server's signs of life, which come each second. In time, every node has called every other. */
    private static final int UNUSED_LIMIT_S = 60;

    private static final long MAX_UNSENT_BYTES = 64L << 20;
    /** Charged for each call on top of its body, so that the byte limit also bounds the number of calls. */
    private static final int CALL_OVERHEAD_BYTES = 512;

    /** What a node of release 0.3 or 0.4 answers to a hello of today. */
    private static final String REFUSAL_BY_OLD_NODE = "the caller and this node are of different releases";

    private final EventLoop loop;
    private final String address;
    private final String host;
    private final int port;
    private final HostLookup lookup;
    private final Hello hello;
    private final Supplier<OptionalInt> activeVersion;
    private final @Nullable SslContext tls;
    private final AtomicLong unsentBytes = new AtomicLong();
    private final Map<Integer, Call> calls = new ConcurrentHashMap<>();
    private final AtomicInteger nextId = new AtomicInteger();
    private final Alarm alarm;
    private @Nullable Connection connection;

    /** That of the connection, from its greeting to its end. */
    private volatile @Nullable FrameWriter writer;

    private volatile boolean closed;

    private static final class Call {
        final CompletableFuture<Bytes> reply = new CompletableFuture<>();
        final int method;
        final Duration timeout;
        final long cost;
        final long deadlineMs;
        int id;
        /** Null once it has been handed to the connection. */
        Bytes @Nullable [] body;

        Call(int method, Duration timeout, Bytes[] body) {
            deadlineMs = Loops.nowMs() + timeout.toMillis() + 1;
            this.timeout = timeout;
            this.method = method;
            this.body = body;
            cost = Frame.lengthOf(body) + CALL_OVERHEAD_BYTES;
        }
    }

    Link(
            EventLoop loop,
            String address,
            Hello hello,
            Supplier<OptionalInt> activeVersion,
            @Nullable SslContext tls,
            HostLookup.Resolver resolver) {
        int colon = address.lastIndexOf(':');
        if (colon < 1 || !address.substring(colon + 1).matches("\\d{1,5}")) {
            throw new IllegalArgumentException("an address must be host:port");
        }
        this.loop = loop;
        this.address = address;
        this.hello = hello;
        this.activeVersion = activeVersion;
        this.tls = tls;
        alarm = new Alarm(loop, this::abandonOverdue);
        host = address.substring(0, colon).replace("[", "").replace("]", "");
        // For fault tests, which put a proxy for each pair of nodes on a loopback address of its own.
        lookup = new HostLookup(System.getProperty("switchyard.dialHost", host), resolver);
        port = Integer.parseInt(address.substring(colon + 1));
        if (port > 65_535) {
            throw new IllegalArgumentException("the port is out of range");
        }
    }

    CompletableFuture<Bytes> call(int method, Duration timeout, Bytes[] body) {
        Call call = new Call(method, timeout, body);
        if (call.cost - CALL_OVERHEAD_BYTES > Frame.MAX_BODY_BYTES) {
            throw new IllegalArgumentException("a request may have at most " + Frame.MAX_BODY_BYTES + " bytes");
        }
        // It must not overtake one that waits for the loop.
        if (unsentBytes.get() == 0 && !closed && trySendHere(call, body)) {
            return call.reply;
        }
        if (unsentBytes.getAndAdd(call.cost) > MAX_UNSENT_BYTES) {
            unsentBytes.addAndGet(-call.cost);
            return CompletableFuture.failedFuture(failure(Kind.UNREACHABLE, "too much is waiting to be sent"));
        }
        loop.execute(() -> start(call));
        return call.reply;
    }

    private boolean trySendHere(Call call, Bytes[] body) {
        FrameWriter used = writer;
        IntSupplier leaving = () -> {
            call.body = null;
            return register(call);
        };
        if (used == null || !used.tryWriteHere(call.method, leaving, body)) {
            return false;
        }
        if (!used.equals(writer)) {
            abandon(call.id, "the connection closed"); // Its end may not have seen this call.
        }
        return true;
    }

    private int register(Call call) {
        call.id = nextId.getAndIncrement();
        calls.put(call.id, call);
        alarm.ringBy(call.deadlineMs);
        return call.id;
    }

    private long abandonOverdue(long nowMs) {
        long nextMs = Alarm.NEVER;
        for (Call call : oldestFirst()) {
            if (call.deadlineMs <= nowMs) {
                abandon(call.id, "no reply in " + call.timeout.toMillis() + " ms");
            } else {
                nextMs = Math.min(nextMs, call.deadlineMs);
            }
        }
        return nextMs;
    }

    private List<Call> oldestFirst() {
        int newest = nextId.get(); // Ids wrap around.
        return calls.values().stream()
                .sorted(Comparator.comparingInt(call -> call.id - newest))
                .toList();
    }

    private void start(Call call) {
        int id = register(call);
        if (closed) {
            abandon(id, "the client is closed");
        } else if (connection == null) {
            connection = new Connection();
            connection.open();
        } else {
            connection.send(call);
        }
    }

    private void abandon(int id, String why) {
        Call call = take(id);
        if (call != null) {
            call.reply.completeExceptionally(failure(call.body == null ? Kind.NO_REPLY : Kind.UNREACHABLE, why));
        }
    }

    private @Nullable Call take(int id) {
        Call call = calls.remove(id);
        if (call != null && call.body != null) {
            unsentBytes.addAndGet(-call.cost);
        }
        return call;
    }

    private RpcException failure(Kind kind, String why) {
        return new RpcException(kind, address + ": " + why);
    }

    void close() {
        closed = true;
        disconnect("the client is closed");
    }

    void disconnect(String why) {
        if (!loop.isShuttingDown()) {
            loop.execute(() -> {
                if (connection != null) {
                    connection.drop(why);
                }
            });
        }
    }

    private final class Connection extends FrameReader {
        private @Nullable Channel channel;
        private boolean greeted;
        private int unusedS;

        void open() {
            lookup.find()
                    .whenComplete((found, failure) -> loop.execute(() -> {
                        if (failure != null) {
                            drop("cannot look up " + host + ": " + Futures.cause(failure));
                        } else if (Link.this.connection == this) {
                            connect(found);
                        }
                    }));
        }

        private void connect(InetAddress found) {
            var connecting = new Bootstrap()
                    .group(loop)
                    .channelFactory((ChannelFactory<Channel>) SharedSocket::new)
                    .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MS)
                    .option(ChannelOption.RECVBUF_ALLOCATOR, new AdaptiveRecvByteBufAllocator(512, 2048, 1 << 20))
                    .handler(new ChannelInitializer<SocketChannel>() {
                        @Override
                        protected void initChannel(SocketChannel fresh) {
                            if (tls != null) {
                                fresh.pipeline().addLast(tls.newHandler(fresh.alloc(), host, port));
                            }
                            fresh.pipeline()
                                    .addLast(new FlushConsolidationHandler(64, true))
                                    .addLast(new IdleStateHandler(SILENCE_LIMIT_S, 0, 0))
                                    .addLast(Connection.this);
                        }
                    })
                    .connect(found, port);
            channel = connecting.channel();
            connecting.addListener(done -> {
                if (!done.isSuccess()) {
                    drop(String.valueOf(done.cause().getMessage()));
                }
            });
        }

        @Override
        public void channelActive(ChannelHandlerContext context) {
            context.writeAndFlush(Frame.encode(context.alloc(), Frame.HELLO, Frame.WIRE_VERSION, hello.encode()));
        }

        void send(Call call) {
            Bytes[] body = call.body;
            FrameWriter open = writer;
            if (open != null && body != null && Link.this.connection == this) {
                call.body = null;
                open.write(call.method, call.id, body).addListener(written -> unsentBytes.addAndGet(-call.cost));
            }
        }

        @Override
        boolean admits(ChannelHandlerContext context, int tag, int id, int length) {
            if (!greeted && (length > Frame.MAX_HELLO_BYTES || (tag != Frame.HELLO && tag != Frame.FAILURE))) {
                drop("this is not a Switchyard client or peer port");
                return false;
            }
            return length <= Frame.MAX_BODY_BYTES;
        }

        @Override
        void onFrame(ChannelHandlerContext context, Frame frame) {
            Bytes body = frame.body();
            if (body == null) {
                abandon(frame.id(), "the reply is too large");
            } else if (frame.tag() == Frame.HELLO) {
                greet(context.channel(), Json.decode(body, Release.class));
            } else if (!greeted) {
                RpcException refusal = nameReleases(Frame.decodeFailure(body));
                oldestFirst().forEach(call -> finish(call.id, Frame.FAILURE, Frame.encodeFailure(refusal)));
                drop(String.valueOf(refusal.getMessage()));
            } else if (frame.tag() != Frame.ALIVE) {
                unusedS = 0;
                finish(frame.id(), frame.tag(), body);
            } else if (calls.isEmpty() && ++unusedS >= UNUSED_LIMIT_S) {
                drop("unused");
            }
        }

        /** A node that is too old cannot know it until it is told, and must not be sent what it cannot read. */
        private void greet(Channel greeting, Release server) {
            int active = activeVersion.get().orElse(0);
            if (server.newestVersion() < active) {
                drop("it is of " + server + ", but the cluster is at version " + active + " and this is "
                        + hello.release());
            } else {
                greeted = true;
                if (Link.this.connection == this) {
                    writer = new FrameWriter(greeting);
                    oldestFirst().forEach(this::send);
                }
            }
        }

        private RpcException nameReleases(RpcException refusal) {
            return String.valueOf(refusal.getMessage()).startsWith(REFUSAL_BY_OLD_NODE)
                    ? new RpcException(Kind.DENIED, Hello.mismatch(hello.release(), Hello.BEFORE_CLUSTER_VERSIONS))
                    : refusal;
        }

        private void finish(int id, int tag, Bytes body) {
            RpcException failure = tag == Frame.REPLY ? null : Frame.decodeFailure(body);
            Call call = take(id);
            if (call != null && failure == null) {
                call.reply.complete(body);
            } else if (call != null) {
                call.reply.completeExceptionally(failure);
            }
        }

        @Override
        public void userEventTriggered(ChannelHandlerContext context, Object event) {
            if (event instanceof IdleStateEvent) {
                drop("silent for " + SILENCE_LIMIT_S + " s");
            }
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) {
            drop(greeted ? "the connection closed" : "closed before its greeting; check the port and the TLS setting");
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            drop(String.valueOf(cause.getMessage()));
        }

        void drop(String why) {
            if (Link.this.connection == this) {
                Link.this.connection = null;
                writer = null;
                oldestFirst().forEach(call -> abandon(call.id, why));
            }
            if (channel != null) {
                channel.close();
            }
        }
    }
}
