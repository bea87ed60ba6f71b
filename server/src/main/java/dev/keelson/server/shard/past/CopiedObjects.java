package dev.keelson.server.shard.past;

import dev.keelson.server.host.ObjectVisitor;
import dev.keelson.server.host.StoredObjects;
import java.util.List;

/** History files that have one version of each of a shard's objects, read as a store snapshot. */
public record CopiedObjects(List<HistoryFile> files) implements StoredObjects {
  @Override
  public void scan(long fromId, long toId, ObjectVisitor visitor) {
    for (HistoryFile file : files) {
      if (file.mayHold(fromId, toId, 0, Long.MAX_VALUE)) {
        HistoryCursor cursor = new HistoryCursor(file);
        for (boolean more = cursor.seek(fromId, Long.MAX_VALUE); more; more = cursor.next()) {
          if (cursor.id() >= toId || !cursor.visit(visitor)) {
            return;
          }
        }
      }
    }
  }

  /** The files belong to the history. */
  @Override
  public void release() {}
}
