/** The files in which a replica keeps its log's lists of refused events, for long after the log itself is trimmed. */
package dev.switchyard.storage.refusal;
