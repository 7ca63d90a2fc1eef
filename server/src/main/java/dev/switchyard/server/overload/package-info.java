/**
 * Admission control. New events pass one {@link dev.switchyard.server.overload.Turnstile} before any work is spent on them.
 * Replication, workers and events that are under way never wait there, so they get the CPU first. See
 * journal/small-nodes.md.
 */
package dev.switchyard.server.overload;
