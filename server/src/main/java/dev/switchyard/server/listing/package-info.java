/** The events behind a number. The node that is asked goes through the tenant's logs in turn, and each one's leader searches it. */
@NullMarked
package dev.switchyard.server.listing;

import org.jspecify.annotations.NullMarked;
