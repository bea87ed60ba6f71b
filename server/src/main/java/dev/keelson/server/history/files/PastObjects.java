package dev.keelson.server.history.files;

import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Limits;
import dev.keelson.server.host.DamagedBlockException;
import dev.keelson.server.host.ObjectVisitor;
import dev.keelson.server.host.StoredObjects;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The store as it was at one commit, for reading on any thread.
 *
 * <p>A later store snapshot lists every id, since deleted ids are kept, and most of its objects
 * have not changed since. Only the others are looked for in the files, and then in an earlier store
 * snapshot. A scan shows such an object's later version first, so that the visitor, which must
 * leave that out, can bound its work.
 *
 * @param newest stands in for the later store snapshot where that has a page which was repaired
 *     since
 * @param patches in the order in which they are searched. The first version found that is not after
 *     the snapshot is the right one.
 * @param files searched next, in the same way
 * @param earlierAt the commit that the earlier store snapshot shows. The files may lack versions up
 *     to it, and have outdated ones from a time when the node had the shard before.
 */
public record PastObjects(
    long snapshot,
    StoredObjects later,
    StoredObjects newest,
    List<HistoryFile> patches,
    List<HistoryFile> files,
    StoredObjects earlier,
    long earlierAt)
    implements StoredObjects {
  @Override
  public void scan(long fromId, long toId, ObjectVisitor visitor) {
    scanNewer(fromId, toId, -1, visitor);
  }

  @Override
  public void scanNewer(long fromId, long toId, long since, ObjectVisitor visitor) {
    Finder finder = finder();
    long[] nextId = {fromId};
    ObjectVisitor rewinding =
        (id, number, bytes, offset, length) -> {
          boolean more =
              visitor.visit(id, number, bytes, offset, length)
                  && (number <= snapshot || finder.visit(id, visitor));
          nextId[0] = id + 1;
          return more;
        };
    try {
      later.scanNewer(fromId, toId, since, rewinding);
    } catch (DamagedBlockException e) {
      newest.scanNewer(nextId[0], toId, since, rewinding);
    }
  }

  /** Its parts belong to the history. */
  @Override
  public void release() {}

  public Finder finder() {
    return new Finder(this);
  }

  /** Finds objects that have changed since the snapshot, in ascending order of id. */
  public static final class Finder {
    private record Copy(long number, byte @Nullable [] value, int length) {}

    private final PastObjects past;
    private final @Nullable HistoryCursor[] cursors;

    // What is left of one page of the earlier store snapshot, without its large values.
    private final @Nullable Copy[] bySlot = new Copy[Ids.SLOTS];
    private long page = -1;

    private Finder(PastObjects past) {
      this.past = past;
      cursors = new HistoryCursor[past.patches.size() + past.files.size()];
    }

    /** Visits the object's version at the snapshot, if it had one. Returns whether to go on. */
    public boolean visit(long id, ObjectVisitor visitor) {
      int patches = past.patches.size();
      for (int i = 0; i < cursors.length; i++) {
        HistoryFile file = i < patches ? past.patches.get(i) : past.files.get(i - patches);
        if (file.mayHold(id, id + 1, 0, past.snapshot)) {
          HistoryCursor cursor = cursors[i];
          if (cursor == null) {
            cursor = new HistoryCursor(file);
            cursors[i] = cursor;
          }
          if (cursor.seek(id, past.snapshot) && cursor.id() == id) {
            return (i >= patches && isOutdated(id, cursor.number()))
                ? visitEarlier(id, visitor)
                : cursor.visit(visitor);
          }
        }
      }
      return visitEarlier(id, visitor);
    }

    private boolean isOutdated(long id, long number) {
      return number <= past.earlierAt && earlier(id) instanceof Copy copy && copy.number > number;
    }

    /** The object in the earlier store snapshot, unless that version is after the snapshot. */
    private @Nullable Copy earlier(long id) {
      if (Ids.page(id) != page) {
        Arrays.fill(bySlot, null);
        past.earlier.scan(id, Ids.of(Ids.page(id) + 1, 0), this::remember);
        page = Ids.page(id);
      }
      return (bySlot[Ids.slot(id)] instanceof Copy copy && copy.number <= past.snapshot)
          ? copy
          : null;
    }

    private boolean visitEarlier(long id, ObjectVisitor visitor) {
      if (!(earlier(id) instanceof Copy copy)) {
        return true;
      } else if (copy.value != null) {
        return visitor.visit(id, copy.number, copy.value, 0, copy.length);
      }
      boolean[] more = {true};
      past.earlier.scan(
          id,
          id + 1,
          (_, number, bytes, offset, length) -> {
            more[0] = visitor.visit(id, number, bytes, offset, length);
            return false;
          });
      return more[0];
    }

    private boolean remember(long id, long number, byte[] bytes, int offset, int length) {
      byte[] value =
          length > Limits.SMALL_OBJECT_BYTES
              ? null
              : Arrays.copyOfRange(bytes, offset, offset + Math.max(0, length));
      bySlot[Ids.slot(id)] = new Copy(number, value, length);
      return true;
    }
  }
}
