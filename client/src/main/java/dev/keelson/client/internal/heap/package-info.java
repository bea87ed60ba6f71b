/** Tells how much of the heap a value takes, and keeps that small. */
@NullMarked
package dev.keelson.client.internal.heap;

import org.jspecify.annotations.NullMarked;
