/** The processes, the network between them, and the faults. */
@NullMarked
package dev.keelson.audit.cluster;

import org.jspecify.annotations.NullMarked;
