/** Tells how much of the heap a value takes. */
@NullMarked
package dev.keelson.client.internal.heap;

import org.jspecify.annotations.NullMarked;
