package dev.keelson.client.internal.txn;

import dev.keelson.client.internal.view.BaseView;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Version;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The objects of which a transaction has used only a part: some names in a bucket of roots, or some
 * indexes in a table's definition. A newer version of one is no conflict if that part is unchanged.
 * Guarded by the view's lock.
 */
final class PartialReads {
  private final BaseView view;
  private final TxLock lock;
  private final WriteSet writes;
  private @Nullable RootNames rootNames;
  private @Nullable QueriedIndexes queried;

  PartialReads(BaseView view, TxLock lock, WriteSet writes) {
    this.view = view;
    this.lock = lock;
    this.writes = writes;
  }

  /** Is told of every read. One that came through neither of its parts uses the whole object. */
  void onRead(long id) {
    if (Ids.page(id) == Ids.ROOT_PAGE) {
      roots().onLocated(id);
    } else {
      onDecodedRead(id);
    }
  }

  /** The same for a read that a decoded value has served. */
  void onDecodedRead(long id) {
    if (queried != null) {
      queried.onRead(id);
    }
  }

  RootNames roots() {
    rootNames = rootNames == null ? new RootNames(view, lock, writes) : rootNames;
    return rootNames;
  }

  QueriedIndexes indexes() {
    queried = queried == null ? new QueriedIndexes() : queried;
    return queried;
  }

  boolean contains(long id) {
    return (rootNames != null && rootNames.isReadOnlyByName(id))
        || (queried != null && queried.areAllThatWasReadOf(id));
  }

  /**
   * Whether the parts that were used of these objects are the same in their later values.
   *
   * @param willMove whether the snapshot will then move to those values
   */
  boolean areUnchanged(
      List<Version> changed, LongFunction<byte @Nullable []> later, boolean willMove) {
    List<Version> buckets = new ArrayList<>();
    for (Version newer : changed) {
      if (!BaseView.isObject(newer.id())) {
        buckets.add(newer);
      } else if (!Objects.requireNonNull(queried).areIn(newer.id(), later.apply(newer.id()))) {
        return false;
      }
    }
    return roots().areUnchanged(buckets, later, willMove);
  }
}
