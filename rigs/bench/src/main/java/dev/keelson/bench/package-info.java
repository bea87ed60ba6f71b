/** Workloads and the demo. */
@NullMarked
package dev.keelson.bench;

import org.jspecify.annotations.NullMarked;
