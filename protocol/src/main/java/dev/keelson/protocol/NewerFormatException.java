package dev.keelson.protocol;

/** The cluster's data is in a format that only a later release knows. */
public final class NewerFormatException extends RuntimeException {
  public NewerFormatException(int folderFormat) {
    super(
        ("the cluster has been upgraded to format %d, and Keelson %s reads only formats up to %d."
                + " A node cannot go back once the upgrade is finished: run the newer release")
            .formatted(folderFormat, ReleaseNumber.CURRENT, FormatVersion.NEWEST.folderFormat()));
  }
}
