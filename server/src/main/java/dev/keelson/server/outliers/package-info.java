/**
 * Finds the nodes that are much slower than their peers, so that the cluster can work around them.
 * Each node compares itself with a few others and tells the leader only if it stands out. The
 * leader adds the nodes that have fallen silent, and tells everyone. All of it is advice: a wrong
 * judgement costs time, never a right answer.
 *
 * <p>Ten times a second, a node sends its vitals to four peers: the lag of its core's timer, its
 * quickest round trip, its share of TCP retransmissions (on Linux only), its log's write latency,
 * and how late it applies the feed. It is an outlier once a figure has stayed above three times its
 * peers' median plus a margin. A node that is busy or has just started is given more time. An
 * outlier keeps its workstations if only its disk is slow, and nothing moves unless most nodes are
 * sound. Handovers become rarer if each new leader turns out slow too.
 */
@NullMarked
package dev.keelson.server.outliers;

import org.jspecify.annotations.NullMarked;
