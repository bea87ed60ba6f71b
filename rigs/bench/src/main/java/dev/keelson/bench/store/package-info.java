/** What the benchmark needs of a database, so that all stores run the same workloads and checks. */
@NullMarked
package dev.keelson.bench.store;

import org.jspecify.annotations.NullMarked;
