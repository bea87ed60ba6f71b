/** Conducts a run: worker processes, the servers' meters, the search for a rate, and the report. */
@NullMarked
package dev.keelson.bench.run;

import org.jspecify.annotations.NullMarked;
