package dev.keelson.audit.load;

import java.util.Optional;
import java.util.concurrent.atomic.AtomicLongArray;

/** Some of the plain objects that this process has created. They may have been deleted since. */
final class Recent {
  private static final AtomicLongArray IDS = new AtomicLongArray(64);

  private Recent() {}

  static void add(long id) {
    IDS.set(Chance.below(IDS.length()), id);
  }

  static Optional<Long> any() {
    return Optional.of(IDS.get(Chance.below(IDS.length()))).filter(id -> id != 0);
  }
}
