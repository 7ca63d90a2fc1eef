package dev.switchyard.server.control;

import dev.switchyard.core.control.cluster.Archived;
import dev.switchyard.core.control.cluster.Retention;
import dev.switchyard.protocol.GroupId;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** How far this node knows each log to be archived. Any thread may call it. */
public final class ArchiveProgress {
    private final Map<GroupId, Archived> byGroup = new ConcurrentHashMap<>();

    public void reached(GroupId group, String url, long sinceS, long throughS) {
        byGroup.put(
                group, new Archived(group, url, sinceS, throughS, of(group, url).problem()));
    }

    /** @param problem null once there is none, or it is no longer this node's */
    public void hasProblem(GroupId group, String url, @Nullable String problem) {
        Archived known = of(group, url);
        byGroup.put(group, new Archived(group, url, known.sinceS(), known.throughS(), problem));
    }

    private Archived of(GroupId group, String url) {
        Archived known = byGroup.get(group);
        return known != null && known.url().equals(url) ? known : new Archived(group, url, 0, 0, null);
    }

    public List<Archived> report() {
        return List.copyOf(byGroup.values());
    }

    /** The archive needs nothing of the log before this time. */
    public long neededAfterS(int log, Retention retention) {
        String url = retention.archive();
        return url == null ? Long.MAX_VALUE : of(GroupId.partition(log), url).throughS();
    }
}
