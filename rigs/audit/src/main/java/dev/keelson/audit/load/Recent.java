package dev.keelson.audit.load;

import java.util.Optional;
import java.util.concurrent.atomic.AtomicLongArray;

/** Some ids that this process has lately used. Their objects may have changed or gone since. */
final class Recent {
  /** Plain objects that it has created. */
  static final Recent CREATED = new Recent();

  /** Fittings that it has taken out of their table. */
  static final Recent LOOSE = new Recent();

  private final AtomicLongArray ids = new AtomicLongArray(32);

  private Recent() {}

  void add(long id) {
    ids.set(Chance.below(ids.length()), id);
  }

  Optional<Long> any() {
    return Optional.of(ids.get(Chance.below(ids.length()))).filter(id -> id != 0);
  }
}
