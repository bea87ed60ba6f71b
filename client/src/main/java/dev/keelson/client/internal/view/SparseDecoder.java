package dev.keelson.client.internal.view;

import dev.keelson.client.Decoder;

/**
 * Decodes objects, such as an index's nodes, of whose many references a reader follows few, and
 * fetches those itself. So a miss of one brings nothing else along, until a view has had many such
 * misses.
 */
public interface SparseDecoder<T> extends Decoder<T> {}
