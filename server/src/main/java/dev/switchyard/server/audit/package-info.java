/**
 * Computes windows again from the logs, for audits and corrections. A {@code WorkDesk} runs the long work that this node has its turn
 * at. It asks each log's leader for a sweep, which {@code KeptSweeps} computes once and keeps in a file while its pieces are taken.
 */
@NullMarked
package dev.switchyard.server.audit;

import org.jspecify.annotations.NullMarked;
