package dev.keelson.peers.ignite;

import dev.keelson.bench.ship.Ship;
import dev.keelson.peers.Assembly;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Set;

/**
 * An assembly's entry in Ignite: its version, then the slots of its latest writes, newest first.
 */
record Header(byte[] bytes) {
  static final Header LOADED = new Header(new byte[Integer.BYTES]);

  int version() {
    return ByteBuffer.wrap(bytes).getInt();
  }

  /** The mask of the slots that may have changed since a version. */
  long changedSince(int known) {
    int behind = version() - known;
    if (behind > Assembly.RECENT_WRITES) {
      return -1L;
    }
    long mask = 0;
    for (int i = 0; i < behind; i++) {
      mask |= 1L << bytes[Integer.BYTES + i];
    }
    return mask;
  }

  Header afterWriting(Set<Long> objects) {
    ByteBuffer next = ByteBuffer.allocate(bytes.length + objects.size());
    next.putInt(version() + objects.size());
    objects.forEach(object -> next.put((byte) Ship.slotOf(object)));
    next.put(bytes, Integer.BYTES, bytes.length - Integer.BYTES);
    return new Header(
        Arrays.copyOf(
            next.array(), Math.min(next.capacity(), Integer.BYTES + Assembly.RECENT_WRITES)));
  }
}
