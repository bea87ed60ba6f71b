package dev.keelson.client.internal.txn;

import dev.keelson.client.View;
import dev.keelson.client.internal.cache.Cursor;
import dev.keelson.client.internal.table.MemberWrites;
import dev.keelson.client.internal.table.Membership;
import dev.keelson.client.internal.table.TableReader;
import dev.keelson.client.internal.table.Upkeep;
import dev.keelson.client.internal.view.BaseView;
import dev.keelson.protocol.Write;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Is told of every write of a transaction, whichever layer or tool makes it, and works out the
 * {@link Upkeep} that tables need for them. Guarded by the view's lock, which the public methods
 * and what they return take themselves.
 */
public final class TableHook {
  /** What a write knows of the value that it replaces. */
  enum Replaced {
    ORDINARY,
    OF_A_TABLE,
    UNSEEN;

    /** An object that is not read may have joined a table by the time of the commit. */
    static Replaced at(Cursor at, boolean isBlind) {
      if (at.length == Cursor.WITHHELD) {
        return UNSEEN;
      } else if (Membership.concernsTables(at.bytes, at.offset, at.offset + at.length)) {
        return OF_A_TABLE;
      }
      return isBlind ? UNSEEN : ORDINARY;
    }
  }

  private final BaseView view;
  private final TxLock lock;
  private final WriteSet writes;
  private final CommittedValues committed;

  /** Null while no write may need upkeep, as in most transactions. */
  private @Nullable TableWrites noted;

  /** Whether the upkeep has been done, or is not wanted. */
  private boolean isDisabled;

  TableHook(BaseView view, TxLock lock, WriteSet writes, CommittedValues committed) {
    this.view = view;
    this.lock = lock;
    this.writes = writes;
    this.committed = committed;
  }

  /** Follows a write that has joined the write set. */
  void onWrite(long id, Replaced replaced, byte[] value) {
    boolean isConcerned =
        replaced == Replaced.OF_A_TABLE
            || Membership.concernsTables(value, 0, value.length)
            || (noted != null && noted.concerned.contains(id));
    if (!isDisabled && (isConcerned || replaced == Replaced.UNSEEN)) {
      noted = noted == null ? new TableWrites() : noted;
      (isConcerned ? noted.concerned : noted.unseen).add(id);
      noted.add(id, Objects.requireNonNull(writes.get(id)).value());
    }
  }

  /** Whether any write may need upkeep. Unlike {@link #needsUpkeep}, it reads nothing. */
  boolean mayNeedUpkeep() {
    return noted != null;
  }

  boolean needsUpkeep() {
    return noted != null && needUpkeep(noted);
  }

  /** Forgets the writes so far, and ignores those that follow. */
  void disable() {
    isDisabled = true;
    noted = null;
  }

  /**
   * Disables it, and returns the upkeep that the writes need, if any.
   *
   * @param isUndo whether the values are ones that the objects have had
   */
  @Nullable Upkeep finish(boolean isUndo) {
    TableWrites written = noted;
    disable();
    return written != null && needUpkeep(written) ? upkeep(written, view, isUndo) : null;
  }

  /**
   * The upkeep that an edit's writes would need now, but for the blind ones: looking beneath one
   * would make it a read.
   *
   * @param nodes reads the nodes of indexes
   */
  Optional<Upkeep> preview(Supplier<View> nodes) {
    TableWrites written = noted;
    if (written == null) {
      return Optional.empty();
    }
    written.concerned.removeIf(
        id -> Objects.requireNonNull(writes.get(id)).kind() == Write.Kind.BLIND);
    return written.concerned.isEmpty()
        ? Optional.empty()
        : Optional.of(upkeep(written, nodes.get(), false));
  }

  /** Reads members through a view of the transaction, without the writes that it makes later. */
  public TableReader.Values membersAsOfNow(View members) {
    int writesSoFar = countWrites();
    return id -> {
      long outer = view.viewLock.acquire();
      try {
        TableWrites written = noted;
        if (written == null || !written.hasChangedAfter(id, writesSoFar)) {
          return members.get(id);
        } else if (written.valueAfter(id, writesSoFar) instanceof byte[] value) {
          return value;
        }
        return writes.created().contains(id) ? null : committed.read(id);
      } finally {
        view.viewLock.holder = outer;
      }
    };
  }

  /** Tells the members that have been written, without those that are first written later. */
  public LongPredicate writtenAsOfNow() {
    int writesSoFar = countWrites();
    return id -> lock.call(() -> noted != null && noted.valueAfter(id, writesSoFar) != null);
  }

  public List<MemberWrites> memberWrites() {
    return lock.call(() -> noted == null ? List.of() : List.of(noted.members));
  }

  private int countWrites() {
    return lock.call(() -> noted == null ? 0 : noted.count());
  }

  /** Unseen values are fetched only in a database that has tables. */
  private boolean needUpkeep(TableWrites written) {
    if (!written.unseen.isEmpty() && view.root(Upkeep.ROOT).isPresent()) {
      written.concerned.addAll(written.unseen);
    }
    written.unseen.clear();
    return !written.concerned.isEmpty();
  }

  private Upkeep upkeep(TableWrites written, View nodes, boolean isUndo) {
    Upkeep upkeep = new Upkeep(nodes);
    for (long id : written.concerned) {
      Write write = Objects.requireNonNull(writes.get(id));
      byte[] before = writes.created().contains(id) ? null : committed.read(id);
      byte[] after = write.kind() == Write.Kind.DELETE ? null : write.value();
      if (!isUndo) {
        upkeep.checkAllowed(id, before, after, writes.created()::contains);
      }
      upkeep.add(id, before, after);
    }
    return upkeep;
  }
}
