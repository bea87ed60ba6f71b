/** Reverses a commit: objects by value, indexes by entry, sums by amount and roots by name. */
@NullMarked
package dev.keelson.client.internal.undo;

import org.jspecify.annotations.NullMarked;
