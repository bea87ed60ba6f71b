/** The benchmark's data: where everything is in the ship, and what an object holds. */
@NullMarked
package dev.keelson.bench.ship;

import org.jspecify.annotations.NullMarked;
