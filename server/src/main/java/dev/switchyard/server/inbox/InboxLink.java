package dev.switchyard.server.inbox;

import dev.switchyard.core.control.cluster.InboxNews;
import dev.switchyard.core.control.cluster.Inboxes;
import dev.switchyard.core.timeline.Hold;
import dev.switchyard.core.timeline.Timeline;

/** What a node's inboxes need of control. Any thread may call it. */
public interface InboxLink {
    Timeline timeline();

    Hold hold();

    /** Those with a replica on this node. */
    Inboxes inboxes();

    /** Tries once. */
    void tell(InboxNews news);
}
