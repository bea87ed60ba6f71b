package dev.keelson.server.shard;

import dev.keelson.server.host.DiskSpace;
import java.util.LinkedHashMap;
import java.util.Objects;
import java.util.SequencedMap;

/**
 * What a full disk has let commits add because they delete more on other nodes. Without that, a
 * program whose deletions also write an audit entry could not make room where all nodes are full.
 */
final class Loans {
  /** More than can be undecided at once on a full disk, as a rule. One beyond is charged twice. */
  private static final int REMEMBERED = 4096;

  /** By stage key, oldest first. A commit comes once for each of its shards and pieces. */
  private final SequencedMap<Long, Long> recent = new LinkedHashMap<>();

  private long lentBytes;

  /** Whether a commit may add so much to this node. */
  boolean admit(long key, long bytes, DiskSpace space) {
    if (bytes == 0 || recent.containsKey(key) || space.couldHold(bytes)) {
      return true;
    } else if (lentBytes + bytes > space.lendableBytes()) {
      return false;
    }
    lentBytes += bytes;
    recent.put(key, bytes);
    if (recent.size() > REMEMBERED) {
      recent.pollFirstEntry();
    }
    return true;
  }

  /** The commit will not happen. */
  void cancel(long key) {
    lentBytes -= Objects.requireNonNullElse(recent.remove(key), 0L);
  }

  /** Once the disk has room for all that it lent, it may lend as much again. */
  void review(DiskSpace space) {
    if (lentBytes > 0 && space.couldHold(lentBytes)) {
      lentBytes = 0;
      recent.clear();
    }
  }
}
