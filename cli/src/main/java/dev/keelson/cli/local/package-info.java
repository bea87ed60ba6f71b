/** Clusters of node processes on this machine, for trials and tests. */
@NullMarked
package dev.keelson.cli.local;

import org.jspecify.annotations.NullMarked;
