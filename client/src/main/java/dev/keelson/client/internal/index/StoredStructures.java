package dev.keelson.client.internal.index;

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
    return new StoredSums(view).total(id);
  }

  @Override
  public void add(long sum, long amount) {
    new StoredSums(view).add(sum, amount);
  }

  @Override
  public void deleteSum(long id) {
    new StoredSums(view).delete(id);
  }
}
