/**
 * What another computation of some rows does to the bills: sums by meter, the tenants that move most, and each row that differs.
 * It knows nothing of where the two sides come from.
 */
@NullMarked
package dev.switchyard.core.impact;

import org.jspecify.annotations.NullMarked;
