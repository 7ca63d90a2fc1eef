package dev.switchyard.chaos.check;

import static dev.switchyard.chaos.check.Promise.FEED;

import dev.switchyard.chaos.history.Entry;
import dev.switchyard.chaos.history.Entry.FeedRead;
import dev.switchyard.chaos.history.Entry.Read;
import dev.switchyard.client.api.Changes.Change;
import dev.switchyard.protocol.Window;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Checks the pages of the feed of changes against each other, and against the reads of the windows that they name. */
record FeedCheck(Run run, Findings findings) {
    private record Sighting(long atUs, Change change) {}

    void check() {
        if (run.start.format() < Entry.FIRST_FORMAT_WITH_FEED) {
            return;
        }
        List<FeedRead> pages = run.all(FeedRead.class);
        NavigableMap<Long, Change> byPosition = new TreeMap<>();
        Map<Window, List<Sighting>> byWindow = new HashMap<>();
        for (FeedRead page : pages) {
            checkOrder(page);
            for (Change change : page.reply().changes()) {
                checkSame(byPosition.computeIfAbsent(change.position(), unused -> change), change);
                byWindow.computeIfAbsent(change.window(), unused -> new ArrayList<>())
                        .add(new Sighting(page.span().endUs(), change));
            }
        }
        pages.forEach(page -> checkNothingSkipped(page, byPosition));
        run.reads.forEach(read -> checkRead(read, byWindow.getOrDefault(read.window(), List.of())));
    }

    private void checkOrder(FeedRead page) {
        long position = page.after();
        for (Change change : page.reply().changes()) {
            findings.require(change.position() > position, FEED, "%s is out of order", page);
            position = change.position();
        }
        findings.require(page.reply().next() >= position, FEED, "%s leads back", page);
    }

    /** {@code as_of} is left out, since it advances without a change. */
    private void checkSame(Change first, Change change) {
        findings.require(
                first.window().equals(change.window())
                        && first.version() == change.version()
                        && first.sealed() == change.sealed(),
                FEED,
                "%s and %s have one position",
                first,
                change);
    }

    /** Only a sealed window keeps its position, so only its absence is a fault. */
    private void checkNothingSkipped(FeedRead page, NavigableMap<Long, Change> byPosition) {
        long next = Math.max(page.after(), page.reply().next());
        for (Change change : byPosition.subMap(page.after(), false, next, true).values()) {
            findings.require(
                    !change.sealed()
                            || page.reply().changes().stream().anyMatch(each -> each.position() == change.position()),
                    FEED,
                    "%s skips %s",
                    page,
                    change);
        }
    }

    private void checkRead(Read read, List<Sighting> sightings) {
        boolean listedSealed = false;
        for (Sighting sighting : sightings) {
            Change change = sighting.change();
            boolean behind = read.version() < change.version() || (change.sealed() && !read.sealed());
            if (behind && sighting.atUs() < read.span().beginUs()) {
                findings.require(false, FEED, "%s began after the feed gave %s", Run.describe(read), change);
            }
            listedSealed |= change.sealed() && change.version() == read.version();
        }
        if (read.sealed() && !read.rows().isEmpty() && !listedSealed) {
            findings.require(false, FEED, "the feed never listed %s", Run.describe(read));
        }
    }
}
