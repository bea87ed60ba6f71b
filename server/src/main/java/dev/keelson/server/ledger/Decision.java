package dev.keelson.server.ledger;

import dev.keelson.protocol.Ids;
import dev.keelson.server.wire.Command;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.LongStream;

/**
 * A committed transaction, with its commit number, the log's time, and the shards that it wrote in
 * ascending order.
 */
public record Decision(long number, long timeMillis, Command.Commit commit, int[] shards) {
  public Decision(long number, long timeMillis, Command.Commit commit) {
    this(number, timeMillis, commit, shardsOf(commit));
  }

  public int size() {
    return commit.written().length + commit.deleted().length;
  }

  /** The ids that it wrote or deleted on one shard. */
  public long[] idsOn(int shard) {
    return LongStream.concat(Arrays.stream(commit.written()), Arrays.stream(commit.deleted()))
        .filter(id -> Ids.shard(id) == shard)
        .toArray();
  }

  public static int[] shardsOf(Command.Commit commit) {
    long[] written = commit.written();
    if (commit.deleted().length == 0
        && Ids.shard(written[0]) == Ids.shard(written[written.length - 1])) {
      return new int[] {Ids.shard(written[0])};
    }
    BitSet shards = new BitSet();
    for (long id : written) {
      shards.set(Ids.shard(id));
    }
    for (long id : commit.deleted()) {
      shards.set(Ids.shard(id));
    }
    int[] ascending = new int[shards.cardinality()];
    for (int i = 0, shard = -1; i < ascending.length; i++) {
      shard = shards.nextSetBit(shard + 1);
      ascending[i] = shard;
    }
    return ascending;
  }
}
