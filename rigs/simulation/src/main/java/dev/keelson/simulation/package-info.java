/** Seeded simulation of a whole cluster. */
@NullMarked
package dev.keelson.simulation;

import org.jspecify.annotations.NullMarked;
