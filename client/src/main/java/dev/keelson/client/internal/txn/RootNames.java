package dev.keelson.client.internal.txn;

import dev.keelson.client.internal.view.BaseView;
import dev.keelson.client.internal.view.Roots;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Version;
import dev.keelson.protocol.Write;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongConsumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A transaction's use of the roots. Unrelated names share a bucket, and the servers validate whole
 * buckets. So this notes what each name meant, and a transaction can move past a change to a bucket
 * that leaves all its own names as they were.
 */
final class RootNames {
  private final BaseView view;
  private final TxLock lock;
  private final WriteSet writes;

  /** By bucket, what each name that was read or changed meant at the snapshot. */
  private final Map<Long, Map<String, @Nullable Long>> found = new HashMap<>();

  /** The slots of the buckets that were read other than by name, on any page of roots. */
  private long readWhole;

  private boolean readingByName;

  RootNames(BaseView view, TxLock lock, WriteSet writes) {
    this.view = view;
    this.lock = lock;
    this.writes = writes;
  }

  /** Is told of each bucket that the transaction locates. */
  void onLocated(long bucket) {
    readWhole |= readingByName ? 0 : Ids.bit(bucket);
  }

  @Nullable Long get(String name, long id) {
    Long target =
        writes.roots(id) instanceof RootBucket changed ? changed.get(name) : read(id).get(name);
    Map<String, @Nullable Long> names = found.computeIfAbsent(id, key -> new HashMap<>());
    if (!names.containsKey(name)) {
      names.put(name, target);
    }
    return target;
  }

  /** Given null, removes the name. */
  void set(String name, @Nullable Long target) {
    long id = Roots.bucketOf(name);
    if (Objects.equals(get(name, id), target)) {
      return;
    }
    RootBucket bucket = writes.roots(id);
    bucket = bucket == null ? new RootBucket(read(id)) : bucket;
    writes.putRoots(id, bucket, bucket.lengthWith(name, target));
    bucket.set(name, target);
  }

  /** Tells of the object of each name that the transaction has changed. */
  void forEachNewTarget(LongConsumer told) {
    found.forEach(
        (id, names) -> {
          if (writes.get(id) instanceof Write write) {
            Roots.DECODER
                .decode(write.value())
                .forEach(
                    (name, target) -> {
                      if (names.containsKey(name) && !target.equals(names.get(name))) {
                        told.accept(target);
                      }
                    });
          }
        });
  }

  boolean isReadOnlyByName(long id) {
    return found.containsKey(id) && (readWhole & Ids.bit(id)) == 0;
  }

  /**
   * Tells whether the names in these buckets mean the same in their values at a later commit. If
   * so, and the transaction will move there, its own changes are made again on the buckets as they
   * are there.
   */
  boolean areUnchanged(
      List<Version> buckets, LongFunction<byte @Nullable []> values, boolean willMove) {
    Map<Long, Map<String, Long>> later = new HashMap<>();
    for (Version bucket : buckets) {
      Map<String, Long> roots = later.computeIfAbsent(bucket.id(), id -> decode(values.apply(id)));
      if (!names(bucket.id()).entrySet().stream()
          .allMatch(name -> Objects.equals(roots.get(name.getKey()), name.getValue()))) {
        return false;
      }
    }
    if (willMove) {
      lock.run(() -> later.forEach(this::changeAgain));
    }
    return true;
  }

  private void changeAgain(long id, Map<String, Long> later) {
    if (writes.get(id) instanceof Write write) {
      Map<String, Long> own = Roots.DECODER.decode(write.value());
      RootBucket bucket = new RootBucket(later);
      names(id).keySet().forEach(name -> bucket.set(name, own.get(name)));
      writes.putRoots(id, bucket, bucket.length());
    }
  }

  private Map<String, @Nullable Long> names(long bucket) {
    return Objects.requireNonNull(found.get(bucket));
  }

  private Map<String, Long> read(long bucket) {
    readingByName = true;
    try {
      return view.bucket(bucket);
    } finally {
      readingByName = false;
    }
  }

  private static Map<String, Long> decode(byte @Nullable [] bucket) {
    return bucket == null ? Map.of() : Roots.DECODER.decode(bucket);
  }
}
