/**
 * Control's state and rules as release 0.4 had them, less what a replay cannot reach. Releases up to that one logged
 * requests, so only these rules can tell what their entries did. {@link OlderControl} is the way in.
 *
 * <p>The copy is frozen, with its bugs: mend a rule in {@code core}, never here. It takes only plain values from there,
 * such as a set of buckets or a member. See {@code journal/conversion.md}.
 */
package dev.switchyard.conversion.control;
