package dev.keelson.server.gateway.commit;

import dev.keelson.server.ledger.LedgerView;
import dev.keelson.server.support.AgentContext;

/** What all of one gateway's commits share. Each part keeps its own state. */
record CommitPath(
    AgentContext context,
    LogView log,
    LedgerView feed,
    CommitTable table,
    Intents intents,
    CommitWindow window,
    CommitRoute route,
    Stager stager,
    BulkStager bulkStager,
    StagingTimeout patience,
    Affinity affinity,
    Conflicts conflicts) {}
