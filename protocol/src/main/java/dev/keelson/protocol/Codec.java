package dev.keelson.protocol;

import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The binary form of a message type, derived from its declaration so that no message has encoding
 * code of its own. See {@link Codecs} for the rules.
 */
public final class Codec<T> {
  private final Class<T> type;
  private final Codecs.Form form;

  /** The last version that changed the layout. */
  private final FormatVersion changedIn;

  private final Map<FormatVersion, Codec<T>> earlier = new ConcurrentHashMap<>();

  private Codec(Class<T> type, FormatVersion version) {
    Codecs derivation = new Codecs(version);
    this.type = type;
    this.form = derivation.ofWhole(type).as(Object.class);
    this.changedIn = derivation.changedIn();
  }

  /**
   * The codec of a public record, or of a sealed interface of tagged records, in the newest
   * version. Keep it.
   */
  public static <T> Codec<T> of(Class<T> type) {
    return new Codec<>(type, FormatVersion.NEWEST);
  }

  /** The codec of an earlier version, without what came {@link Since}. The first call is slow. */
  public Codec<T> at(FormatVersion version) {
    if (version.includes(changedIn)) {
      return this;
    }
    Codec<T> known = earlier.get(version);
    return known != null ? known : earlier.computeIfAbsent(version, v -> new Codec<>(type, v));
  }

  /** Whether the value has the same bytes in that version and in every later one. */
  boolean isAlikeSince(FormatVersion oldest, T value) {
    byte[] own = encode(value);
    try {
      return Arrays.stream(FormatVersion.values())
          .filter(version -> version.includes(oldest))
          .allMatch(version -> Arrays.equals(at(version).encode(value), own));
    } catch (NotInVersionException e) {
      return false;
    }
  }

  public void write(T value, Output out) {
    form.write(value, out);
  }

  /**
   * Writes a frame: four bytes of length, big-endian, then the value.
   *
   * @throws NotInVersionException with nothing written
   */
  public void writeFrame(T value, Output out) {
    int start = out.reserveInt();
    try {
      write(value, out);
    } catch (NotInVersionException e) {
      out.truncate(start);
      throw e;
    }
    out.setInt(start, out.size() - start - Integer.BYTES);
  }

  public byte[] encode(T value) {
    return encode(value, new Output());
  }

  /** The same by way of a buffer that the caller keeps, so that none has to grow each time. */
  public byte[] encode(T value, Output scratch) {
    write(value, scratch);
    byte[] bytes = scratch.toArray();
    scratch.clear();
    return bytes;
  }

  public T decode(byte[] bytes) {
    return decode(bytes, 0, bytes.length);
  }

  /**
   * Decodes exactly these bytes. The result shares nothing with them.
   *
   * @throws MalformedException if they are not one whole value
   */
  public T decode(byte[] bytes, int offset, int length) {
    return decode(new Input(bytes, offset, length));
  }

  /** The same for bytes that this cluster stored, which may hold more than a message may. */
  public T decodeOwn(byte[] bytes, int offset, int length) {
    return decode(Input.ofOwn(bytes, offset, length));
  }

  /** Decodes the next value of the input, which may hold more. */
  public T read(Input in) {
    return type.cast(Objects.requireNonNull(form.read(in)));
  }

  /** Decodes all that is left of the input. */
  public T decode(Input in) {
    T value = read(in);
    if (in.remaining() != 0) {
      throw new MalformedException(in.remaining() + " bytes follow the message");
    }
    return value;
  }

  /** The layout as text. Tests pin it, so that no format changes without its version. */
  public String layout() {
    return form.layout();
  }
}
