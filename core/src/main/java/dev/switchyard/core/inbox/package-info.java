/**
 * Stored acks. An <em>inbox</em> is a short-lived group that stores a whole request, answers with a {@code logged_by}, and then
 * delivers each event to its <em>home</em>: the input log that would have taken it anyway, and that alone judges it. No home's
 * time passes an undelivered event's {@code logged_by}.
 *
 * <p>{@link dev.switchyard.core.inbox.InboxState} is what every replica keeps, {@link dev.switchyard.core.inbox.InboxLeader}
 * stores, and {@link dev.switchyard.core.inbox.Courier} delivers. Control turns their releases into
 * {@link dev.switchyard.core.timeline.Floors}. See {@code journal/inbox.md}.
 */
@NullMarked
package dev.switchyard.core.inbox;

import org.jspecify.annotations.NullMarked;
