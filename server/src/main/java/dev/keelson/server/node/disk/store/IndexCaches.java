package dev.keelson.server.node.disk.store;

import dev.keelson.server.node.disk.io.ClockCache;

/**
 * What the store keeps in memory of its runs' indexes. Summaries have a cache of their own, so that
 * whole indexes, which are many times larger, never push them out.
 */
record IndexCaches(ClockCache whole, ClockCache summaries) {
  static IndexCaches within(StoreLimits limits) {
    return new IndexCaches(
        new ClockCache(limits.indexBytes()), new ClockCache(limits.indexBytes() / 2));
  }
}
