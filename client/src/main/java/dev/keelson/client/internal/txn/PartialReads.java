package dev.keelson.client.internal.txn;

import dev.keelson.client.internal.view.BaseView;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Version;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The objects of which a transaction has used only a part: some names in a bucket of roots, or some
 * indexes in a table's definition. A newer version of one is no conflict if that part is unchanged.
 * Guarded by the view's lock.
 */
public final class PartialReads {
  /** What was used of an object. Equal parts are checked once. */
  public interface Part {
    /** Whether a later value of the object has it unchanged. */
    boolean isIn(byte[] later);
  }

  private final BaseView view;
  private final TxLock lock;
  private final WriteSet writes;
  private @Nullable RootNames rootNames;

  /** For each object that has been read only for these. */
  private @Nullable Map<Long, Set<Part>> parts;

  private boolean isReadingPart;

  PartialReads(BaseView view, TxLock lock, WriteSet writes) {
    this.view = view;
    this.lock = lock;
    this.writes = writes;
  }

  /** Is told of every read. One that is not for a name or a part uses the whole object. */
  void onRead(long id) {
    if (Ids.isRootPage(Ids.page(id))) {
      roots().onLocated(id);
    } else {
      onDecodedRead(id);
    }
  }

  /** The same for a read that a decoded value has served. */
  void onDecodedRead(long id) {
    if (parts != null && !isReadingPart) {
      parts.remove(id);
    }
  }

  RootNames roots() {
    rootNames = rootNames == null ? new RootNames(view, lock, writes) : rootNames;
    return rootNames;
  }

  /** Reads an object. If no part of it is named, or it was read before, all of it counts. */
  <T> T read(long id, boolean wasRead, Supplier<T> read, Function<T, Optional<Part>> partOf) {
    parts = parts == null ? new HashMap<>() : parts;
    Set<Part> used = wasRead ? parts.get(id) : new HashSet<>();
    T value;
    isReadingPart = true;
    try {
      value = read.get();
    } finally {
      isReadingPart = false;
    }
    if (used != null && partOf.apply(value).orElse(null) instanceof Part part) {
      used.add(part);
      parts.put(id, used);
    } else {
      parts.remove(id);
    }
    return value;
  }

  boolean contains(long id) {
    return (rootNames != null && rootNames.isReadOnlyByName(id))
        || (parts != null && parts.containsKey(id));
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
      } else if (!(later.apply(newer.id()) instanceof byte[] value
          && Objects.requireNonNull(parts).getOrDefault(newer.id(), Set.of()).stream()
              .allMatch(part -> part.isIn(value)))) {
        return false;
      }
    }
    return roots().areUnchanged(buckets, later, willMove);
  }
}
