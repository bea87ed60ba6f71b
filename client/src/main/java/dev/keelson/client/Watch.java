package dev.keelson.client;

import org.jspecify.annotations.Nullable;

/** A subscription to changes of chosen objects. */
public interface Watch extends AutoCloseable {
  /**
   * The newest state of a watched object. If the right to read it is taken away, the listener is
   * told so once, in a call that has only such changes. If the right returns, it is told the
   * object's state, and the watch goes on.
   */
  record Change(long id, long version, byte @Nullable [] value) {
    /** As a version, this says that the client may no longer read the object. */
    public static final long DENIED = -1;

    public boolean isDenied() {
      return version == DENIED;
    }

    /**
     * Null if the object was deleted.
     *
     * @throws AccessDeniedException if it {@link #isDenied}
     */
    @Override
    public byte @Nullable [] value() {
      if (isDenied()) {
        throw new AccessDeniedException("The right to read object " + id + " has been taken away");
      }
      return value;
    }
  }

  @Override
  void close();
}
