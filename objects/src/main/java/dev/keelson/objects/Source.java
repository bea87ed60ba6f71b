package dev.keelson.objects;

import java.lang.ref.SoftReference;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The stored bytes that some instances were read from, which hold more than those do.
 *
 * <p>An instance may be far smaller than its object, and outlive the cache's copy. So only a share
 * of the heap is held for certain. The collector may take the rest once the cache has let it go,
 * and a write that passes such an instance on then fetches the same bytes again.
 */
final class Source {
  /** Gives what an object holds and has held, newest first. */
  interface Finder {
    Finder NONE = id -> Stream.empty();

    Stream<byte[]> versionsOf(long id);
  }

  /** One of these, with what points at it. */
  static final int OWN_BYTES = 96;

  /** Up to this size an object is always held. Being ready to fetch it would save little. */
  private static final int SMALL_BYTES = 512;

  private static final long MOST_HELD_BYTES = Runtime.getRuntime().maxMemory() / 8;
  private static final AtomicLong HELD_BYTES = new AtomicLong();

  /** The instances that have not been collected. */
  private final AtomicInteger instances = new AtomicInteger();

  // Either the first is set, or the other two are.
  private final byte @Nullable [] held;
  private final byte @Nullable [] digest;
  private volatile @Nullable SoftReference<byte[]> loose;

  private volatile long id;

  Source(byte[] bytes) {
    if (bytes.length <= SMALL_BYTES || HELD_BYTES.get() + bytes.length <= MOST_HELD_BYTES) {
      held = bytes;
      digest = null;
    } else {
      held = null;
      digest = Fingerprints.sha256().digest(bytes);
      loose = new SoftReference<>(bytes);
    }
  }

  /** Notes the object that has these bytes. */
  void isOf(long object) {
    if (held == null) {
      id = object;
    }
  }

  void addInstance() {
    if (instances.getAndIncrement() == 0) {
      HELD_BYTES.addAndGet(share());
    }
  }

  void dropInstance() {
    if (instances.decrementAndGet() == 0) {
      HELD_BYTES.addAndGet(-share());
    }
  }

  private long share() {
    return held != null && held.length > SMALL_BYTES ? held.length : 0;
  }

  /** The bytes, to write an instance of this record. */
  byte[] bytes(RecordBinding record, Finder finder) {
    byte[] bytes = held != null ? held : Objects.requireNonNull(loose).get();
    if (bytes == null) {
      try (Stream<byte[]> versions = finder.versionsOf(id)) {
        bytes =
            versions
                .map(version -> matches(version) ? version : regular(version))
                .filter(this::matches)
                .findFirst()
                .orElseThrow(() -> gone(record));
      }
      loose = new SoftReference<>(bytes);
    }
    return bytes;
  }

  /** What another program has encoded in its own way is read from these bytes. */
  private static byte[] regular(byte[] version) {
    try {
      return Document.decode(version).encode();
    } catch (WrongTypeException e) {
      return version;
    }
  }

  private boolean matches(byte[] version) {
    return Arrays.equals(Fingerprints.sha256().digest(version), digest);
  }

  private WrongTypeException gone(RecordBinding record) {
    return new WrongTypeException(
        ("this %s was read from a version of object %d that holds more than this program sees, and"
                + " that neither the heap nor the history has any more. Read it again")
            .formatted(record.name(), id));
  }
}
