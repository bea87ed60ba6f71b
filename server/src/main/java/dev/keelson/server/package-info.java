/**
 * The node: gateway, sequencer and shard replicas. None of it is an API for applications. The
 * command and the testkit use only the entry points that {@code ArchitectureTest} lists.
 */
@NullMarked
package dev.keelson.server;

import org.jspecify.annotations.NullMarked;
