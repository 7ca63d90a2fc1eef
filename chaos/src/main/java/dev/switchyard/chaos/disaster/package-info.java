/** The loss of a whole cluster, as a sender that keeps its events sees it. */
@NullMarked
package dev.switchyard.chaos.disaster;

import org.jspecify.annotations.NullMarked;
