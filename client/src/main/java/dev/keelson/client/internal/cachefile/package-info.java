/** Keeps the cache on disk from one start of the client to the next. */
@NullMarked
package dev.keelson.client.internal.cachefile;

import org.jspecify.annotations.NullMarked;
