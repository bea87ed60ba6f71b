/**
 * The boundary between a node's logic and the machine that it runs on. The logic has no threads,
 * clocks or I/O of its own: a real node and the simulation each supply a {@code Host}.
 */
@NullMarked
package dev.keelson.server.host;

import org.jspecify.annotations.NullMarked;
