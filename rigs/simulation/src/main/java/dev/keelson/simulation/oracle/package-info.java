/**
 * Judges what clients saw. Commit numbers serve only as a proposed serial order: every read, every
 * outcome and real time are then checked against that order.
 */
@NullMarked
package dev.keelson.simulation.oracle;

import org.jspecify.annotations.NullMarked;
