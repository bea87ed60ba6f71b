/** Time, threads, networks and disks for real nodes and clients, all on one thread and one seed. */
@NullMarked
package dev.keelson.simulation.world;

import org.jspecify.annotations.NullMarked;
