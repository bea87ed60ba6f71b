/** The stored forms of indexes, sets, tables and sums, whose logic is in the client library. */
@NullMarked
package dev.keelson.objects.internal.structures;

import org.jspecify.annotations.NullMarked;
