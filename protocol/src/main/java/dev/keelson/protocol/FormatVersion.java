package dev.keelson.protocol;

/**
 * The releases that changed a message, a stored record or a rule of the ledger, oldest first. Each
 * names the versions of the data folder and of the two protocols that it brought. A protocol that
 * it left alone keeps its number.
 *
 * <p>A cluster is at one of these, its <i>cluster version</i>, and uses nothing of a later one
 * until its operator finishes the upgrade.
 */
public enum FormatVersion {
  V0_1("0.1.0", 3, 0, 0),
  V0_2("0.2.0", 4, 0, 0),
  V0_4("0.4.0", 5, 0, 0),
  V0_5("0.5.0", 6, 7, 7),
  V0_6("0.6.0", 7, 8, 8),
  V0_7("0.7.0", 8, 9, 9),
  V0_8("0.8.0", 9, 10, 10);

  private static final FormatVersion[] ALL = values();
  public static final FormatVersion NEWEST = ALL[ALL.length - 1];

  /** The oldest that this build writes, and that its nodes speak. Earlier ones it only reads. */
  public static final FormatVersion OLDEST_WRITTEN = V0_6;

  private final String release;
  private final int folderFormat;
  private final int clientProtocol;
  private final int peerProtocol;

  FormatVersion(String release, int folderFormat, int clientProtocol, int peerProtocol) {
    this.release = release;
    this.folderFormat = folderFormat;
    this.clientProtocol = clientProtocol;
    this.peerProtocol = peerProtocol;
  }

  /** Throws {@link NewerFormatException} if this build does not know the format. */
  public static FormatVersion ofFolderFormat(int format) {
    for (FormatVersion version : ALL) {
      if (version.folderFormat == format) {
        return version;
      }
    }
    throw new NewerFormatException(format);
  }

  public String release() {
    return release;
  }

  /** It rises with every version, so it also stands for the version in the ledger and on disk. */
  public int folderFormat() {
    return folderFormat;
  }

  /** 0 if the release offered no range of versions, so that no later one speaks with it. */
  public int clientProtocol() {
    return clientProtocol;
  }

  public int peerProtocol() {
    return peerProtocol;
  }

  /** Whether this has what the other brought. */
  public boolean includes(FormatVersion other) {
    return compareTo(other) >= 0;
  }

  public FormatVersion orLater(FormatVersion other) {
    return includes(other) ? this : other;
  }
}
