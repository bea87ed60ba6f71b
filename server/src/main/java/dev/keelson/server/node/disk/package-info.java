/**
 * A node's data folder: a write-ahead log for what is recent, and a store for what has been
 * checkpointed. Start at {@code Disk}.
 */
@NullMarked
package dev.keelson.server.node.disk;

import org.jspecify.annotations.NullMarked;
