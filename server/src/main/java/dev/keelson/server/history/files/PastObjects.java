package dev.keelson.server.history.files;

import dev.keelson.protocol.Ids;
import dev.keelson.server.host.DamagedBlockException;
import dev.keelson.server.host.ObjectVisitor;
import dev.keelson.server.host.PageLookup;
import dev.keelson.server.host.ScanProgress;
import dev.keelson.server.host.StoredObjects;
import java.util.List;
import java.util.stream.Stream;

/**
 * The store as it was at one commit, for reading on any thread.
 *
 * <p>A later store snapshot lists every id, since deleted ids are kept, and most of its objects
 * have not changed since. Only the others are looked for in the files and in an earlier store
 * snapshot. A scan shows such an object's later version first, so that the visitor, which must
 * leave that out, can bound its work.
 *
 * @param newest stands in for the later store snapshot where that has a page which was repaired
 *     since
 */
public record PastObjects(
    long snapshot,
    StoredObjects later,
    StoredObjects newest,
    List<VersionFinder.Place> places,
    List<VersionFinder.Base> earlier)
    implements StoredObjects {
  /** An earlier commit, given files with the versions that it showed and this one does not. */
  public PastObjects rewound(long number, List<HistoryFile> replaced) {
    return new PastObjects(
        number,
        later,
        newest,
        Stream.concat(places.stream(), replaced.stream().map(VersionFinder.Place::of)).toList(),
        earlier);
  }

  @Override
  public void scan(long fromId, long toId, ObjectVisitor visitor) {
    scanNewer(fromId, toId, -1, visitor);
  }

  @Override
  public void scanNewer(long fromId, long toId, long since, ObjectVisitor visitor) {
    VersionFinder finder = new VersionFinder(places, earlier, _ -> Ids.ALL_SLOTS);
    ScanProgress rewinding =
        new ScanProgress(
            fromId,
            (id, number, bytes, offset, length) ->
                visitor.visit(id, number, bytes, offset, length)
                    && (number <= snapshot || finder.visit(id, snapshot, visitor)));
    try {
      later.scanNewer(fromId, toId, since, rewinding);
    } catch (DamagedBlockException e) {
      newest.scanNewer(rewinding.resumeAfter(e), toId, since, rewinding);
    }
  }

  @Override
  public void read(PageLookup lookup) {
    inPageOrder().read(lookup);
  }

  /**
   * The same objects for one thread, whose lookups are of ever higher pages. It keeps its place in
   * each file, and so reads no block twice.
   */
  public StoredObjects inPageOrder() {
    return new InPageOrder();
  }

  /** Its parts belong to the history. */
  @Override
  public void release() {}

  private final class InPageOrder implements StoredObjects {
    /** The slots of the page at hand that the finder is asked for. */
    private long changed;

    private final VersionFinder finder = new VersionFinder(places, earlier, _ -> changed);

    @Override
    public void read(PageLookup lookup) {
      Unchanged unchanged = new Unchanged(lookup, snapshot);
      try {
        later.read(unchanged);
      } catch (DamagedBlockException e) {
        if (unchanged.missing() != 0) {
          newest.read(unchanged);
        }
      }
      changed = unchanged.changed;
      for (long left = changed; left != 0; left &= left - 1) {
        finder.visit(Ids.of(lookup.page(), Long.numberOfTrailingZeros(left)), snapshot, lookup);
      }
    }

    @Override
    public void scan(long fromId, long toId, ObjectVisitor visitor) {
      PastObjects.this.scan(fromId, toId, visitor);
    }

    @Override
    public void release() {}
  }

  /** Passes on the versions up to a commit, and notes the slots that have later ones. */
  private static final class Unchanged implements PageLookup {
    private final PageLookup lookup;
    private final long snapshot;
    private long changed;

    Unchanged(PageLookup lookup, long snapshot) {
      this.lookup = lookup;
      this.snapshot = snapshot;
    }

    @Override
    public long page() {
      return lookup.page();
    }

    @Override
    public long missing() {
      return lookup.missing() & ~changed;
    }

    @Override
    public long since() {
      return lookup.since();
    }

    @Override
    public void giveUp() {
      lookup.giveUp();
    }

    @Override
    public boolean takesWithoutValue(long id, long number, int length) {
      return !passes(id, number) || lookup.takesWithoutValue(id, number, length);
    }

    @Override
    public boolean visit(long id, long number, byte[] bytes, int offset, int length) {
      if (passes(id, number)) {
        lookup.visit(id, number, bytes, offset, length);
      }
      return missing() != 0;
    }

    private boolean passes(long id, long number) {
      if (number > snapshot) {
        changed |= missing() & Ids.bit(id);
      }
      return (missing() & Ids.bit(id)) != 0;
    }
  }
}
