package dev.switchyard.raft.host;

import dev.switchyard.protocol.GroupId;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import org.apache.ratis.util.JavaUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What keeps failing in one replica. Each is logged when it begins or changes, and shows in the status until it ends. */
final class Troubles {
    private static final Logger LOG = LoggerFactory.getLogger(Troubles.class);
    private static final int MOST_CAUSE_CHARS = 300;

    enum Task {
        OPEN("is closed"),
        REJOIN("stays empty"),
        FORK("has stopped"),
        LEAVE("keeps its files"),
        LOAD("cannot load its files"),
        READ("cannot read its log"),
        REFILL("cannot piece its log together"),
        MEND("has a damaged log"),
        HUNG("has a disk that hangs"),
        TRIM("cannot make a snapshot, so its log grows"),
        COPY("cannot copy a peer's snapshot"),
        VOTE_OUT("cannot store which member is voted out"),
        WRITE("takes no entries");

        private final String failing;

        Task(String failing) {
            this.failing = failing;
        }
    }

    private final GroupId group;
    private final Map<Task, String> failing = new ConcurrentSkipListMap<>();

    Troubles(GroupId group) {
        this.group = group;
    }

    void begin(Task task, Throwable failure) {
        begin(task, String.valueOf(JavaUtils.unwrapCompletionException(failure)));
    }

    void begin(Task task, String cause) {
        String words = task.failing + ": " + cause.substring(0, Math.min(MOST_CAUSE_CHARS, cause.length()));
        if (!words.equals(failing.put(task, words))) {
            LOG.warn("This replica of {} {}", group, words);
        }
    }

    void end(Task task) {
        failing.remove(task);
    }

    /** @param failure null if the task has succeeded */
    void note(Task task, @Nullable Throwable failure) {
        if (failure == null) {
            end(task);
        } else {
            begin(task, failure);
        }
    }

    void noteWhile(boolean fails, Task task, String cause) {
        if (fails) {
            begin(task, cause);
        } else {
            end(task);
        }
    }

    /** For a replica that has become current, which these would have prevented. */
    void endCatchingUp() {
        failing.keySet().removeAll(Set.of(Task.LOAD, Task.COPY, Task.REFILL));
    }

    List<String> all() {
        return List.copyOf(failing.values());
    }
}
