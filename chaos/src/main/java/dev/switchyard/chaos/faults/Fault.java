package dev.switchyard.chaos.faults;

/** The kinds of fault. Each ends by itself, and stays within what the contract allows to fail. */
public enum Fault {
    KILL,
    KILL_TWO,
    KILL_ALL,
    KILL_WORKERS,
    FREEZE,
    /** For 70 s: past every timeout, and long enough for a spare node to take its replicas. */
    LONG_FREEZE,
    FREEZE_ALL,
    /** One node stands still for 200 ms of each second. It must give up its leaders, and status must name it. */
    STUTTER,
    /** One node from all others, while clients still reach it. */
    CUT,
    ONE_WAY_CUT,
    /** One pair of nodes, which both still reach the rest. */
    PAIR_CUT,
    ONE_WAY_PAIR_CUT,
    /** The Java client from one node, which its peers still reach. */
    CLIENT_CUT,
    EMPTY_DISK,
    OLD_DISK,
    /** Only two replicas hold the newest events. One of them comes back old while the other is away. */
    OLD_DISK_ALONE,
    /** The node is drained, and comes back with the replicas that it has given up. */
    OLD_DISK_AFTER_MOVE,
    /** One node is away until it is voted out. Another then comes back old or empty, and must go on without it. */
    OLD_DISK_BESIDE_DEAD,
    /** A node that was voted out returns just as another is cut off. */
    TRADING_PLACES,
    TORN_LOGS,
    FLIPPED_LOGS,
    /** In any of a node's files: snapshots, identities, jars and the rest. */
    FLIPPED_FILES,
    /** Every write that would extend a file fails. The node must wait for room, and not exit. */
    FULL_DISK,
    /** The same on two or three nodes at once, so that no peer makes up for what they lose. */
    FULL_DISKS,
    /** The node comes back with memory for next to no identities. Its logs must move to the others, if there are three. */
    LITTLE_MEMORY,
    /** The node can open no further file or connection. */
    NO_DESCRIPTORS,
    /** One node's clock is 90 s off, also while another is down. */
    CLOCK_SKEW,
    /** A sender makes 300,000 rows in one window. */
    HOSTILE_TENANT,
    /** Readers ask one node for such a window, and do not read the replies. */
    STALLED_READERS,
    /** The version with the most buckets fails in one of many ways, and is then patched. */
    HOSTILE_JOB
}
