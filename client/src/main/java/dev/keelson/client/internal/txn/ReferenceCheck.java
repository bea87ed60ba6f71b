package dev.keelson.client.internal.txn;

import dev.keelson.client.internal.cache.Cursor;
import dev.keelson.client.internal.cache.Page;
import dev.keelson.client.internal.cache.PageMasks;
import dev.keelson.client.internal.view.BaseView;
import dev.keelson.client.internal.view.Roots;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.ObjectSet;
import dev.keelson.protocol.Write;
import java.util.Arrays;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.function.LongConsumer;

/**
 * Finds a reference that a transaction adds to an object which has never existed, such as one of an
 * aborted transaction or a discarded edit.
 *
 * <p>A deleted object keeps a version for good, so only an id that was never committed has version
 * 0. Any other version, however old, settles the question. So nothing joins the read set, and the
 * check causes no conflict. See journal/decisions/references-need-a-target.md.
 */
final class ReferenceCheck {
  private final Tx tx;
  private final Function<byte[], long[]> references;
  private final Cursor head = new Cursor();

  /** The targets that are not known to have existed. */
  private final PageMasks unknown = new PageMasks();

  private ReferenceCheck(Tx tx, Function<byte[], long[]> references) {
    this.references = references;
    this.tx = tx;
  }

  /**
   * One target that has never existed, if there is any.
   *
   * @param holders written objects, whose values are searched for references
   * @param targets further references, from entries and roots
   */
  static OptionalLong findMissing(
      Tx tx, Function<byte[], long[]> references, ObjectSet holders, ObjectSet targets) {
    ReferenceCheck check = new ReferenceCheck(tx, references);
    tx.change(
        () -> {
          tx.checkOpen();
          holders.forEach(check::addReferencesOf);
          targets.forEach(check::add);
          if (!tx.isOffline()) {
            check.settle();
          }
        });
    return check.isSettled() || tx.isOffline()
        ? OptionalLong.empty()
        : OptionalLong.of(check.unknown.toSet().toArray()[0]);
  }

  private void addReferencesOf(long holder) {
    if (!(tx.writes.get(holder) instanceof Write write) || !BaseView.isObject(holder)) {
      return;
    }
    long[] held = null;
    for (long target : references.apply(write.value())) {
      if (tx.isEdit() || !isKnown(target)) {
        held = held == null ? heldBefore(holder) : held;
        if (Arrays.binarySearch(held, target) < 0) {
          add(target);
        }
      }
    }
  }

  /** The references in the value that a write replaces, sorted. Offline it may not be at hand. */
  private long[] heldBefore(long holder) {
    long[] held =
        !tx.isOffline()
                && !tx.writes.created().contains(holder)
                && tx.inspectValue(holder) instanceof byte[] value
            ? references.apply(value)
            : new long[0];
    Arrays.sort(held);
    return held;
  }

  private void add(long target) {
    if (!isKnown(target)) {
      unknown.add(target);
    }
  }

  private boolean isKnown(long target) {
    if (tx.cache.page(Ids.page(target)) instanceof Page page) {
      long version = page.peek(Ids.slot(target), head);
      if (version != 0 && version != Page.UNKNOWN_NUMBER) {
        tx.onTargetFound(target, version);
        return true;
      }
    }
    return tx.hasUncommittedWrite(target);
  }

  private void settle() {
    if (hasHiddenTarget()) {
      dropThoseThatWereRead(); // Otherwise the cluster denies the look at it.
    }
    if (isSettled()) {
      return;
    } else if (unknown.pageCount() <= Limits.FETCH_PAGES / 4) {
      waitFor(this::fetchIntoCache); // The next reference to one of these then costs nothing.
    } else {
      waitFor(this::askForVersions);
    }
    if (!isSettled()) { // The cache may be older than the target.
      waitFor(() -> tx.fetcher.readIndex(tx.cache, tx.deadline()));
      waitFor(this::askForVersions);
    }
    if (!isSettled()) {
      dropThoseThatWereRead();
    }
  }

  /** In a view of its own, since the transaction's snapshot may be hours old. */
  private void fetchIntoCache() {
    PageMasks wanted = unknownObjects();
    Attempt present = new Attempt(tx.session, tx.fetcher, tx.cache, 0, ObjectSet.EMPTY);
    long outer = present.viewLock.acquire();
    try {
      present.prefetchVersions(wanted);
    } finally {
      present.viewLock.holder = outer;
      present.endReading();
    }
    wanted
        .toSet()
        .forEach(
            id -> {
              if (isKnown(id)) {
                unknown.remove(id);
              }
            });
  }

  private void askForVersions() {
    tx.fetcher.changes(
        tx.cache,
        0,
        unknownObjects(),
        tx::deadline,
        version -> {
          if (version.number() != 0) {
            tx.onTargetFound(version.id(), version.number());
            unknown.remove(version.id());
          }
        });
  }

  /**
   * A full backup and an export leave out the versions of deleted objects, and earlier releases
   * checked nothing. So the database may hold a reference with version 0, which may be passed on.
   * So may one that leaves a group's areas.
   */
  private void dropThoseThatWereRead() {
    PageMasks read = tx.objectsSeen();
    tx.prefetchVersions(read);
    read.toSet()
        .forEach(
            id -> {
              if (tx.inspectValue(id) instanceof byte[] value) {
                forEachTarget(id, value, unknown::remove);
              }
            });
  }

  private void forEachTarget(long holder, byte[] value, LongConsumer told) {
    if (BaseView.isObject(holder)) {
      Arrays.stream(references.apply(value)).forEach(told);
    } else {
      Roots.DECODER.decode(value).values().forEach(told::accept);
    }
  }

  /** A document can hold any number as a reference, and the cluster takes only ids. */
  private PageMasks unknownObjects() {
    PageMasks objects = new PageMasks();
    Arrays.stream(unknown.toSet().toArray()).filter(BaseView::isObject).forEach(objects::add);
    return objects;
  }

  private boolean hasHiddenTarget() {
    return tx.cache.rights().isRestricted()
        && Arrays.stream(unknown.toSet().toArray()).anyMatch(id -> !BaseView.mayRead(tx, id));
  }

  private boolean isSettled() {
    return unknown.size() == 0;
  }

  private void waitFor(Runnable call) {
    tx.waitingFor(
        () -> {
          call.run();
          return true;
        });
  }
}
