package dev.keelson.protocol;

import java.util.List;

/**
 * The answer to a {@link PageQuery}.
 *
 * @param versions in slot order. A slot is left out if it was never used or has not changed since.
 * @param tracked whether the slots are now tracked, and {@code later} complete. They are not if
 *     that was not asked, or the snapshot is older than the gateway's memory of changes. The
 *     versions are then known to be current at the snapshot only.
 * @param later without values, the newest version of each of those objects that changed after the
 *     snapshot and up to the answer's {@code through}
 * @param busy whether many of the page's objects keep changing. Only advice.
 */
public record PageImage(
    long page, VersionList versions, boolean tracked, List<Version> later, boolean busy) {
  public PageImage(long page, List<Version> versions, boolean tracked, List<Version> later) {
    this(page, VersionList.of(versions), tracked, later, false);
  }
}
