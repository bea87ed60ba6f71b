/** The drill of a second site, which has a cluster and a checker of its own. */
@NullMarked
package dev.keelson.torture.mirror;

import org.jspecify.annotations.NullMarked;
