/**
 * Hosts {@link dev.switchyard.core.inbox} on a node: {@link dev.switchyard.server.inbox.InboxService} keeps the node's replicas of
 * inboxes, an {@link dev.switchyard.server.inbox.InboxMachine} runs each, and {@link dev.switchyard.server.inbox.StoringGateway}
 * answers senders who ask for stored acks.
 */
@NullMarked
package dev.switchyard.server.inbox;

import org.jspecify.annotations.NullMarked;
