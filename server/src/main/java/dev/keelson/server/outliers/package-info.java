/**
 * Finds the nodes that are much slower than their peers, so that the cluster can work around them.
 * Each node compares itself with a few others and tells the leader only if it stands out. The
 * leader adds the nodes that have fallen silent, and tells everyone. All of it is advice: a wrong
 * judgement costs time, never a right answer.
 */
@NullMarked
package dev.keelson.server.outliers;

import org.jspecify.annotations.NullMarked;
