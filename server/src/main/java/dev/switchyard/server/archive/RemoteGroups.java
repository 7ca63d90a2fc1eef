package dev.switchyard.server.archive;

import dev.switchyard.core.archive.ArchiveException;
import dev.switchyard.core.restore.Cutter;
import dev.switchyard.core.restore.GroupCall;
import dev.switchyard.core.restore.Reading;
import dev.switchyard.core.restore.StoredSnapshot;
import dev.switchyard.core.restore.UploadProgress;
import dev.switchyard.protocol.GroupId;
import dev.switchyard.server.control.ClusterLink;
import dev.switchyard.transport.Failures;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** The groups as a {@link Cutter} sees them, for cuts into one archive. */
final class RemoteGroups implements Cutter.Groups {
    /** A shorter upload is not worth a word. */
    private static final long LONG_UPLOAD_S = 5;

    private record Offer(GroupCall call, StoredSnapshot snapshot) {
        Offer orNewer(Offer next) {
            return next.call.equals(call) && next.snapshot.equals(call.getBase()) ? this : next;
        }
    }

    private final GroupCalls calls;
    private final ClusterLink link;
    private final String url;
    private final Consumer<String> waiting;

    /** The log time at which each upload that is under way should end. */
    private final Map<GroupId, Long> dueS = new ConcurrentHashMap<>();

    /** A replica gives each snapshot once, and those of all groups are never ready in the same try. */
    private final Map<GroupId, Offer> offers = new ConcurrentHashMap<>();

    /** Only its leader's snapshot is sure to reach to that leader's log. */
    private final Set<GroupId> trimmed = ConcurrentHashMap.newKeySet();

    /** @param waiting hears how long an upload will take, if it is long */
    RemoteGroups(GroupCalls calls, ClusterLink link, String url, Consumer<String> waiting) {
        this.calls = calls;
        this.link = link;
        this.url = url;
        this.waiting = waiting;
    }

    @Override
    public Supplier<Reading> read(GroupId group) {
        return awaited(calls.read(group));
    }

    /** Leaders change often, and another replica would upload a whole day of identities again. Cuts can do without a newer snapshot. */
    @Override
    public Supplier<StoredSnapshot> snapshot(GroupId group, long line, StoredSnapshot base) {
        GroupCall call = about(group).setLine(line).setBase(base).build();
        boolean stays = !trimmed.contains(group)
                && link.placement().getOrDefault(group, List.of()).contains(base.getNode());
        CompletableFuture<StoredSnapshot> answer = stays
                ? calls.snapshotOn(base.getNode(), call).exceptionally(unanswered -> base)
                : calls.snapshotOfLeader(call);
        return awaited(
                answer.thenApply(snapshot -> offers.merge(group, new Offer(call, snapshot), Offer::orNewer).snapshot));
    }

    @Override
    public Supplier<?> putEntries(GroupId group, long line, long afterIndex, long throughIndex) {
        GroupCall call = about(group)
                .setLine(line)
                .setAfterIndex(afterIndex)
                .setThroughIndex(throughIndex)
                .build();
        return awaited(untilUploaded(group, call));
    }

    private CompletableFuture<Boolean> untilUploaded(GroupId group, GroupCall call) {
        return calls.putEntries(call).thenCompose(progress -> {
            if (progress.getStage() == UploadProgress.Stage.DONE) {
                dueS.remove(group);
                trimmed.remove(group);
                return CompletableFuture.completedFuture(true);
            }
            long nowS = link.timeline().timeS();
            dueS.put(group, nowS + progress.getDueInS());
            long lastS = Collections.max(dueS.values());
            String why = "the nodes are uploading their state, which will take until " + Instant.ofEpochSecond(lastS)
                    + " or later";
            if (lastS - nowS >= LONG_UPLOAD_S) {
                waiting.accept(why);
            }
            if (progress.getStage() == UploadProgress.Stage.TRIMMED) {
                trimmed.add(group);
                throw ArchiveException.unreachable(why);
            }
            return untilUploaded(group, call);
        });
    }

    private GroupCall.Builder about(GroupId group) {
        return GroupCall.newBuilder().setGroup(group.value()).setUrl(url);
    }

    private static <T> Supplier<T> awaited(CompletableFuture<T> answer) {
        return () -> {
            try {
                return answer.join();
            } catch (CompletionException e) {
                throw e.getCause() instanceof ArchiveException own
                        ? own
                        : ArchiveException.unreachable(
                                String.valueOf(Failures.of(e).getMessage()));
            }
        };
    }
}
