package dev.keelson.site;

import dev.keelson.protocol.Answer;
import dev.keelson.protocol.Difference;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.Version;
import org.jspecify.annotations.Nullable;

/**
 * One or more changes in a row to an object, which its holders have yet to hear of.
 *
 * @param base the value before them, if the site node had it
 * @param whole the version after them, which is no difference
 * @param sent a single change as the gateway sent it; null for several
 */
record Update(
    @Nullable Version base, Version whole, @Nullable Version sent, Answer.@Nullable Hot hot) {
  private static final int HOT_BYTES = 1024;

  /** The version as a difference from the base, if that pays. */
  static Version shorten(Version base, Version version) {
    byte[] step =
        version.kind() == Version.Kind.VALUE
            ? Difference.between(base.number(), base.bytes(), version.bytes())
            : Difference.NONE;
    return step.length == 0
        ? version
        : new Version(version.id(), version.number(), Version.Kind.DELTA, step);
  }

  Update followedBy(Update later) {
    return new Update(base, later.whole, null, later.hot);
  }

  /** What a holder is sent. As at a gateway, a hot object's whole value must be asked for. */
  Version toSend(boolean isWatched) {
    Version mark = Version.mark(whole.id(), whole.number(), whole.kind() == Version.Kind.DELETED);
    Version shortest =
        sent != null
            ? sent
            : whole.bytes().length > Limits.SMALL_OBJECT_BYTES
                ? mark
                : base == null ? whole : shorten(base, whole);
    boolean isCostly = hot != null && shortest.bytes().length > HOT_BYTES;
    return isCostly && !isWatched ? mark : shortest;
  }

  /** The most memory that it keeps alive. */
  long bytes() {
    return whole.bytes().length + (base == null ? 0L : base.bytes().length);
  }
}
