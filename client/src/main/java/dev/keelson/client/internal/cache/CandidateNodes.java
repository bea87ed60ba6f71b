package dev.keelson.client.internal.cache;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongPredicate;

/**
 * The nodes of tables' indexes that have given a query only its candidates, so that it read members
 * to decide. When such a leaf changes, {@link ChangedIndexes} asks for its members, or the query
 * could not run offline. Any thread may add a node, and the rest needs the client's lock.
 */
public final class CandidateNodes {
  /** A view, whose queries add to the nodes of its cache. */
  public interface Holder {
    CandidateNodes candidateNodes();
  }

  private static final int NODE_BYTES = 64;
  private static final int FIRST_SWEEP = 1024;

  private final Set<Long> nodes = ConcurrentHashMap.newKeySet();
  private int sweepAt = FIRST_SWEEP;

  CandidateNodes() {}

  public void add(long node) {
    nodes.add(node);
  }

  /** For the cache file. */
  public long[] toArray() {
    return nodes.stream().mapToLong(id -> id).sorted().toArray();
  }

  boolean contains(long node) {
    return !nodes.isEmpty() && nodes.contains(node);
  }

  long bytes() {
    return (long) nodes.size() * NODE_BYTES;
  }

  void clear() {
    nodes.clear();
  }

  /** Forgets those that have left the cache, whenever their count has doubled. */
  void sweep(LongPredicate isCached) {
    if (nodes.size() >= sweepAt) {
      nodes.removeIf(node -> !isCached.test(node));
      sweepAt = FIRST_SWEEP + 2 * nodes.size();
    }
  }
}
