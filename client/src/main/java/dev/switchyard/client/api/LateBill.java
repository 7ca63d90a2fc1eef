package dev.switchyard.client.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What became of a page of late events that were sent again as a backfill.
 *
 * @param adjusted billed now
 * @param duplicate had counted already
 * @param mayHaveCounted stay refused, and listed
 * @param unknown got no verdict, and stay listed
 * @param next what to pass as {@code after} for the next page; null on the last
 * @param dropped as in {@link LateEvents}, as is {@code missingNodes}
 */
public record LateBill(
        long adjusted,
        long duplicate,
        long mayHaveCounted,
        long unknown,
        @Nullable String next,
        long dropped,
        List<String> missingNodes) {}
