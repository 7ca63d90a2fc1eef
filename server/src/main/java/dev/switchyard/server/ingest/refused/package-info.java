/**
 * The lists of refused events. The input logs replicate them: a leader puts what is too late or too early into its batch, and
 * anything else is sent to a leader. A listing merges a page from every log.
 */
package dev.switchyard.server.ingest.refused;
