package dev.keelson.client.internal.index;

import dev.keelson.client.NoSuchObjectException;
import dev.keelson.client.Transaction;
import dev.keelson.client.UndoIncompleteException;
import dev.keelson.client.View;
import dev.keelson.client.internal.txn.Contention;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads and changes the objects of sums. A sum begins as one object, its <i>root</i>. The first
 * addition that finds that contested <i>spreads</i> it: it creates parts, and later additions each
 * change one of those. The total is that of the root and all parts.
 */
public final class StoredSums {
  /** They fill a page. */
  private static final int PARTS = 64;

  // While the root and every part are within these, the total fits a long.
  private static final long MOST_IN_ROOT = 1L << 62;
  private static final long MOST_IN_PART = MOST_IN_ROOT / 2 / PARTS;

  private final View view;
  private final StoredForms.Sums form = StoredForms.installed().sums();

  public StoredSums(View view) {
    this.view = view;
  }

  public static NoSuchObjectException missing(long id) {
    return new NoSuchObjectException("Sum#" + id + " was deleted or never existed");
  }

  private static boolean isSum(byte @Nullable [] value) {
    return value != null
        && StoredForms.ifInstalled().filter(forms -> forms.sums().isSum(value)).isPresent();
  }

  /** The parts that a value lists. None unless it is the root of a spread sum. */
  public static List<Long> partsIn(byte @Nullable [] value) {
    return value != null && isSum(value)
        ? StoredForms.installed().sums().decode(value).parts()
        : List.of();
  }

  /** Refuses while an undo has put back only some of what the total is about. */
  public long total(long id) {
    if (load(id).undoUnderWay().orElse(null) instanceof UnfinishedUndo undo) {
      throw new UndoIncompleteException(undo.commit(), id);
    }
    return storedTotal(id);
  }

  public long storedTotal(long id) {
    SumObject root = load(id);
    if (!root.parts().isEmpty()) {
      view.prefetch(root.parts().stream().mapToLong(part -> part).toArray());
    }
    long total = root.value();
    for (long part : root.parts()) {
      total = Changes.plus(id, total, loadAny(part).value());
    }
    return total;
  }

  public void add(long id, long amount) {
    SumObject root = load(id);
    if (amount == 0 || addToPart(root, amount)) {
      return;
    }
    long total = Changes.plus(id, storedTotal(id), amount);
    for (long part : root.parts()) {
      if (loadAny(part).value() != 0) {
        put(part, loadAny(part).withValue(0));
      }
    }
    boolean spreads =
        root.parts().isEmpty()
            && Contention.of(view) instanceof Contention tx
            && tx.isContested(id);
    List<Long> parts = spreads ? createParts(id) : root.parts();
    put(id, new SumObject(total, 0, parts, root.undone(), root.unfinished()));
  }

  public void setUndone(long id, List<Long> commits) {
    SumObject root = load(id);
    put(id, new SumObject(root.value(), 0, root.parts(), commits, root.unfinished()));
  }

  /** Says how far the undo of a commit has come, or given null that none is under way. */
  public void setUnfinished(long id, long commit, @Nullable UnfinishedUndo undo) {
    SumObject root = load(id);
    List<UnfinishedUndo> all =
        Stream.concat(
                root.unfinished().stream().filter(each -> each.commit() != commit),
                Stream.ofNullable(undo))
            .sorted(Comparator.comparingLong(UnfinishedUndo::toNote))
            .toList();
    if (!all.equals(root.unfinished())) {
      put(id, new SumObject(root.value(), 0, root.parts(), root.undone(), all));
    }
  }

  public void delete(long id) {
    storedTotal(id);
    load(id).parts().forEach(transaction()::delete);
    transaction().delete(id);
  }

  /** The root of a sum. Other languages give bare ids, which may be those of parts. */
  public SumObject load(long id) {
    SumObject found = loadAny(id);
    if (found.root() != 0) {
      throw new IllegalArgumentException(
          "Object %d is no sum, but a part of Sum#%d".formatted(id, found.root()));
    }
    return found;
  }

  private SumObject loadAny(long id) {
    SumObject found = view.get(id, form);
    if (found == null) {
      throw missing(id);
    }
    return found;
  }

  private boolean addToPart(SumObject root, long amount) {
    if (root.parts().isEmpty()
        || !isWithin(root.value(), MOST_IN_ROOT)
        || !isWithin(amount, MOST_IN_PART)
        || !(Contention.of(view) instanceof Contention tx)) {
      return false;
    }
    long id = root.parts().get(tx.choose(root.parts().size()));
    SumObject part = loadAny(id);
    if (!isWithin(part.value() + amount, MOST_IN_PART)) {
      return false;
    }
    put(id, part.withValue(part.value() + amount));
    return true;
  }

  private List<Long> createParts(long id) {
    byte[] zero = form.encode(new SumObject(0, id, List.of(), List.of(), List.of()));
    List<Long> parts = new ArrayList<>(List.of(transaction().createApart(zero, id)));
    while (parts.size() < PARTS) {
      parts.add(transaction().create(zero, parts.getLast()));
    }
    return parts;
  }

  private static boolean isWithin(long value, long most) {
    return -most <= value && value <= most;
  }

  private void put(long id, SumObject object) {
    transaction().put(id, form.encode(object));
  }

  private Transaction transaction() {
    return (Transaction) view;
  }
}
