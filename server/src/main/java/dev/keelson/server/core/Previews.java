package dev.keelson.server.core;

import dev.keelson.protocol.Write;
import dev.keelson.server.wire.PeerMessage.Preview;
import dev.keelson.server.wire.Staged;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Keeps {@link Preview}s until their commits are decided. Those that never are get pushed out. */
final class Previews {
  private final Long2ObjectLinkedOpenHashMap<List<Write>> oldestFirst =
      new Long2ObjectLinkedOpenHashMap<>();
  private final long capacityBytes;
  private long bytes;

  Previews(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  void add(Preview preview) {
    if (oldestFirst.putIfAbsent(preview.stageKey(), preview.writes()) == null) {
      bytes += Staged.weightOf(preview.writes());
    }
    while (bytes > capacityBytes) {
      bytes -= Staged.weightOf(oldestFirst.removeFirst());
    }
  }

  /** All writes of the commit with this key, if they have come. */
  @Nullable List<Write> take(long stageKey) {
    List<Write> writes = oldestFirst.remove(stageKey);
    bytes -= writes == null ? 0 : Staged.weightOf(writes);
    return writes;
  }
}
