/** Fault injection and the history checker. */
@NullMarked
package dev.keelson.torture;

import org.jspecify.annotations.NullMarked;
