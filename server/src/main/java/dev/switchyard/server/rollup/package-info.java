/**
 * Sums of sealed windows, which a node keeps so that a tenant's month takes a dozen look-ups and not 744 reads of the ledger. They
 * hold nothing that can change: adjustments, unsealed windows and the word on what is sealed still come from the ledger's leader.
 */
@NullMarked
package dev.switchyard.server.rollup;

import org.jspecify.annotations.NullMarked;
