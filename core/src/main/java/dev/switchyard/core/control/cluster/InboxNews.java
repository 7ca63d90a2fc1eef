package dev.switchyard.core.control.cluster;

import dev.switchyard.core.timeline.Floors;
import java.util.List;

/**
 * What a node tells control about inboxes, once a second, and only while it wants or leads any.
 *
 * @param wanted whether senders ask it for stored acks, and it leads no inbox that is open or about to be
 */
public record InboxNews(boolean wanted, List<Release> releases) {
    /**
     * From an inbox's leader. The first asks to register it.
     *
     * @param floors as they would be if it were the only inbox
     * @param drained whether it has committed that it stopped, and has delivered everything
     */
    public record Release(int inbox, Floors floors, boolean drained) {}
}
