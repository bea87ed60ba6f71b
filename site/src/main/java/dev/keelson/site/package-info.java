/** A site node: one cache for all the workstations of a distant office. It is deterministic. */
@NullMarked
package dev.keelson.site;

import org.jspecify.annotations.NullMarked;
