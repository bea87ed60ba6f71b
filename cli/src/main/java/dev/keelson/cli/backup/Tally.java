package dev.keelson.cli.backup;

import dev.keelson.protocol.Ids;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** What the batches of a backup file add up to so far. */
final class Tally {
  private final Map<Integer, Long> nextIds = new HashMap<>();
  private long objects;
  private long bytes;
  private final Set<Long> stages = new HashSet<>();
  private long stage = -1;

  /** How many stages have a section. */
  int stages() {
    return stages.size();
  }

  boolean hasStage(long commit) {
    return stages.contains(commit);
  }

  /** The commit of the stage that has begun last, or -1. */
  long stage() {
    return stage;
  }

  void begin(Section.Stage next) {
    stages.add(next.commit());
    stage = next.commit();
    nextIds.clear();
  }

  /** Deletions count too. */
  long objects() {
    return objects;
  }

  long bytes() {
    return bytes;
  }

  /** The lowest id that the shard's next batch may have. */
  long nextId(int shard) {
    return nextIds.getOrDefault(shard, Ids.firstOf(shard));
  }

  void add(Section.Changes changes) {
    stage = stages.isEmpty() ? Section.Stage.LAST : stage;
    for (Section.Item item : changes.items()) {
      bytes += item.value().length;
    }
    objects += changes.items().size() + changes.deleted().length;
    long[] ids = changes.ids();
    for (int i = 0; i < ids.length; i++) {
      if (i + 1 == ids.length || Ids.shard(ids[i + 1]) != Ids.shard(ids[i])) {
        nextIds.put(Ids.shard(ids[i]), ids[i] + 1);
      }
    }
  }
}
