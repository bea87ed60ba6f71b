/**
 * What the library recognises in stored values, also in a program without the typed layer: the
 * nodes of indexes, sums, tables and their members, and its own bookkeeping.
 *
 * <p>{@code TypedBytes} is the client's only reader of CBOR. The packages beneath this one know
 * only ids and bytes, and ask through {@code ValueFormat}.
 */
@NullMarked
package dev.keelson.client.internal.format;

import org.jspecify.annotations.NullMarked;
