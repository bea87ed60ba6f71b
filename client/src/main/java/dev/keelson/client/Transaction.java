package dev.keelson.client;

import dev.keelson.client.internal.draft.Draft;
import java.util.Objects;
import java.util.function.UnaryOperator;

/** A view that can also write. It sees its own writes; others see all of them or none. */
public interface Transaction extends View, Creator {
  /**
   * Creates one object under a key, which says what the object stands for. When an edit is
   * {@linkplain EditingSession#redo(java.util.List) redone}, the same key gets the same id. An edit
   * that has created an object without a key cannot be redone.
   *
   * <p>Keys are compared by {@code equals}, belong to one edit, and are not stored. Using one twice
   * in an edit throws {@link IllegalArgumentException}, and so does an array. Outside an edit the
   * key is ignored.
   */
  default Creator keyed(Object key) {
    Objects.requireNonNull(key, "key");
    return this;
  }

  /**
   * Replaces an object. This counts as reading it. In an edit, prefer {@link #modify}: see {@link
   * EditingSession#clashes}.
   *
   * @throws NoSuchObjectException if it does not exist
   */
  void put(long id, byte[] value);

  /**
   * Replaces an object by a function of its value, and returns the new value. In an edit, this says
   * that the new value is made from the given one, and not from an earlier display. It still
   * {@linkplain EditingSession#clashes clashes} over a change that has not been displayed.
   *
   * @throws NoSuchObjectException if it does not exist
   */
  default byte[] modify(long id, UnaryOperator<byte[]> change) {
    if (!(get(id) instanceof byte[] old)) {
      throw new NoSuchObjectException("Object " + id + " does not exist");
    }
    byte[] value = change.apply(old);
    Draft.putDerived(this, id, value);
    return value;
  }

  /**
   * Replaces an object blindly: the last writer wins, and only a deletion conflicts. The commit
   * looks at one root, and in a database that has tables at the object, without running the body
   * again.
   *
   * <p>In a database that has tables, the writers of one object therefore take turns.
   *
   * @throws NoSuchObjectException if it does not exist
   */
  void overwrite(long id, byte[] value);

  /**
   * Deletes an object. Its id is never used again.
   *
   * @throws NoSuchObjectException if it does not exist
   */
  void delete(long id);

  /** Whether this transaction has read the object, or written it other than blindly. */
  default boolean hasRead(long id) {
    return true;
  }

  /**
   * Gives a name to an object, in place of whatever had that name.
   *
   * <p>These names are reserved: {@code keelson.tables}, {@code keelson.alternatives}, {@code
   * keelson.unfinished-restore}, and those that begin with {@code keelson.copy/} or {@code
   * keelson.unfinished-import.}. Changing such a root, or an object that Keelson keeps under it,
   * throws {@link IllegalArgumentException}.
   */
  void setRoot(String name, long id);

  /** Removes a name, if it is there. The object stays. */
  void removeRoot(String name);

  /**
   * Says why, for the {@link History}. It replaces an earlier message, and is kept only if the
   * transaction writes something.
   *
   * @throws LimitExceededException past 1,000 characters
   */
  void setMessage(String message);
}
