/** A node's part in the archive: it copies the logs that it leads, and reads from there what they no longer have. */
@NullMarked
package dev.switchyard.server.archive;

import org.jspecify.annotations.NullMarked;
