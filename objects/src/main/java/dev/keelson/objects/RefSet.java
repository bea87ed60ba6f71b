package dev.keelson.objects;

import dev.keelson.client.internal.index.Entry;
import dev.keelson.client.internal.index.IndexId;
import dev.keelson.client.internal.index.KeyRange;
import dev.keelson.objects.internal.codec.ObjectCodec;
import dev.keelson.objects.internal.structures.NodeCodec;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A persistent set of references that many can change at once, such as the pipes in a tank.
 *
 * <p>Adding or removing a member reads nothing, and is done to whatever the set is at the commit.
 * So it never fails a transaction or clashes in an editing session. {@link #contains} and {@link
 * #stream} do count as reads. It is stored as an {@link Index} whose keys are the members' ids.
 *
 * <p>This is a handle, like a {@link Ref}: it outlives transactions, and can be a field or a root.
 *
 * <p>If one commit adds a member and another removes it, the later commit wins. A commit that
 * changes a deleted set throws {@code NoSuchObjectException}. Once an {@code update}, {@code write}
 * or {@code begin} has read the set, its further changes conflict as an index's do.
 *
 * @param <T> the type of its members
 */
public final class RefSet<T> implements Handle {
  private final ObjectCodec<T> members;
  private final long root;

  RefSet(ObjectCodec<T> members, long root) {
    this.members = members;
    this.root = root;
  }

  @Override
  public long id() {
    return root;
  }

  ObjectCodec<T> members() {
    return members;
  }

  public boolean contains(ObjectView view, Ref<T> member) {
    return view.withStructures(this, all -> all.entries(index()).get(member.id())) != Entry.NONE;
  }

  /**
   * The members, in order of id. The stream reads only as far as it is consumed, and must be
   * consumed before the view ends.
   */
  public Stream<Ref<T>> stream(ObjectView view) {
    return EntryStream.of(
        view, this, index(), KeyRange.ALL, true, entry -> new Ref<>(members, entry.id()));
  }

  /** Adds a member, unless it is one. */
  public void add(ObjectTransaction tx, Ref<T> member) {
    tx.changeStructures(
        this,
        all -> {
          all.setBlindly(index(), member.id(), member.id());
          tx.references.onEntry(member.id());
        });
  }

  /** Removes a member, if it is one. The object itself stays. */
  public void remove(ObjectTransaction tx, Ref<T> member) {
    tx.changeStructures(this, all -> all.setBlindly(index(), member.id(), Entry.NONE));
  }

  /** Deletes the set itself, but not its members. That counts as reading all of it. */
  public void delete(ObjectTransaction tx) {
    tx.changeStructures(this, all -> all.entries(index()).delete());
  }

  private IndexId index() {
    return NodeCodec.SET.index(root);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof RefSet<?> set && root == set.root;
  }

  @Override
  public int hashCode() {
    return Long.hashCode(root);
  }

  @Override
  public String toString() {
    return "RefSet#" + root;
  }
}
