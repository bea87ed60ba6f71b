/** Holds a history against the promises, from the values that clients wrote and read. */
@NullMarked
package dev.keelson.torture.check;

import org.jspecify.annotations.NullMarked;
