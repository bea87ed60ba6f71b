/** The node: gateway, sequencer and shard replicas. */
@NullMarked
package dev.keelson.server;

import org.jspecify.annotations.NullMarked;
