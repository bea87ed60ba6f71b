package dev.keelson.server.node.disk;

import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tells the operator when the store's index outgrows the heap, before the heap runs out. */
final class IndexRoom {
  private static final Logger LOG = LoggerFactory.getLogger(IndexRoom.class);

  private final long heapBytes;
  private boolean warned;

  IndexRoom(long heapBytes) {
    this.heapBytes = heapBytes;
  }

  /**
   * Warns once past a quarter of the heap, and throws past half, which the rest of a node needs.
   */
  void check(long indexBytes) throws UnusableFolderException {
    if (indexBytes > heapBytes / 2) {
      throw new UnusableFolderException(describe(indexBytes) + " Its data is intact.");
    } else if (indexBytes > heapBytes / 4 && !warned) {
      warned = true;
      LOG.warn("{} The node stops if the index reaches half of the heap.", describe(indexBytes));
    }
  }

  private String describe(long indexBytes) {
    return "The store's index takes %d MiB, and the heap is %d MiB."
            .formatted(indexBytes >> 20, heapBytes >> 20)
        + " Start the node with more memory, or with KEELSON_JAVA_OPTS=-Xmx%dg."
            .formatted(Math.ceilDiv(8 * indexBytes, 1L << 30));
  }
}
