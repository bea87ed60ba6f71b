/** Measurements of one client's cache. The module's README has the commands. */
@NullMarked
package dev.keelson.microbench;

import org.jspecify.annotations.NullMarked;
