package dev.keelson.server.gateway;

import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.PageQuery;
import dev.keelson.protocol.Version;
import dev.keelson.protocol.Write;
import dev.keelson.server.shard.ShardReader;
import dev.keelson.server.wire.PeerMessage.PagesAt;
import dev.keelson.server.wire.PeerMessage.ReadResult;
import dev.keelson.server.wire.PeerMessage.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Works out whether a commit's writes leave less data than they found, so that a full disk takes
 * them. It reads what they replace, but only until that outweighs what they add. So it never
 * fetches more bytes than the commit has. Roots count on neither side.
 */
final class Savings {
  /** What the store keeps beside each value, so that empty objects are not free. */
  private static final int OBJECT_BYTES = 12;

  private final ShardReader reader;
  private final long snapshot;
  private final List<Write> writes;
  private final Consumer<Boolean> then;

  /** What the writes add, less what those before {@link #next} replace. */
  private long growth;

  private int next;

  private Savings(ShardReader reader, long snapshot, List<Write> all, Consumer<Boolean> then) {
    this.reader = reader;
    this.snapshot = snapshot;
    this.then = then;
    writes = all.stream().filter(write -> Ids.page(write.id()) != Ids.ROOT_PAGE).toList();
    for (Write write : writes) {
      growth += write.kind() == Write.Kind.DELETE ? 0 : OBJECT_BYTES + write.value().length;
    }
  }

  /**
   * Tells whether writes, which ascend by id, shrink the data as of a snapshot. If a shard cannot
   * be read, they do not.
   */
  static void find(ShardReader reader, long snapshot, List<Write> writes, Consumer<Boolean> then) {
    new Savings(reader, snapshot, writes, then).readOn();
  }

  private void readOn() {
    if (growth < 0 || next == writes.size()) {
      then.accept(growth < 0);
      return;
    }
    int shard = Ids.shard(writes.get(next).id());
    List<PageQuery> queries = new ArrayList<>();
    for (Write write : writes.subList(next, Math.min(writes.size(), next + Limits.FETCH_PAGES))) {
      if (Ids.shard(write.id()) == shard) {
        queries.add(new PageQuery(Ids.page(write.id()), Ids.bit(write.id()), 0, false));
      }
    }
    reader.read(
        shard,
        new PagesAt(snapshot, queries),
        growth + 1,
        result -> onRead(result, next + queries.size()));
  }

  private void onRead(ReadResult result, int end) {
    if (result.status() != Status.OK) {
      then.accept(result.status() == Status.TOO_LARGE); // The values pass the growth.
      return;
    }
    for (Version version : result.versions()) {
      if (version.kind() == Version.Kind.WITHHELD) { // The answer was full.
        while (writes.get(next).id() != version.id()) {
          next++;
        }
        readOn();
        return;
      } else if (version.kind() == Version.Kind.VALUE) {
        growth -= OBJECT_BYTES + version.bytes().length;
      }
    }
    next = end;
    readOn();
  }
}
