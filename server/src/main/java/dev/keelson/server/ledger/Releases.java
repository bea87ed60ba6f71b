package dev.keelson.server.ledger;

import dev.keelson.protocol.FormatVersion;
import dev.keelson.protocol.ReleaseNumber;

/**
 * Which releases may take part in the cluster.
 *
 * @param folderFormat that of the cluster version, or 0 if there is no database, or it is from
 *     0.4.0 or earlier
 * @param oldestClient clients of earlier releases are turned away
 */
public record Releases(int folderFormat, ReleaseNumber oldestClient) {
  static final Releases NONE = new Releases(0, ReleaseNumber.NONE);
  static final Releases FOUNDING =
      new Releases(FormatVersion.NEWEST.folderFormat(), ReleaseNumber.NONE);

  /**
   * Whether the log has only reached a version that this build no longer writes. Its entries so far
   * are applied by the rules of then, and the next leader raises the version.
   */
  public boolean isOutdated() {
    return folderFormat < FormatVersion.OLDEST_WRITTEN.folderFormat();
  }

  FormatVersion version() {
    return FormatVersion.ofFolderFormat(
        Math.max(folderFormat, FormatVersion.OLDEST_WRITTEN.folderFormat()));
  }
}
