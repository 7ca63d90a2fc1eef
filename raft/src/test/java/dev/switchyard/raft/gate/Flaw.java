package dev.switchyard.raft.gate;

/** Ways to break the gate on purpose, each of which the simulation must catch. */
enum Flaw {
    NONE,
    STARTS_OPEN,
    WAITS_FOR_NOBODY,
    VOTES_FOR_WORSE_LOGS,
    REUSES_TERMS,
    TRUSTS_ANY_DISK,
    NOTES_NO_ENTRIES,
    NOTES_NO_VOTES,
    TRUSTS_ANY_MACHINE,
    KEEPS_NO_RECORD,
    FENCES_NOBODY,
    STORES_NO_INCARNATIONS,
    SHUNS_NOBODY,
    VOUCHES_WITHOUT_THE_LOG,
    READMITS_WITHOUT_ITS_PARTNER,
    WITHDRAWS_ONLY_IN_MEMORY,
    TRUSTS_ANY_EXCLUSION_ON_DISK
}
