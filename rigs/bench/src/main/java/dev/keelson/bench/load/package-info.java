/** The load generator: workstations, their transactions, the checks, and what is recorded. */
@NullMarked
package dev.keelson.bench.load;

import org.jspecify.annotations.NullMarked;
