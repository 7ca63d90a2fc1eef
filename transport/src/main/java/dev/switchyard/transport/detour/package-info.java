/**
 * Calls through a third node, where the link to an address is cut. {@link dev.switchyard.transport.detour.Detours} wraps
 * a process's {@code Rpc}s, so no caller knows of it. Each address has a {@code Way}, which begins an {@code Inquiry} when
 * its calls go unanswered, and may then take a {@code Detour}. See journal/detours.md.
 */
package dev.switchyard.transport.detour;
