package dev.switchyard.storage.identity;

/** Stored fingerprints, which any thread may search. */
interface Haystack {
    /** @throws DamagedFileException also if the file has been deleted since the search was planned */
    boolean contains(long high, int low, OpenFiles files);
}
