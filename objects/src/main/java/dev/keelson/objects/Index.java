package dev.keelson.objects;

import dev.keelson.client.internal.index.Entry;
import dev.keelson.client.internal.index.KeyRange;
import dev.keelson.objects.internal.codec.ObjectCodec;
import dev.keelson.objects.internal.structures.NodeCodec;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A persistent sorted map from keys to references, such as part numbers to parts.
 *
 * <p>It is a B+tree of ordinary objects, so it is cached and serializable like them. Looking up a
 * key or a range reads the leaves where its entries are or would be, which covers phantoms. Writers
 * conflict only if they meet in one leaf, or one splits or merges a node on the other's path. For
 * that reason the size is stored nowhere: count {@link #entries} instead. An {@linkplain
 * ObjectEditingSession editing session} and an undo go by keys, not by leaves.
 *
 * <p>This is a handle, like a {@link Ref}: it outlives transactions, and can be a field or a root.
 *
 * <p>Ever-growing keys, such as times, all share the last leaf. For a key with several parts, join
 * them into a string. If a change to an index throws half-way, its transaction can no longer
 * commit.
 *
 * @param <K> {@code String} (up to 1,024 characters), a number, a {@code UUID} or a {@code
 *     java.time} value, in its natural order
 * @param <V> the type of the objects that it refers to
 */
public final class Index<K extends Comparable<? super K>, V> implements Handle {
  private final NodeCodec nodes;
  private final ObjectCodec<V> values;
  private final long root;

  Index(NodeCodec nodes, ObjectCodec<V> values, long root) {
    this.nodes = nodes;
    this.values = values;
    this.root = root;
  }

  @Override
  public long id() {
    return root;
  }

  ObjectCodec<V> values() {
    return values;
  }

  /** The reference under this key, if any. */
  public Optional<Ref<V>> get(ObjectView view, K key) {
    Objects.requireNonNull(key, "key");
    long id = view.withStructures(this, all -> all.entries(nodes.index(root)).get(key));
    return id == Entry.NONE ? Optional.empty() : Optional.of(new Ref<>(values, id));
  }

  /** Adds or replaces an entry, and returns the reference that was there. */
  public Optional<Ref<V>> put(ObjectTransaction tx, K key, Ref<V> value) {
    try (var held = tx.guard.lock()) {
      Optional<Ref<V>> before = get(tx, key);
      putAll(tx, Map.of(key, value));
      return before;
    }
  }

  /**
   * Adds or replaces many entries, writing each node once. This is the fast way to load.
   *
   * <p>Give it about 100,000 entries per transaction, in key order if possible.
   */
  public void putAll(ObjectTransaction tx, Map<K, Ref<V>> entries) {
    NavigableMap<Object, Long> changes = new TreeMap<>();
    entries.forEach(
        (key, value) -> {
          nodes.checkKey(key);
          if (changes.put(key, value.id()) != null) {
            throw new IllegalArgumentException(
                changes.floorKey(key) + " and " + key + " are the same key");
          }
        });
    try (var held = tx.guard.lock()) {
      change(tx, changes);
      changes.values().forEach(tx.references::onEntry);
    }
  }

  /** Removes an entry, and returns the reference that was there. The object itself stays. */
  public Optional<Ref<V>> remove(ObjectTransaction tx, K key) {
    try (var held = tx.guard.lock()) {
      Optional<Ref<V>> before = get(tx, key);
      if (before.isPresent()) {
        change(tx, new TreeMap<>(Map.of(key, Entry.NONE)));
      }
      return before;
    }
  }

  /** All entries in ascending order. See {@link #range}. */
  public Stream<Map.Entry<K, Ref<V>>> entries(ObjectView view) {
    return range(view, null, null);
  }

  /**
   * The entries from one key up to, but not including, another; null leaves that end open.
   *
   * <p>The stream reads only as far as it is consumed, and must be consumed before the view ends.
   * The transaction may change the index meanwhile: no entry then comes twice, and each change
   * ahead of the stream is seen.
   */
  public Stream<Map.Entry<K, Ref<V>>> range(ObjectView view, @Nullable K from, @Nullable K to) {
    return scan(view, from, to, true);
  }

  /** The same entries as {@link #range}, last first. */
  public Stream<Map.Entry<K, Ref<V>>> descendingRange(
      ObjectView view, @Nullable K from, @Nullable K to) {
    return scan(view, from, to, false);
  }

  @SuppressWarnings("unchecked") // The node codec was chosen by K, and checks each node's keys.
  private Stream<Map.Entry<K, Ref<V>>> scan(
      ObjectView view, @Nullable K from, @Nullable K to, boolean ascending) {
    return EntryStream.of(
        view,
        this,
        nodes.index(root),
        KeyRange.halfOpen(from, to),
        ascending,
        entry -> Map.entry((K) entry.key(), new Ref<>(values, entry.id())));
  }

  /**
   * Deletes the index itself, but not the objects that it refers to. That is a write for about
   * every 40 entries, so an index of millions must first be emptied over several transactions.
   */
  public void delete(ObjectTransaction tx) {
    tx.changeStructures(this, all -> all.entries(nodes.index(root)).delete());
  }

  private void change(ObjectTransaction tx, NavigableMap<Object, Long> changes) {
    tx.changeStructures(this, all -> all.entries(nodes.index(root)).change(changes));
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Index<?, ?> index && root == index.root;
  }

  @Override
  public int hashCode() {
    return Long.hashCode(root);
  }

  @Override
  public String toString() {
    return "Index#" + root;
  }
}
