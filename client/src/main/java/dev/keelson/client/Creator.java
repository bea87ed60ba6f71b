package dev.keelson.client;

/** Creates objects in a {@link Transaction}. */
public interface Creator {
  /** Creates an object and returns its id, which can be used at once. An id is never 0. */
  long create(byte[] value);

  /**
   * Creates an object on the same page as {@code near}, so that both ship together, if this client
   * began that page and it has room. Otherwise the objects created near that page share another. It
   * is in the same area, if the client may write there.
   */
  long create(byte[] value, long near);

  /** Creates an object on a page of its own, as the first of a group that is created near it. */
  long createApart(byte[] value);

  /** The same, in the area of {@code near}. */
  default long createApart(byte[] value, long near) {
    return createApart(value);
  }
}
