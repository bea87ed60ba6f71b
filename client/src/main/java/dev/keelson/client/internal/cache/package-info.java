/** The cached pages and their versions. It does no I/O and sends nothing. */
@NullMarked
package dev.keelson.client.internal.cache;

import org.jspecify.annotations.NullMarked;
