package dev.keelson.client;

import dev.keelson.client.internal.txn.Draft;
import java.util.function.UnaryOperator;

/** A view that can also write. It sees its own writes; others see all of them or none. */
public interface Transaction extends View {
  /** Creates an object and returns its id, which can be used at once. An id is never 0. */
  long create(byte[] value);

  /**
   * Creates an object on the same page as {@code near}, so that both ship together, if this client
   * began that page and it has room. Otherwise the objects created near that page share another.
   */
  long create(byte[] value, long near);

  /** Creates an object on a page of its own, as the first of a group that is created near it. */
  long createApart(byte[] value);

  /**
   * Replaces an object. This counts as reading it. In an edit, prefer {@link #modify}: see {@link
   * EditingSession#clashes}.
   *
   * @throws NoSuchObjectException if it does not exist
   */
  void put(long id, byte[] value);

  /**
   * Replaces an object by a function of its value, and returns the new value. In an edit, this says
   * that the new value is made from the given one, and not from an earlier display.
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
