package dev.keelson.client.internal.txn;

import dev.keelson.client.KeelsonException;
import dev.keelson.client.internal.cache.PageMasks;

/**
 * The objects whose values a body of an editing session has been given. Only those can it replace
 * by a plain put: any other value comes from outside the body, at an age that nobody knows, and may
 * undo a colleague's change or the user's own later edit.
 */
final class GivenValues {
  private final PageMasks given = new PageMasks();

  /** What the transaction had created before the body began. */
  private final PageMasks createdEarlier = new PageMasks();

  private final WriteSet writes;

  GivenValues(WriteSet writes) {
    this.writes = writes;
    createdEarlier.addAll(writes.created());
  }

  void add(long id) {
    given.add(id);
  }

  void checkPlainPut(long id) {
    if (!given.contains(id) && (!writes.created().contains(id) || createdEarlier.contains(id))) {
      throw new KeelsonException(
          ("Cannot replace object %d by a plain put, since this body has not read it. A value from"
                  + " elsewhere may undo a colleague's change, or a later edit. Use put(ref, from,"
                  + " to) for a value that was read earlier, or else modify.")
              .formatted(id));
    }
  }
}
