package dev.switchyard.protocol;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;

/** Names a replicated log: control, the ledger, one of its shards, a partition or an inbox. */
public record GroupId(int value) implements Comparable<GroupId> {
    public static final GroupId CONTROL = new GroupId(-2);
    public static final GroupId LEDGER = new GroupId(-1);
    private static final String PARTITION_PREFIX = "partition-";
    private static final String SHARD_PREFIX = "ledger-";
    private static final String INBOX_PREFIX = "inbox-";
    private static final int FIRST_SHARD = -3;
    private static final int FIRST_INBOX = -1_000_000_003;

    /** Every group's name matches it. */
    public static final String NAME_PATTERN = "control|ledger|(ledger|partition|inbox)-\\d{1,9}";

    public static GroupId ledgerShard(int shard) {
        return new GroupId(FIRST_SHARD - shard);
    }

    public static GroupId inbox(int inbox) {
        return new GroupId(FIRST_INBOX - inbox);
    }

    public static GroupId partition(int partition) {
        return new GroupId(partition);
    }

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    public static GroupId parse(String name) {
        if (!name.matches(NAME_PATTERN)) {
            throw new IllegalArgumentException(name + " is not control, ledger, ledger-N or partition-N");
        }
        return switch (name) {
            case "control" -> CONTROL;
            case "ledger" -> LEDGER;
            default -> {
                int number = Integer.parseInt(name.substring(name.indexOf('-') + 1));
                if (name.startsWith(INBOX_PREFIX)) {
                    yield inbox(number);
                }
                yield name.startsWith(SHARD_PREFIX) ? ledgerShard(number) : partition(number);
            }
        };
    }

    public boolean isLedgerShard() {
        return value <= FIRST_SHARD && !isInbox();
    }

    public boolean isInbox() {
        return value <= FIRST_INBOX;
    }

    /** Which inbox it is. */
    public int inbox() {
        return FIRST_INBOX - value;
    }

    /** Which shard of the ledger it is. */
    public int shard() {
        return FIRST_SHARD - value;
    }

    public boolean isPartition() {
        return value >= 0;
    }

    @Override
    public int compareTo(GroupId other) {
        return Integer.compare(value, other.value);
    }

    @JsonValue
    @Override
    public String toString() {
        if (isInbox()) {
            return INBOX_PREFIX + inbox();
        }
        if (isLedgerShard()) {
            return SHARD_PREFIX + shard();
        }
        return isPartition() ? PARTITION_PREFIX + value : equals(CONTROL) ? "control" : "ledger";
    }
}
