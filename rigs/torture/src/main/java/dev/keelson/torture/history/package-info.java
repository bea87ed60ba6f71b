/** The record of what clients sent and got, and of the faults around them. */
@NullMarked
package dev.keelson.torture.history;

import org.jspecify.annotations.NullMarked;
