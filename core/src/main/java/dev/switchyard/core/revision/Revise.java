package dev.switchyard.core.revision;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.switchyard.core.timeline.BucketSet;
import dev.switchyard.core.timeline.LevelPatch;
import dev.switchyard.core.worker.Build;
import dev.switchyard.protocol.Window;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A step of a correction, in the ledger's log. Any may be lost, or come twice or late. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "step")
@JsonSubTypes({
    @JsonSubTypes.Type(value = Revise.Begin.class, name = "begin"),
    @JsonSubTypes.Type(value = Revise.Stage.class, name = "stage"),
    @JsonSubTypes.Type(value = Revise.Swap.class, name = "swap"),
    @JsonSubTypes.Type(value = Revise.Drop.class, name = "drop"),
    @JsonSubTypes.Type(value = Revise.MendFailed.class, name = "mend_failed"),
    @JsonSubTypes.Type(value = Revise.Abandon.class, name = "abandon"),
    @JsonSubTypes.Type(value = Revise.HandOver.class, name = "hand_over"),
    @JsonSubTypes.Type(value = Revise.ConfirmLevels.class, name = "confirm_levels"),
    @JsonSubTypes.Type(value = Revise.ConfirmRestore.class, name = "confirm_restore"),
    @JsonSubTypes.Type(value = Revise.GiveUp.class, name = "give_up"),
    @JsonSubTypes.Type(value = Revise.OfWork.class, name = "of_work")
})
public sealed interface Revise {
    /**
     * Begins a {@link Draft}.
     *
     * @param draft unlike any other's
     * @param builds by version, those that compute it
     * @param asked null if the cluster mends by itself
     * @param levelPatch if set, it mends what followed that patch's late starts, and no backfills
     */
    record Begin(
            long draft,
            Cells cells,
            Map<String, String> builds,
            @Nullable Asked asked,
            @Nullable LevelPatch levelPatch) implements Revise {
        public Begin(long draft, Cells cells, Map<String, String> builds, @Nullable Asked asked) {
            this(draft, cells, builds, asked, null);
        }

        boolean mends(Order order) {
            return order.needsMending() && Objects.equals(order.levelPatch(), levelPatch);
        }
    }

    /**
     * Adds some bytes of a list of adjustments to a draft.
     *
     * @param slice counts the draft's from 0
     * @param changed with a list's last slice, the buckets in which it has adjustments; otherwise null
     * @param doneUntilS how far its pass has come
     */
    record Stage(
            long draft, int slice, byte[] bytes, @Nullable BucketSet changed, long doneUntilS) implements Revise {}

    /**
     * Ends a pass. The draft takes effect, unless it is overtaken, and then its next pass begins.
     *
     * @param pass counts from 1
     */
    record Swap(long draft, int pass) implements Revise {}

    /** Gives a draft up. Its order stays. */
    record Drop(long draft) implements Revise {}

    /** A step of the {@link Work} with that id, in one of its turns. It needs the third cluster version. */
    record OfWork(long work, long turn, WorkStep what) implements Revise {}

    /** Lets an operator abandon a recomputed window's order. */
    record MendFailed(Window window) implements Revise {}

    /** Withdraws the orders of some cells. */
    record Abandon(Asked asked) implements Revise {}

    /**
     * Gives some cells' later backfills to a build.
     *
     * @param owned as in {@link Head}
     */
    record HandOver(Asked asked, Head.@Nullable Owned owned) implements Revise {
        public HandOver(Asked asked) {
            this(asked, null);
        }

        /** What it makes, but for the number. */
        public Head head() {
            return new Head(0, asked.target, Build.versionOf(asked.build), asked.build).keptTo(owned);
        }
    }

    /** Records {@link Flaw#ofLostEntries} or {@link Flaw#ofRestore}. It needs the second cluster version. */
    record GiveUp(Flaw flaw) implements Revise {}

    /**
     * See {@link ConfirmedLevels}.
     *
     * @param judged the flaws that its sender saw; null before cluster version 2
     */
    record ConfirmLevels(long fromS, @Nullable List<Flaw> judged) implements Revise {
        boolean knowsOf(List<Flaw> flaws) {
            return judged == null || judged.containsAll(flaws);
        }
    }

    /** Ends the flaws of these causes that {@linkplain Flaw#awaitsWord await it}. It needs the second cluster version. */
    record ConfirmRestore(List<Flaw.Cause> causes) implements Revise {}

    /**
     * An operator's request.
     *
     * @param build empty for abandoning
     * @param sentS a log time from no later than its sending
     */
    record Asked(Target target, String build, long sentS) {
        /** One tenant's request must not end a restatement of all, since every other tenant would be held up. */
        public boolean yieldsTo(Draft draft) {
            Asked other = draft.plan().asked();
            return other != null && other.target.tenant() == null && target.tenant() != null && draft.rivals(this);
        }

        Map<String, String> builds() {
            return Map.of(Build.versionOf(build), build);
        }
    }
}
