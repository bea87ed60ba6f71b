/** Builds a second release from the sources, for rolling upgrades. */
@NullMarked
package dev.keelson.torture.upgrade;

import org.jspecify.annotations.NullMarked;
