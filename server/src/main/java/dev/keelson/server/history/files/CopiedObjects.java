package dev.keelson.server.history.files;

import dev.keelson.server.host.ObjectVisitor;
import dev.keelson.server.host.StoredObjects;
import java.util.List;

/**
 * A shard at one commit, read as a store snapshot from history files that have each object's
 * version then, and perhaps older ones. Releases up to 0.4.0 made such copies for pins.
 */
public record CopiedObjects(List<HistoryFile> files) implements StoredObjects {
  /** The shard at one of the commits that the files were copied for. */
  public PastObjects at(long number) {
    return new PastObjects(number, this, this, List.of(), List.of()).rewound(number, files);
  }

  @Override
  public void scan(long fromId, long toId, ObjectVisitor visitor) {
    scanNewer(fromId, toId, 0, visitor);
  }

  @Override
  public void scanNewer(long fromId, long toId, long since, ObjectVisitor visitor) {
    long[] lastId = {-1};
    MergedFiles.scan(
        files.stream().filter(file -> file.mayHold(fromId, toId, since, Long.MAX_VALUE)).toList(),
        fromId,
        Long.MAX_VALUE,
        toId,
        (id, number, bytes, offset, length) -> {
          boolean outdated = id == lastId[0];
          lastId[0] = id;
          return outdated || visitor.visit(id, number, bytes, offset, length);
        });
  }

  /** The files belong to the history. */
  @Override
  public void release() {}
}
