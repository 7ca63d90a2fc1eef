package dev.switchyard.transport;

import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Json;
import dev.switchyard.protocol.Release;
import dev.switchyard.transport.RpcException.Kind;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.timeout.IdleState;
import io.netty.handler.timeout.IdleStateEvent;
import java.util.Map;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves one client, on its channel's thread. The thread that has an answer sends it, if it can. */
final class ServerConnection extends FrameReader {
    private static final Logger LOG = LoggerFactory.getLogger(ServerConnection.class);
    private static final int HELLO_TIMEOUT_S = 10;
    private static final int MAX_OPEN_CALLS = 65_536;
    /** Needs no room, so that large requests cannot crowd out heartbeats and questions. */
    private static final int SMALL_BYTES = 16 * 1024;

    /** A refused caller tries again many times a second. */
    private static final AtomicLong WARNED_MINUTE = new AtomicLong(Long.MIN_VALUE);

    private final Map<Integer, RpcHandler> handlers;
    private final Predicate<String> tokens;
    private final Supplier<OptionalInt> activeVersion;
    private final int maxRequestBytes;
    private final ByteBudget arriving;
    private final FrameWriter writer;
    private final AtomicInteger openCalls = new AtomicInteger();
    private int heldBytes;
    private boolean crowdedOut;
    private @Nullable Hello caller;

    ServerConnection(
            Map<Integer, RpcHandler> handlers,
            Predicate<String> tokens,
            Supplier<OptionalInt> activeVersion,
            int maxRequestBytes,
            ByteBudget arriving,
            FrameWriter writer) {
        this.writer = writer;
        this.arriving = arriving;
        this.handlers = handlers;
        this.tokens = tokens;
        this.activeVersion = activeVersion;
        this.maxRequestBytes = maxRequestBytes;
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        var deadline = context.executor().schedule(() -> closeIfStranger(context), HELLO_TIMEOUT_S, TimeUnit.SECONDS);
        context.channel().closeFuture().addListener(closed -> {
            deadline.cancel(false);
            giveRoom();
        });
    }

    private void closeIfStranger(ChannelHandlerContext context) {
        if (caller == null) {
            context.close();
        }
    }

    @Override
    boolean admits(ChannelHandlerContext context, int tag, int id, int length) {
        if (caller != null) {
            return length <= maxRequestBytes && objection(caller) == null && takeRoom(length);
        }
        if (tag != Frame.HELLO || length > Frame.MAX_HELLO_BYTES) {
            context.close();
            return false;
        }
        return true;
    }

    @Override
    byte[] arrayFor(int tag, int length) {
        RpcHandler handler = handlers.get(tag);
        return handler == null ? super.arrayFor(tag, length) : handler.arrayFor(length);
    }

    private boolean takeRoom(int length) {
        if (length > SMALL_BYTES) {
            crowdedOut = !arriving.tryTake(length);
            heldBytes = crowdedOut ? 0 : length;
        }
        return !crowdedOut;
    }

    private void giveRoom() {
        if (heldBytes > 0) {
            arriving.give(heldBytes);
            heldBytes = 0;
        }
    }

    @Override
    void onFrame(ChannelHandlerContext context, Frame frame) {
        giveRoom();
        Bytes body = frame.body();
        RpcHandler handler = handlers.get(frame.tag());
        RpcException objection = caller != null && body == null ? objection(caller) : null;
        if (caller == null) {
            greet(context, frame.id(), body == null ? Bytes.EMPTY : body);
        } else if (crowdedOut) {
            crowdedOut = false;
            fail(frame.id(), Kind.UNREACHABLE, "too many large requests are arriving at this node");
        } else if (objection != null) {
            fail(frame.id(), objection.kind(), String.valueOf(objection.getMessage()));
        } else if (body == null) {
            fail(frame.id(), Kind.FAILED, "a request may have at most " + maxRequestBytes + " bytes");
        } else if (handler == null) {
            fail(frame.id(), Kind.UNREACHABLE, "method " + frame.tag() + " is not served here");
        } else if (openCalls.get() >= MAX_OPEN_CALLS) {
            fail(frame.id(), Kind.UNREACHABLE, "too many calls are open on this connection");
        } else {
            serve(context, frame.id(), handler, body);
        }
    }

    private void greet(ChannelHandlerContext context, int wireVersion, Bytes body) {
        Hello hello = wireVersion == Frame.WIRE_VERSION ? Hello.decode(body) : null;
        RpcException objection = hello == null ? refuseOldRelease() : objection(hello);
        if (objection == null) {
            caller = hello;
            writer.write(Frame.HELLO, Frame.WIRE_VERSION, Json.encode(Release.THIS));
            return;
        }
        if ((hello == null || mismatch(hello) != null) && isFirstThisMinute()) {
            LOG.warn("Refused {}: {}", context.channel().remoteAddress(), objection.getMessage());
        }
        fail(wireVersion, objection.kind(), String.valueOf(objection.getMessage()))
                .addListener(ChannelFutureListener.CLOSE);
    }

    /** Asked for every request, since tokens are revoked and the version rises while connections stay open. */
    private @Nullable RpcException objection(Hello hello) {
        String mismatch = mismatch(hello);
        if (mismatch != null) {
            return new RpcException(Kind.DENIED, mismatch);
        }
        try {
            return tokens.test(hello.token())
                    ? null
                    : new RpcException(Kind.DENIED, "the token is unknown or revoked, or may not use this port");
        } catch (RpcException cannotTell) {
            return cannotTell;
        }
    }

    private @Nullable String mismatch(Hello hello) {
        return hello.mismatch(Release.THIS, activeVersion.get());
    }

    /** Not as {@link Kind#DENIED}, for which a client of release 0.2 blames its token and drops the message. */
    private static RpcException refuseOldRelease() {
        return new RpcException(Kind.FAILED, Hello.mismatch(Hello.BEFORE_CLUSTER_VERSIONS, Release.THIS));
    }

    private static boolean isFirstThisMinute() {
        long minute = TimeUnit.NANOSECONDS.toMinutes(System.nanoTime());
        return WARNED_MINUTE.getAndSet(minute) != minute;
    }

    private void serve(ChannelHandlerContext context, int id, RpcHandler handler, Bytes body) {
        openCalls.incrementAndGet();
        CompletableFuture<Bytes> reply;
        try {
            reply = handler.handle(body);
        } catch (RuntimeException e) {
            reply = CompletableFuture.failedFuture(e);
        }
        reply.whenComplete((bytes, failure) -> {
            if (bytes != null && writer.tryWriteHere(Frame.REPLY, () -> id, bytes)) {
                openCalls.decrementAndGet();
            } else if (context.executor().inEventLoop()) {
                answer(id, bytes, failure);
            } else {
                context.executor().execute(() -> answer(id, bytes, failure));
            }
        });
    }

    private void answer(int id, @Nullable Bytes reply, @Nullable Throwable failure) {
        openCalls.decrementAndGet();
        if (failure == null) {
            Bytes body = reply == null ? Bytes.EMPTY : reply;
            writer.write(Frame.REPLY, id, body);
            return;
        }
        Throwable cause = Futures.cause(failure);
        if (cause instanceof RpcException known) {
            fail(id, known.kind(), String.valueOf(known.getMessage()));
        } else {
            LOG.debug("A handler failed", cause);
            fail(id, Kind.FAILED, cause.toString());
        }
    }

    private ChannelFuture fail(int id, Kind kind, String message) {
        Bytes body = Frame.encodeFailure(new RpcException(kind, message));
        return writer.write(Frame.FAILURE, id, body);
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        context.channel().config().setAutoRead(context.channel().isWritable());
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        IdleState idle = event instanceof IdleStateEvent found ? found.state() : null;
        if (idle == IdleState.READER_IDLE && heldBytes > 0) {
            context.close();
        } else if (idle == IdleState.WRITER_IDLE
                && caller != null
                && context.channel().isWritable()) {
            writer.write(Frame.ALIVE, 0);
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        LOG.debug("Dropping the connection from {}", context.channel().remoteAddress(), cause);
        context.close();
    }
}
