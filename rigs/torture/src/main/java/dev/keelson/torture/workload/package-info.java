/** Workstations that use only the public client, and record all that they send and get. */
@NullMarked
package dev.keelson.torture.workload;

import org.jspecify.annotations.NullMarked;
