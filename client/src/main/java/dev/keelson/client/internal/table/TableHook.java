package dev.keelson.client.internal.table;

import dev.keelson.client.View;
import dev.keelson.client.internal.format.Membership;
import dev.keelson.client.internal.index.Additions;
import dev.keelson.client.internal.index.Changes;
import dev.keelson.client.internal.index.Structures;
import dev.keelson.client.internal.index.Tree;
import dev.keelson.client.internal.txn.CommitHook;
import dev.keelson.client.internal.txn.Tx;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Rights;
import dev.keelson.protocol.Write;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Is told of every write of a transaction, whichever layer or tool makes it, and works out the
 * {@link Upkeep} that tables need for them. It also keeps the {@link Additions} to sums and sets.
 * Guarded by the view's lock, which the public methods and what they return take themselves.
 */
public final class TableHook implements CommitHook, Structures.Holder {
  private final Tx tx;
  private @Nullable Additions additions;

  /** Null while no write may need upkeep, as in most transactions. */
  private @Nullable TableWrites noted;

  /** Whether the upkeep has been done, or is not wanted. */
  private boolean isDisabled;

  public TableHook(Tx tx) {
    this.tx = tx;
  }

  public static TableHook of(Tx tx) {
    return (TableHook) tx.hook();
  }

  @Override
  public Structures structures() {
    long outer = tx.viewLock.acquire();
    try {
      additions = additions == null ? new Additions(tx) : additions;
      return additions;
    } finally {
      tx.viewLock.holder = outer;
    }
  }

  TableReader tables() {
    return new TableReader(
        membersAsOfNow(tx),
        tx,
        TableReader.Scanner.of(index -> new Tree(tx, index)),
        tx::hasWritten,
        memberWrites());
  }

  @Override
  public boolean concerns(byte[] bytes, int from, int to) {
    return Membership.concernsTables(bytes, from, to);
  }

  @Override
  public void onWrite(Write write, Replaced replaced) {
    long id = write.id();
    byte[] value = write.value();
    boolean isConcerned =
        replaced == Replaced.CONCERNED
            || concerns(value, 0, value.length)
            || (noted != null && noted.concerned.contains(id));
    if (!isDisabled && (isConcerned || replaced == Replaced.UNSEEN)) {
      noted = noted == null ? new TableWrites() : noted;
      (isConcerned ? noted.concerned : noted.unseen).add(id);
      noted.add(id, value);
    }
  }

  /**
   * Says that the program which has just written this object reads times to the microsecond. Its
   * new unique keys must then differ from all others at that precision.
   */
  public void noteInMicroseconds(long id) {
    long outer = tx.viewLock.acquire();
    try {
      if (noted != null) {
        noted.inMicroseconds.add(id);
      }
    } finally {
      tx.viewLock.holder = outer;
    }
  }

  @Override
  public boolean mayHaveWork() {
    return noted != null || hasAdditions();
  }

  @Override
  public boolean hasWork() {
    return hasAdditions() || (noted != null && needUpkeep(noted));
  }

  private boolean hasAdditions() {
    return additions != null && additions.areWaiting();
  }

  @Override
  public Changes takeLateWrites() {
    return additions != null && additions.areWaiting() ? additions.take() : new Changes();
  }

  @Override
  public void disable() {
    isDisabled = true;
    noted = null;
  }

  @Override
  public void finish() {
    finish(false);
  }

  /**
   * No member may be written after this.
   *
   * @param isUndo whether the values are ones that the objects have had
   */
  public void finish(boolean isUndo) {
    TableWrites written = noted;
    tx.bypassHook();
    if (written != null && needUpkeep(written)) {
      upkeep(written, tx, isUndo).applyIn(tx);
    }
  }

  /**
   * The upkeep that an edit's writes would need now, but for the blind ones: looking beneath one
   * would make it a read.
   *
   * @param nodes reads the nodes of indexes
   */
  public Optional<Upkeep> preview(Supplier<View> nodes) {
    TableWrites written = noted;
    if (written == null) {
      return Optional.empty();
    }
    written.concerned.removeIf(
        id -> Objects.requireNonNull(tx.writeOf(id)).kind() == Write.Kind.BLIND);
    return written.concerned.isEmpty()
        ? Optional.empty()
        : Optional.of(upkeep(written, nodes.get(), false));
  }

  /** Reads members through a view of the transaction, without the writes that it makes later. */
  public TableReader.Values membersAsOfNow(View members) {
    int writesSoFar = countWrites();
    return id -> {
      long outer = tx.viewLock.acquire();
      try {
        TableWrites written = noted;
        if (written == null || !written.hasChangedAfter(id, writesSoFar)) {
          return tx.<byte @Nullable []>readingUnseen(() -> members.get(id));
        } else if (written.valueAfter(id, writesSoFar) instanceof byte[] value) {
          return value;
        }
        return tx.hasCreated(id) ? null : tx.replacedValue(id);
      } finally {
        tx.viewLock.holder = outer;
      }
    };
  }

  /** Tells the members that have been written, without those that are first written later. */
  public LongPredicate writtenAsOfNow() {
    int writesSoFar = countWrites();
    return id -> tx.locked(() -> noted != null && noted.valueAfter(id, writesSoFar) != null);
  }

  public List<MemberWrites> memberWrites() {
    return tx.locked(() -> noted == null ? List.of() : List.of(noted.members));
  }

  private int countWrites() {
    return tx.locked(() -> noted == null ? 0 : noted.count());
  }

  /** Unseen values are fetched only in a database that has tables. */
  private boolean needUpkeep(TableWrites written) {
    if (!written.unseen.isEmpty() && tx.root(Upkeep.ROOT).isPresent()) {
      written.concerned.addAll(written.unseen);
    }
    written.unseen.clear();
    return !written.concerned.isEmpty();
  }

  private Upkeep upkeep(TableWrites written, View nodes, boolean isUndo) {
    Upkeep upkeep = new Upkeep(nodes);
    upkeep.isInMicroseconds = written.inMicroseconds::contains;
    for (long id : written.concerned) {
      Write write = Objects.requireNonNull(tx.writeOf(id));
      byte[] before = tx.hasCreated(id) ? null : tx.replacedValue(id);
      byte[] after = write.kind() == Write.Kind.DELETE ? null : write.value();
      if (!isUndo) {
        upkeep.checkAllowed(id, before, after, tx::hasCreated);
        checkIsInAreaOf(Membership.tableOf(after), id);
      }
      upkeep.add(id, before, after);
    }
    return upkeep;
  }

  /** An index holds its members' keys, so whoever reads it must be allowed to read them. */
  private void checkIsInAreaOf(long table, long member) {
    Rights rights = tx.cache.knownRights();
    if (table != 0 && !rights.areaOf(Ids.shard(table)).equals(rights.areaOf(Ids.shard(member)))) {
      throw new IllegalArgumentException(
          "Object %d cannot be in Table#%d, which is in another area".formatted(member, table));
    }
  }
}
