/** A model of how much load a cluster carries, with the real code on simulated hardware. */
@NullMarked
package dev.keelson.simulation.capacity;

import org.jspecify.annotations.NullMarked;
