package dev.switchyard.server.inbox;

import dev.switchyard.client.BatchResult;
import dev.switchyard.core.inbox.Receipt;
import dev.switchyard.protocol.Verdict;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** An inbox's receipt, with the homes' verdicts on the events that it did not store. */
public final class StoredResult implements BatchResult {
    private static final String IN_DOUBT = "the node could not confirm that it is stored; send it again";

    private final Receipt receipt;
    private final long storeUs;
    private final int size;
    private final @Nullable BatchResult rest;

    /** The places in the batch of the events in {@link #rest}. */
    private final int[] others;

    /** @param rest null if all are stored, or in doubt */
    StoredResult(Receipt receipt, long storeUs, int size, @Nullable BatchResult rest) {
        this.receipt = receipt;
        this.storeUs = storeUs;
        this.size = size;
        this.rest = rest;
        others = IntStream.range(0, rest == null ? 0 : size)
                .filter(event -> !receipt.stored().get(event))
                .toArray();
    }

    /** How long the receipt took. */
    public long storeUs() {
        return storeUs;
    }

    /** The homes' part, if they had any. */
    public @Nullable BatchResult rest() {
        return rest;
    }

    private boolean isStored(int event) {
        return receipt.stored().get(event);
    }

    private int inRest(int event) {
        return Arrays.binarySearch(others, event);
    }

    @Override
    public int size() {
        return size;
    }

    @Override
    public Verdict verdict(int event) {
        return isStored(event) ? Verdict.STORED : rest == null ? Verdict.UNKNOWN : rest.verdict(inRest(event));
    }

    @Override
    public long loggedAtS(int event) {
        return isStored(event) || rest == null ? receipt.loggedByS() : rest.loggedAtS(inRest(event));
    }

    @Override
    public boolean wasInDoubt(int event) {
        return !isStored(event) && (rest == null || rest.wasInDoubt(inRest(event)));
    }

    @Override
    public boolean mayHaveCounted(int event) {
        return !isStored(event) && rest != null && rest.mayHaveCounted(inRest(event));
    }

    @Override
    public @Nullable String problem(int event) {
        return isStored(event) ? null : rest == null ? IN_DOUBT : rest.problem(inRest(event));
    }

    @Override
    public boolean overloaded() {
        return rest != null && rest.overloaded();
    }
}
