package dev.keelson.server.history;

import it.unimi.dsi.fastutil.longs.LongList;

/** Something that one shard's history should have, and a {@link Fetch} brings. */
sealed interface Want {
  ShardHistory shard();

  /** The commits that lead up to a number, where the history breaks off after the horizon. */
  record Hole(ShardHistory shard, long number) implements Want {}

  /** A patch in place of what the horizon has left of a span. See {@link HeavySpans}. */
  record Tail(ShardHistory shard, Span span) implements Want {
    @Override
    public boolean isCompaction() {
      return true;
    }
  }

  /**
   * An {@link Archive} for these pinned commits, in ascending order.
   *
   * @param isCompaction whether the node can read them already, only at more cost in room
   */
  record Pinned(ShardHistory shard, LongList numbers, boolean isCompaction) implements Want {}

  /** The last checkpoint as an archive's base, in place of one that holds outdated data. */
  record NewerBase(ShardHistory shard, Archive archive) implements Want {
    @Override
    public boolean isCompaction() {
      return true;
    }
  }

  default boolean isCompaction() {
    return false;
  }

  /** Whether older history gives way to it where room is short. */
  default boolean displacesOlder() {
    return this instanceof Hole(ShardHistory shard, long number) && number > shard.displaced;
  }
}
