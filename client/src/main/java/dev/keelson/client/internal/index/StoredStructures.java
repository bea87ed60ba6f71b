package dev.keelson.client.internal.index;

import dev.keelson.client.NoSuchObjectException;
import dev.keelson.client.Transaction;
import dev.keelson.client.View;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/** Reads and changes the structures' own objects, at once. */
public final class StoredStructures implements Structures {
  private final View view;
  private final Map<IndexId, Tree> trees = new HashMap<>();

  public StoredStructures(View view) {
    this.view = view;
  }

  public static NoSuchObjectException missingSum(long id) {
    return new NoSuchObjectException("Sum#" + id + " was deleted or never existed");
  }

  @Override
  public Tree entries(IndexId index) {
    return trees.computeIfAbsent(index, unused -> new Tree(view, index));
  }

  /** Whether {@link #entries} has been asked for this index. */
  public boolean hasOpened(IndexId index) {
    return trees.containsKey(index);
  }

  @Override
  public void setBlindly(IndexId set, Object key, long id) {
    entries(set).change(new TreeMap<>(Map.of(key, id)));
  }

  @Override
  public long sum(long id) {
    Long value = view.get(id, StoredForms.installed().sums());
    if (value == null) {
      throw missingSum(id);
    }
    return value;
  }

  @Override
  public void add(long sum, long amount) {
    long total = Changes.plus(sum, sum(sum), amount);
    if (amount != 0) {
      ((Transaction) view).put(sum, StoredForms.installed().sums().encode(total));
    }
  }

  @Override
  public void deleteSum(long id) {
    sum(id);
    ((Transaction) view).delete(id);
  }
}
