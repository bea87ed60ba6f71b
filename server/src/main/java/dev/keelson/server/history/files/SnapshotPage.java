package dev.keelson.server.history.files;

import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Limits;
import dev.keelson.server.host.ObjectVisitor;
import dev.keelson.server.host.PageLookup;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Reads a store snapshot in ascending order of id, and keeps one page without its large values. */
final class SnapshotPage implements PageLookup {
  private record Copy(long number, byte @Nullable [] value, int length) {}

  private final VersionFinder.Base base;
  private final @Nullable Copy[] bySlot = new Copy[Ids.SLOTS];
  private long page = -1;
  private long missing;

  /** False after a read that threw, when an empty slot does not mean that there is no object. */
  private boolean isLoaded;

  SnapshotPage(VersionFinder.Base base) {
    this.base = base;
  }

  long at() {
    return base.at();
  }

  /**
   * The number of the object's version, or 0 if it has none.
   *
   * @param slots all of its page that will be asked for
   */
  long numberOf(long id, long slots) {
    if (Ids.page(id) != page || !isLoaded) {
      isLoaded = false;
      Arrays.fill(bySlot, null);
      page = Ids.page(id);
      missing = slots & -Ids.bit(id);
      base.objects().read(this);
      isLoaded = true;
    }
    return bySlot[Ids.slot(id)] instanceof Copy copy ? copy.number : 0;
  }

  /** Visits an object whose number has just been found. */
  boolean visit(long id, ObjectVisitor visitor) {
    Copy copy = Objects.requireNonNull(bySlot[Ids.slot(id)]);
    if (copy.value != null) {
      return visitor.visit(id, copy.number, copy.value, 0, copy.length);
    } else if (visitor instanceof PageLookup lookup
        && lookup.takesWithoutValue(id, copy.number, copy.length)) {
      return true;
    }
    boolean[] more = {true};
    base.objects()
        .scan(
            id,
            id + 1,
            (_, number, bytes, offset, length) -> {
              more[0] = visitor.visit(id, number, bytes, offset, length);
              return false;
            });
    return more[0];
  }

  @Override
  public long page() {
    return page;
  }

  @Override
  public long missing() {
    return missing;
  }

  @Override
  public long since() {
    return 0;
  }

  @Override
  public void giveUp() {
    throw new IllegalStateException("A read that may wait does not give up");
  }

  @Override
  public boolean takesWithoutValue(long id, long number, int length) {
    if (length > Limits.SMALL_OBJECT_BYTES && takes(id)) {
      bySlot[Ids.slot(id)] = new Copy(number, null, length);
    }
    return length > Limits.SMALL_OBJECT_BYTES;
  }

  @Override
  public boolean visit(long id, long number, byte[] bytes, int offset, int length) {
    if (!takesWithoutValue(id, number, length) && takes(id)) {
      byte[] value = Arrays.copyOfRange(bytes, offset, offset + Math.max(0, length));
      bySlot[Ids.slot(id)] = new Copy(number, value, length);
    }
    return missing != 0;
  }

  private boolean takes(long id) {
    boolean wasMissing = (missing & Ids.bit(id)) != 0;
    missing &= ~Ids.bit(id);
    return wasMissing;
  }
}
