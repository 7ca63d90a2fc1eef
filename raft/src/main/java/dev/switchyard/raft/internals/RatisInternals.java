package dev.switchyard.raft.internals;

import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.AbstractExecutorService;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftPeerRole;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.raftlog.LogProtoUtils;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.util.JvmPauseMonitor;
import org.apache.ratis.util.LifeCycle;
import org.apache.ratis.util.MemoizedSupplier;
import org.apache.ratis.util.Timestamp;

/**
 * What Ratis has no setting or public method for, so that it takes reflection. If an upgrade renames a member, every
 * replica fails to open.
 */
public final class RatisInternals {
    private RatisInternals() {}

    /** Opens a log and gives it to a server that has not started. {@link RaftLog} is public, but has no factory. */
    public static void plugLog(RaftServer.Division division, RaftLog log) throws IOException {
        List<LogEntryProto> configurations = new ArrayList<>();
        log.open(log.getSnapshotIndex(), configurations::add);
        try {
            Object state = read(division, "state");
            field(state, "log").set(state, MemoizedSupplier.valueOf(() -> log));
            Method configure = state.getClass().getDeclaredMethod("setRaftConf", RaftConfiguration.class);
            configure.setAccessible(true);
            for (LogEntryProto entry : configurations) {
                configure.invoke(state, LogProtoUtils.toRaftConfiguration(entry));
            }
        } catch (ReflectiveOperationException e) {
            throw otherRelease(e);
        }
    }

    /**
     * @param applier replaces the signal that wakes the thread which applies entries
     * @param inline whether the calling thread should finish an append itself, and spare the server's own a wake-up
     */
    public static void saveWakeUps(
            RaftServer server, RaftServer.Division division, ApplierSignal applier, BooleanSupplier inline) {
        try {
            // It only makes a leader step down after a pause, which ReplicaTicker does too.
            ((JvmPauseMonitor) read(server, "pauseMonitor")).stop();
            Object updater = ((Supplier<?>) read(read(division, "state"), "stateMachineUpdater")).get();
            field(updater, "awaitForSignal").set(updater, applier);
            Method apply = method(updater, "applyLog", CompletableFuture.class);
            applier.applyWith(() -> call(apply, updater, CompletableFuture.completedFuture(null)));
            Field pool = field(division, "serverExecutor");
            pool.set(division, new Shortcut((ExecutorService) pool.get(division), inline));
        } catch (ReflectiveOperationException e) {
            throw otherRelease(e);
        }
    }

    /**
     * Ratis lets a replica that is not on both sides of its configuration vote only once a leader has called it. The election
     * of that leader may need its vote.
     */
    public static void startVoting(RaftServer.Division division) {
        synchronized (division) {
            if (division.getInfo().getLifeCycleState() == LifeCycle.State.STARTING) {
                try {
                    Method start = division.getClass().getDeclaredMethod("startAsPeer", RaftPeerRole.class);
                    start.setAccessible(true);
                    start.invoke(division, RaftPeerRole.FOLLOWER);
                } catch (ReflectiveOperationException e) {
                    throw otherRelease(e);
                }
            }
        }
    }

    /** When a follower last answered. Ratis's leader steps down once most of these are an election timeout old. */
    @SuppressWarnings("unchecked")
    public static AtomicReference<Timestamp> answerTime(FollowerInfo follower) {
        try {
            return (AtomicReference<Timestamp>) read(follower, "lastRpcResponseTime");
        } catch (ReflectiveOperationException e) {
            throw otherRelease(e);
        }
    }

    /** What a leader's own thread runs when a follower has more entries. */
    static Runnable commitHandler(LeaderState leader) {
        try {
            return (Runnable) read(read(leader, "updateCommitEvent"), "handler");
        } catch (ReflectiveOperationException e) {
            throw otherRelease(e);
        }
    }

    static Method method(Object owner, String name, Class<?>... parameters) {
        try {
            Method method = owner.getClass().getDeclaredMethod(name, parameters);
            method.setAccessible(true);
            return method;
        } catch (NoSuchMethodException e) {
            throw otherRelease(e);
        }
    }

    static Object call(Method method, Object owner, Object... arguments) {
        try {
            return method.invoke(owner, arguments);
        } catch (InvocationTargetException e) {
            throw new IllegalStateException("Ratis failed in " + method.getName(), e.getCause());
        } catch (IllegalAccessException e) {
            throw otherRelease(e);
        }
    }

    private static IllegalStateException otherRelease(ReflectiveOperationException cause) {
        return new IllegalStateException("This is not the release of Ratis that Switchyard was built for", cause);
    }

    private static Object read(Object owner, String name) throws ReflectiveOperationException {
        return field(owner, name).get(owner);
    }

    private static Field field(Object owner, String name) throws NoSuchFieldException {
        Field field = owner.getClass().getDeclaredField(name);
        field.setAccessible(true);
        return field;
    }

    private static final class Shortcut extends AbstractExecutorService {
        private final ExecutorService pool;
        private final BooleanSupplier inline;

        Shortcut(ExecutorService pool, BooleanSupplier inline) {
            this.pool = pool;
            this.inline = inline;
        }

        @Override
        public void execute(Runnable task) {
            if (inline.getAsBoolean()) {
                task.run();
            } else {
                pool.execute(task);
            }
        }

        @Override
        public void shutdown() {
            pool.shutdown();
        }

        @Override
        public List<Runnable> shutdownNow() {
            return pool.shutdownNow();
        }

        @Override
        public boolean isShutdown() {
            return pool.isShutdown();
        }

        @Override
        public boolean isTerminated() {
            return pool.isTerminated();
        }

        @Override
        public boolean awaitTermination(long timeout, TimeUnit unit) throws InterruptedException {
            return pool.awaitTermination(timeout, unit);
        }
    }
}
