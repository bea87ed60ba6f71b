package dev.keelson.server.history;

import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Version;
import dev.keelson.server.history.files.VersionFinder;
import dev.keelson.server.host.ObjectVisitor;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;

/**
 * Gathers the newest of one object's versions, which may come in any order and more than once.
 * Whatever does not fit takes all older ones with it, so the result never skips a version.
 */
final class NewestVersions implements ObjectVisitor {
  private final long id;
  private final long through;
  private final int most;
  private final long maxBytes;
  private final TreeMap<Long, Version> byNumber = new TreeMap<>();
  private long after;
  private long bytes;

  /** Of the versions after one number and up to another. */
  NewestVersions(long id, long after, long through, int most, long maxBytes) {
    this.id = id;
    this.after = after;
    this.through = through;
    this.most = most;
    this.maxBytes = maxBytes;
  }

  /** Any thread may search. */
  void search(List<Generation> generations, List<VersionFinder.Place> places) {
    for (Generation generation : generations) {
      generation
          .chain(Ids.page(id))
          .walk(
              (visited, number, value, offset, length) -> {
                visit(visited, number, value, offset, length);
                return true; // A page's versions are in the order in which they were added.
              });
    }
    VersionFinder finder = new VersionFinder(places, List.of(), _ -> 0);
    for (long[] atMost = {through}; atMost[0] > after && byNumber.size() < through - after; ) {
      long bound = atMost[0];
      atMost[0] = 0;
      finder.visit(
          id,
          bound,
          (_, number, value, offset, length) -> {
            atMost[0] = number - 1;
            return visit(id, number, value, offset, length);
          });
    }
  }

  /** Returns whether an older version of the same object could still be wanted. */
  @Override
  public boolean visit(long visited, long number, byte[] value, int offset, int length) {
    if (visited != id || number <= after) {
      return false;
    } else if (number <= through && !byNumber.containsKey(number)) {
      byNumber.put(number, ObjectVisitor.copyOf(id, number, value, offset, length));
      bytes += Math.max(0, length);
      while (byNumber.size() > most || bytes > maxBytes) {
        Version oldest = Objects.requireNonNull(byNumber.pollFirstEntry()).getValue();
        bytes -= oldest.bytes().length;
        after = oldest.number();
      }
    }
    return true;
  }

  List<Version> newestFirst() {
    return List.copyOf(byNumber.descendingMap().values());
  }
}
