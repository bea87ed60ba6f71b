/** Keelson as a store, used only through its public client. */
@NullMarked
package dev.keelson.bench.keelson;

import org.jspecify.annotations.NullMarked;
