/** Puts a node's logic together: the log, the sequencer, the shards and the gateway. */
@NullMarked
package dev.keelson.server.core;

import org.jspecify.annotations.NullMarked;
