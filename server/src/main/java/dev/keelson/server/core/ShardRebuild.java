package dev.keelson.server.core;

import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Write;
import dev.keelson.server.history.files.DamagedHistoryException;
import dev.keelson.server.host.DamagedBlockException;
import dev.keelson.server.host.ObjectVisitor;
import dev.keelson.server.host.StoredObjects;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads a shard at one commit from several copies, each of which may be damaged anywhere. A range
 * that no copy can read to its end is halved, until what is left is the damage that they all share.
 */
final class ShardRebuild {
  /**
   * One copy of the shard.
   *
   * @param objects what a disk holds, or null for the empty shard
   * @param later the writes that came after that. Null if the objects are ahead of the commit, so
   *     that they show only what has not changed since
   */
  record Copy(@Nullable StoredObjects objects, @Nullable ShardChanges later) {}

  /** Carries the visitor's failure through a scan, which might take it for damage. */
  private static final class VisitorFailed extends RuntimeException {
    private static final long serialVersionUID = 1;

    final RuntimeException failure;

    VisitorFailed(RuntimeException failure) {
      this.failure = failure;
    }
  }

  private final List<Copy> copies;
  private final List<ShardChanges> changes;
  private final long commitNumber;
  private final Salvage.Visitor visitor;

  /** Only what has changed after this commit is wanted, or {@link Salvage#NOTHING}. */
  private long since;

  /** Everything below it has been visited. */
  private long nextId;

  /** Whether a copy has failed in a block, whose neighbours in its page may be sound. */
  private boolean failedInBlock;

  /** The changes all end at the commit, and are tried for what no copy can read. */
  ShardRebuild(
      List<Copy> copies, List<ShardChanges> changes, long commitNumber, Salvage.Visitor visitor) {
    this.changes = changes;
    this.copies = copies;
    this.commitNumber = commitNumber;
    this.visitor = visitor;
  }

  /** Visits at least what has changed after a commit, from one id up to but without another. */
  void run(long after, long fromId, long toId) {
    since = after;
    nextId = fromId;
    try {
      readUpTo(toId);
    } catch (VisitorFailed e) {
      throw e.failure;
    }
  }

  private void readUpTo(long toId) {
    while (nextId < toId) {
      long fromId = nextId;
      failedInBlock = false;
      if (copies.stream().anyMatch(copy -> read(copy, toId)) || nextId > fromId) {
        continue;
      }
      long middle = middleOf(fromId, toId, failedInBlock);
      if (middle > fromId) {
        readUpTo(middle);
      } else {
        giveUpTo(toId);
      }
    }
  }

  /** Where to halve a range that has damage, or its start if no part of it can be sound. */
  static long middleOf(long fromId, long toId, boolean failedInBlock) {
    long pages = Ids.page(toId - 1) - Ids.page(fromId) + 1;
    if (pages > 1) {
      return Ids.of(Ids.page(fromId) + pages / 2, 0);
    }
    return failedInBlock ? (fromId + toId) >>> 1 : fromId;
  }

  /** Only what was written after a copy was stored can still be known. */
  private void giveUpTo(long toId) {
    while (nextId < toId) {
      Write first = null;
      for (ShardChanges some : changes) {
        try {
          if (some.first(nextId, first == null ? toId : first.id()) instanceof Write write) {
            first = write;
          }
        } catch (DamagedHistoryException e) {
          // What only these could tell is reported as lost.
        }
      }
      long end = first == null ? toId : first.id();
      if (end > nextId) {
        visitor.onLost(nextId, end - 1);
      }
      nextId = end;
      if (first != null) {
        visit(first);
      }
    }
  }

  /** Returns whether it got to the end. */
  private boolean read(Copy copy, long toId) {
    boolean[] isAhead = {false};
    ObjectVisitor reader =
        (id, number, bytes, offset, length) -> {
          if (number <= commitNumber) {
            visitLater(copy, id + 1);
            if (id >= nextId && number > since) {
              visit(
                  id,
                  length == ObjectVisitor.DELETED
                      ? null
                      : Arrays.copyOfRange(bytes, offset, offset + length));
            }
            nextId = Math.max(nextId, id + 1);
          } else if (copy.later == null) {
            isAhead[0] = true;
          }
          return !isAhead[0];
        };
    try {
      if (copy.objects != null && copy.later != null && since == Salvage.NOTHING) {
        copy.objects.scanLive(nextId, toId, reader);
      } else if (copy.objects != null) {
        // What it has deleted may have been live.
        copy.objects.scanNewer(nextId, toId, since, reader);
      }
      visitLater(copy, toId);
    } catch (DamagedBlockException e) {
      failedInBlock |= e.page() != DamagedBlockException.MANY_PAGES;
      return false;
    } catch (DamagedHistoryException e) {
      failedInBlock |= copy.later == null || !copy.later.failsThroughout(nextId, toId);
      return false;
    }
    if (isAhead[0]) {
      failedInBlock = true;
      return false;
    }
    nextId = toId;
    return true;
  }

  private void visitLater(Copy copy, long toId) {
    while (copy.later != null && copy.later.first(nextId, toId) instanceof Write write) {
      visit(write);
    }
  }

  private void visit(Write write) {
    visit(write.id(), write.kind() == Write.Kind.DELETE ? null : write.value());
    nextId = write.id() + 1;
  }

  private void visit(long id, byte @Nullable [] value) {
    try {
      if (value != null) {
        visitor.visit(id, value);
      } else if (since != Salvage.NOTHING) {
        visitor.onDeleted(id);
      }
    } catch (RuntimeException e) {
      throw new VisitorFailed(e);
    }
  }
}
