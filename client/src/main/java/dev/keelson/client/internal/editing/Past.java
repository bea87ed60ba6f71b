package dev.keelson.client.internal.editing;

import dev.keelson.client.History;
import dev.keelson.client.Snapshot;
import dev.keelson.client.View;
import dev.keelson.client.internal.index.IndexId;
import dev.keelson.client.internal.index.Tree;
import java.util.LinkedHashMap;

/** A few snapshots of earlier commits, which are opened as they are needed. */
final class Past implements AutoCloseable {
  private static final int MOST_OPEN = 8;

  private final History history;
  private final LinkedHashMap<Long, Snapshot> open = new LinkedHashMap<>(16, 0.75f, true);

  Past(History history) {
    this.history = history;
  }

  /** It is good until a few others have been asked for. */
  View asOf(long commit) {
    Snapshot snapshot = open.computeIfAbsent(commit, history::asOf);
    if (open.size() > MOST_OPEN) {
      open.pollFirstEntry().getValue().close();
    }
    return snapshot;
  }

  Tree tree(IndexId index, long commit) {
    return new Tree(asOf(commit), index);
  }

  @Override
  public void close() {
    open.values().forEach(Snapshot::close);
    open.clear();
  }
}
