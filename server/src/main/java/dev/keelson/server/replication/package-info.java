/**
 * The sequencer's replicated log: Raft with pre-votes and single-node membership changes, plus a
 * gate that keeps a restarted node from counting until it has caught up. Nodes that do not vote
 * follow the log as learners, which is how the feed reaches them.
 */
@NullMarked
package dev.keelson.server.replication;

import org.jspecify.annotations.NullMarked;
