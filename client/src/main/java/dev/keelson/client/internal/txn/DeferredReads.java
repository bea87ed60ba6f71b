package dev.keelson.client.internal.txn;

import dev.keelson.client.internal.cache.PageMasks;
import dev.keelson.protocol.Request;
import dev.keelson.protocol.Write;
import java.util.List;
import java.util.Objects;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * An attempt's use of {@link DeferredValues}: whether it still reads over them, which it has read,
 * and whether its body suits them. Most attempts are given none. Guarded by the view's lock.
 */
final class DeferredReads {
  private @Nullable DeferredValues values;
  private boolean wantedNumbers;
  private boolean readBeyondValues;

  void begin(@Nullable DeferredValues granted) {
    values = granted;
  }

  /** Whether deferred values lie over the snapshot. */
  boolean isActive() {
    return values != null;
  }

  /** The object's deferred write, or null if it has none. */
  @Nullable Write find(long id) {
    return values == null ? null : values.find(id);
  }

  /**
   * Whether this version of an object with no deferred write may be read beside those that have.
   */
  boolean allows(long id, long version) {
    return values == null || values.goesWith(id, version);
  }

  void add(long id) {
    Objects.requireNonNull(values).read().add(id);
  }

  boolean contains(long id) {
    return values != null && values.read().contains(id);
  }

  /** Whether no deferred value has been read. */
  boolean isEmpty() {
    return values == null || values.read().size() == 0;
  }

  /** What the commit tells the sequencer. */
  List<Request.DeferredRead> toRequest() {
    return values == null ? List.of() : values.reads();
  }

  /** These objects, and those whose deferred values were read. */
  PageMasks plus(PageMasks objects) {
    if (values == null) {
      return objects;
    }
    PageMasks all = new PageMasks();
    all.addAll(objects);
    all.addAll(values.read());
    return all;
  }

  /** Those of these objects that have no deferred value. */
  PageMasks notDeferred(PageMasks objects) {
    if (values == null) {
      return objects;
    }
    PageMasks rest = new PageMasks();
    rest.addAll(objects.without(values.ids()));
    return rest;
  }

  /**
   * Goes on at the snapshot alone, and tells whether it can. If the body has seen a deferred value
   * it cannot, since what it asks for might never have existed beside that one.
   *
   * @param lost is then given the objects whose deferred values were read
   */
  boolean tryToLeave(PageMasks lost) {
    readBeyondValues = true;
    if (values != null && !isEmpty()) {
      lost.addAll(values.read());
      return false;
    }
    values = null;
    return true;
  }

  /** Makes a read that the body never sees at the snapshot alone. */
  long bypass(LongSupplier read) {
    DeferredValues suspended = values;
    values = null;
    try {
      return read.getAsLong();
    } finally {
      values = suspended;
    }
  }

  void onNumberWanted() {
    wantedNumbers = true;
  }

  /** Whether the body asked for a number that it could not have had beside deferred values. */
  boolean wantedNumbers() {
    return wantedNumbers;
  }

  /** Whether it was given deferred values, and then read something from another state. */
  boolean readBeyondValues() {
    return readBeyondValues;
  }
}
