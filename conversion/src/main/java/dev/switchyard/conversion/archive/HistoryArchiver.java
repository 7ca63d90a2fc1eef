package dev.switchyard.conversion.archive;

import dev.switchyard.core.archive.ArchiveException;
import dev.switchyard.core.archive.ArchiveOwner;
import dev.switchyard.core.archive.ArchivedLog;
import dev.switchyard.core.archive.LogArchiver;
import dev.switchyard.core.archive.ObjectStore;
import dev.switchyard.core.backup.BackupFormat;
import dev.switchyard.core.backup.BackupRecord;
import dev.switchyard.core.backup.KeptWindows;
import dev.switchyard.core.worker.Build;
import dev.switchyard.protocol.Bytes;
import dev.switchyard.protocol.Encoder;
import dev.switchyard.protocol.Json;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Keeps an {@link ArchivedHistory} up to date. As with a {@link LogArchiver}, any number may run at once, and an exception ends one. */
public final class HistoryArchiver {
    /** Older cuts are deleted this often. As many are spared, for a restore that has begun with one. */
    private static final int CUTS_A_SWEEP = 64;

    /** The cluster, as a backup reads it. */
    public interface Source {
        /** Null while it has no history, or its ledger has yet to hear of a build that was caught. */
        @Nullable
        ClusterCut cut();

        /** Hands over the frames of the next windows, if there are any. It ends with a whole window. */
        void windows(long afterPosition, long throughPosition, Consumer<Bytes> frames);

        /** Empty if there are no more. */
        Bytes adjustments(long afterPosition, long throughPosition);

        /** Which windows have not expired by now. */
        KeptWindows kept();

        Bytes jar(String sha256);
    }

    private final ObjectStore store;
    private final ArchiveOwner owner;
    private final ArchivedHistory archive;
    private final Source source;
    private final Set<String> storedJars = new HashSet<>();
    private List<Build> builds = List.of();
    private long pages;
    private HistoryPage last = HistoryPage.NONE;
    private long cuts;
    private long throughS;
    private long deletedCuts;
    private long obsoleteCuts;

    public HistoryArchiver(ObjectStore store, ArchiveOwner owner, Source source) {
        this.store = store;
        this.owner = owner;
        this.source = source;
        archive = new ArchivedHistory(store, owner);
        goOnFromStored();
    }

    private void goOnFromStored() {
        deletedCuts = archive.cuts.oldest().orElse(0);
        cuts = archive.cuts.newest().orElse(-1) + 1;
        ClusterCut newest = cuts == 0 ? null : archive.cut(cuts - 1).cut();
        throughS = newest == null ? 0 : newest.timeline().timeS();
        builds = newest == null ? List.of() : newest.builds();
        pages = archive.pages.newest().orElse(-1) + 1;
        last = pages == 0 ? HistoryPage.NONE : archive.page(pages - 1);
        requireFirstPage();
    }

    /** A store that deletes objects by age takes this one before the others, and a restore needs them all. */
    private void requireFirstPage() {
        if (pages > 0 && archive.pages.oldest().orElse(-1) != 0) {
            throw ArchiveException.lasting("the oldest objects of " + store.locate("history/")
                    + " are gone, so nothing can be restored; name an empty place, where no rule deletes objects");
        }
    }

    /** The archive has every tick and epoch up to this time; 0 if it has no cut yet. */
    public long throughS() {
        return throughS;
    }

    /** Stores one more cut, after all that it names. */
    public void step() {
        ClusterCut cut = source.cut();
        if (cut == null) {
            return;
        }
        cut = cut.after(builds);
        owner.require(store);
        for (String jar : cut.jobs().jars()) {
            if (storedJars.add(jar) && !archive.jars.has(jar)) {
                archive.jars.put(source.jar(jar));
            }
        }
        if (copyPage(cut.start()) && archive.create(new ArchivedHistory.Stored(cuts, pages, cut, source.kept()))) {
            throughS = cut.timeline().timeS();
            builds = cut.builds();
            sweep(cut);
        } else {
            goOnFromStored();
        }
    }

    /** False if another writer has been quicker. */
    private boolean copyPage(BackupRecord.Start start) {
        Gathering page = new Gathering();
        for (long before = -1; before < page.windowsThrough; ) {
            before = page.windowsThrough;
            source.windows(before, start.history().position(), page::add);
        }
        for (long before = -1; before < page.adjustedThrough && page.adjustedThrough < start.adjustedThrough(); ) {
            before = page.adjustedThrough;
            page.add(source.adjustments(before, start.adjustedThrough()));
        }
        page.store();
        if (page.names.isEmpty()) {
            return true;
        }
        last = new HistoryPage(page.windowsThrough, page.adjustedThrough, page.names);
        return archive.pages.create(pages++, Json.encode(last), List.of());
    }

    private final class Gathering {
        final List<String> names = new ArrayList<>();
        private final Encoder blob = new Encoder();
        long windowsThrough = last.windowsThrough();
        long adjustedThrough = last.adjustedThrough();

        void add(Bytes frames) {
            for (BackupRecord record : BackupFormat.readFrames(frames)) {
                if (record instanceof BackupRecord.Sealed sealed) {
                    windowsThrough = sealed.header().position();
                } else if (record instanceof BackupRecord.Adjusted adjusted) {
                    adjustedThrough = adjusted.block().lastPosition();
                }
            }
            if (blob.putRaw(frames).size() >= BackupFormat.PAGE_BYTES) {
                store();
            }
        }

        void store() {
            if (blob.size() > 0) {
                names.add(archive.frames.put(blob.bytes()));
                blob.truncate(0);
            }
        }
    }

    /** A log that is behind needs an older cut. */
    private void sweep(ClusterCut cut) {
        if (++cuts % CUTS_A_SWEEP == 0) {
            requireFirstPage();
            storedJars.clear();
            long logsS = IntStream.range(
                            0, cut.timeline().routing().logs(cut.start().settings()))
                    .mapToObj(log -> new ArchivedLog(store, owner, log).newest())
                    .mapToLong(newest -> newest == null ? 0 : newest.throughS())
                    .reduce(throughS, Math::min);
            obsoleteCuts = archive.newestCutFor(logsS).orElse(0) - CUTS_A_SWEEP;
        }
        for (int i = 0; i < 2 && deletedCuts < obsoleteCuts; i++) {
            archive.cuts.delete(deletedCuts++);
        }
    }
}
