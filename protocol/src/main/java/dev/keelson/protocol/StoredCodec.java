package dev.keelson.protocol;

/**
 * The codec of a value that may be read by another release than wrote it, with no connection to
 * agree on a version. So each value starts with a mark of its version: the data folder's format as
 * an overlong varint of two bytes, with which no unmarked value starts.
 */
public final class StoredCodec<T> {
  private static final int MARK = 0x80;

  private final Codec<T> codec;
  private final FormatVersion unmarked;

  private StoredCodec(Codec<T> codec, FormatVersion unmarked) {
    this.codec = codec;
    this.unmarked = unmarked;
  }

  /** Releases up to 0.4.0 wrote no mark, and their values are read in the version given. */
  public static <T> StoredCodec<T> of(Class<T> type, FormatVersion unmarked) {
    return new StoredCodec<>(Codec.of(type), unmarked);
  }

  public static boolean isMarked(byte[] bytes, int offset, int length) {
    return length >= 2 && (bytes[offset] & 0xFF) > MARK && bytes[offset + 1] == 0;
  }

  /** The version in which these bytes were written. */
  public FormatVersion versionOf(byte[] bytes) {
    return isMarked(bytes, 0, bytes.length)
        ? FormatVersion.ofFolderFormat(bytes[0] & (MARK - 1))
        : unmarked;
  }

  /** The codec of what follows the mark. */
  public Codec<T> at(FormatVersion version) {
    return codec.at(version);
  }

  /** In the newest version, which is that of a new database. */
  public byte[] encode(T value) {
    return encode(value, FormatVersion.NEWEST, new Output());
  }

  /** By way of an empty buffer, which the caller may keep. */
  public byte[] encode(T value, FormatVersion version, Output scratch) {
    try {
      write(value, version, scratch);
      return scratch.toArray();
    } finally {
      scratch.clear();
    }
  }

  /** Like {@link Codec#writeFrame}. */
  public void writeFrame(T value, FormatVersion version, Output out) {
    int start = out.reserveInt();
    write(value, version, out);
    out.setInt(start, out.size() - start - Integer.BYTES);
  }

  public T decode(byte[] bytes) {
    return decode(bytes, 0, bytes.length);
  }

  /**
   * Decodes exactly these bytes.
   *
   * @throws NewerFormatException if they are in a version that this build does not know
   */
  public T decode(byte[] bytes, int offset, int length) {
    if (!isMarked(bytes, offset, length)) {
      return codec.at(unmarked).decodeOwn(bytes, offset, length);
    }
    int format = bytes[offset] & (MARK - 1);
    return codec.at(FormatVersion.ofFolderFormat(format)).decodeOwn(bytes, offset + 2, length - 2);
  }

  private void write(T value, FormatVersion version, Output out) {
    out.writeByte(MARK | version.folderFormat());
    out.writeByte(0);
    codec.at(version).write(value, out);
  }
}
