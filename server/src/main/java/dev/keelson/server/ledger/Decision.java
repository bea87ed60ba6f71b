package dev.keelson.server.ledger;

import dev.keelson.protocol.Ids;
import dev.keelson.server.wire.Batch;
import dev.keelson.server.wire.Command;
import dev.keelson.server.wire.Staged;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * A committed transaction, with its commit number, the log's time, and the shards that it wrote in
 * ascending order.
 *
 * @param logged its writes, if they came in the log and are still there
 */
public record Decision(
    long number,
    long timeMillis,
    Command.Commit commit,
    int[] shards,
    Command.@Nullable Writes logged) {
  /** The decision for the commit at this place in a batch. */
  static Decision at(Batch batch, int place, long number) {
    Command.Commit commit = (Command.Commit) batch.commands().get(place);
    Command.Writes logged =
        place > 0 && batch.commands().get(place - 1) instanceof Command.Writes writes
            ? writes
            : null;
    return new Decision(number, batch.timeMillis(), commit, shardsOf(commit), logged);
  }

  /** A batch's decisions, which follow this commit number. */
  public static List<Decision> allIn(Batch batch, long afterNumber) {
    List<Decision> decisions = new ArrayList<>();
    for (int place = 0; place < batch.commands().size(); place++) {
      if (batch.commands().get(place) instanceof Command.Commit) {
        decisions.add(at(batch, place, afterNumber + decisions.size() + 1));
      }
    }
    return decisions;
  }

  /** The logged writes, as if they had been staged. They expire once the decision is applied. */
  public List<Staged> loggedParts() {
    return logged == null
        ? List.of()
        : Staged.split(commit.stageKey(), timeMillis, logged.writes());
  }

  /** Whether the log keeps its writes, because its shards may not have them yet. */
  public boolean isKept() {
    return logged != null && logged.kept();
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
