/** Splits each transaction's time into its hops and waits. */
@NullMarked
package dev.keelson.bench.hops;

import org.jspecify.annotations.NullMarked;
