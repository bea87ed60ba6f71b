package dev.keelson.server.gateway.commit;

import dev.keelson.protocol.Ids;
import dev.keelson.protocol.ObjectSet;
import dev.keelson.protocol.Version;
import dev.keelson.server.wire.Saving;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * What a commit counts on to pass a full disk. Nearly all count on nothing.
 *
 * @param counted unread objects whose bytes make its room. They are validated as if read at {@code
 *     weighedAt}
 * @param busy those of {@link BusyObjects} whose bytes it tries to do without
 * @param roomyShards the shards that had room for it. Once it has lost a race, it counts on no
 *     object of theirs
 */
record RoomClaim(
    @Nullable Saving saving,
    ObjectSet counted,
    long weighedAt,
    ObjectSet busy,
    Set<Integer> roomyShards) {
  static RoomClaim none(ObjectSet busy) {
    return new RoomClaim(null, ObjectSet.EMPTY, Long.MAX_VALUE, busy, Set.of());
  }

  /** The claim of a commit that has proved to shrink the data. */
  RoomClaim proved(Savings.Proof proof, ObjectSet reads, Set<Integer> shardsWithRoom) {
    ObjectSet unread = proof.counted().without(reads);
    long number = unread.pageCount() == 0 ? Long.MAX_VALUE : proof.number();
    return new RoomClaim(proof.saving(), unread, number, busy, shardsWithRoom);
  }

  ObjectSet validatedWith(ObjectSet reads) {
    return counted.pageCount() == 0 ? reads : reads.with(counted);
  }

  /** The conflicts that end the commit. A counted object ends it only by being deleted. */
  List<Version> fatal(List<Version> conflicts) {
    return conflicts.stream()
        .filter(newer -> newer.kind() == Version.Kind.DELETED || !counted.contains(newer.id()))
        .toList();
  }

  /** What its next try should do without, now that these counted objects have changed. */
  ObjectSet unreliable(List<Version> changed) {
    LongStream needless =
        LongStream.of(counted.toArray()).filter(id -> roomyShards.contains(Ids.shard(id)));
    return ObjectSet.of(
        LongStream.concat(changed.stream().mapToLong(Version::id), needless).toArray());
  }
}
