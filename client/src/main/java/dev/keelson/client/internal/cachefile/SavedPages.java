package dev.keelson.client.internal.cachefile;

import dev.keelson.protocol.Tag;
import dev.keelson.protocol.Version;
import java.util.List;

/** A record of the cache file, with the place at which the cache stood when it was written. */
public sealed interface SavedPages {
  long identity();

  long epoch();

  long through();

  /** A page's heads as of its verified number. */
  @Tag(1)
  record One(
      long identity, long epoch, long through, long page, long verified, List<Version> versions)
      implements SavedPages {}

  /**
   * The pages that were cached, the most recently used first. One whose newest version is still the
   * one named here is verified up to the number given here, without being written again.
   */
  @Tag(2)
  record Index(
      long identity, long epoch, long through, long[] pages, long[] newest, long[] verified)
      implements SavedPages {}
}
