/** Restores and rehearsals of restores, under clients that stay up. */
@NullMarked
package dev.keelson.torture.restore;

import org.jspecify.annotations.NullMarked;
