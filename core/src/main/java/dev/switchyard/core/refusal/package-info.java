/**
 * Refused events as an input log holds them. Each log has two lists, and each list is one stream of records to which
 * batches append. Nothing here looks an event up: the node indexes a list only when someone reads it.
 */
package dev.switchyard.core.refusal;
