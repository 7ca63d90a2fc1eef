package dev.switchyard.storage.identity;

/**
 * What one store asks of its node's memory.
 *
 * @param indexed how many identities its filters stand for
 * @param unindexedBytes what the tables and the screen of the others take
 */
public record MemoryUse(boolean leads, long indexed, long unindexedBytes) {
    public static final MemoryUse NONE = new MemoryUse(false, 0, 0);
}
