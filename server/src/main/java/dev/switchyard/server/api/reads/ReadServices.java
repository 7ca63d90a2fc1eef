package dev.switchyard.server.api.reads;

import dev.switchyard.core.level.LevelCheckpoints;
import dev.switchyard.core.spill.RowFiles;
import dev.switchyard.protocol.Settings;
import dev.switchyard.server.ledger.LedgerClient;
import dev.switchyard.server.runtime.MemoryAccount;

/** What a node's reads of rows work with. */
public record ReadServices(
        LedgerClient ledger,
        Settings settings,
        LevelCheckpoints checkpoints,
        RowFiles files,
        MemoryAccount account,
        AmbiguousKeys ambiguousKeys) {}
