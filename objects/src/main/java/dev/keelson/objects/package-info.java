/** Typed objects, with their indexes, tables, sets and sums. Start at {@link Keelson}. */
@NullMarked
package dev.keelson.objects;

import org.jspecify.annotations.NullMarked;
