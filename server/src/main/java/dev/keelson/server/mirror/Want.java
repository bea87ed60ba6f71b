package dev.keelson.server.mirror;

import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Version;
import dev.keelson.protocol.Write;
import dev.keelson.server.ledger.Decision;
import dev.keelson.server.wire.Staged;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** One commit's writes to one shard, while a mirror gathers their values. */
final class Want {
  /** The values must outlast their decision, which has the same time. */
  private static final long EXPIRY_MARGIN_MILLIS = 1000;

  final Tail.Entry entry;
  final Decision decision;
  final int shard;

  /** The written objects, in ascending order. A decision names what it deletes by itself. */
  final long[] ids;

  private final List<Write> writes = new ArrayList<>();
  private boolean isEnded;

  Want(Tail.Entry entry, Decision decision, int shard) {
    this.entry = entry;
    this.decision = decision;
    this.shard = shard;
    ids = onShard(decision.commit().written()).toArray();
  }

  /** A guess, since the log has only the whole commit's size. */
  long bytesOfOneValue() {
    return 1 + ((long) decision.commit().kibibytes() << 10) / decision.size();
  }

  long bytes() {
    return bytesOfOneValue() * ids.length;
  }

  /** Whether nothing more need be fetched for it. */
  boolean isEnded() {
    return isEnded || entry.isPassed;
  }

  /** Its values cannot be had. The entry still lacks them. */
  void abandon() {
    isEnded = true;
  }

  void end() {
    isEnded = true;
    entry.lacking--;
  }

  void add(Version version) {
    writes.add(new Write(version.id(), Write.Kind.PUT, version.bytes()));
  }

  boolean isComplete() {
    return writes.size() == ids.length;
  }

  Staged asStaged() {
    List<Write> all =
        Stream.concat(
                writes.stream(),
                onShard(decision.commit().deleted())
                    .mapToObj(id -> new Write(id, Write.Kind.DELETE, new byte[0])))
            .sorted(Comparator.comparingLong(Write::id))
            .toList();
    long expiryMillis = decision.timeMillis() + EXPIRY_MARGIN_MILLIS;
    return new Staged(decision.commit().stageKey(), shard, expiryMillis, all);
  }

  private LongStream onShard(long[] all) {
    return Arrays.stream(all).filter(id -> Ids.shard(id) == shard);
  }
}
