/**
 * A node's versions: the recent ones in memory, the older ones in files, and the record of commits.
 * It keeps what the ledger's horizon and pins need, and fetches what it lacks of that from peers.
 */
@NullMarked
package dev.keelson.server.history;

import org.jspecify.annotations.NullMarked;
