package dev.keelson.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Comparator;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A release of Keelson, such as 0.5.1. */
public record ReleaseNumber(int major, int minor, int patch) implements Comparable<ReleaseNumber> {
  private static final Pattern TEXT =
      Pattern.compile("(\\d{1,4})\\.(\\d{1,4})(?:\\.(\\d{1,4}))?(?:-[\\w.]+)?");
  private static final Comparator<ReleaseNumber> ORDER =
      Comparator.comparingInt(ReleaseNumber::major)
          .thenComparingInt(ReleaseNumber::minor)
          .thenComparingInt(ReleaseNumber::patch);

  /** Before every release. */
  public static final ReleaseNumber NONE = new ReleaseNumber(0, 0, 0);

  /** This build's. */
  public static final ReleaseNumber CURRENT = ofThisBuild();

  /** Takes "0.6" as 0.6.0, and ignores a suffix such as "-SNAPSHOT". */
  public static ReleaseNumber parse(String text) {
    Matcher parts = TEXT.matcher(text);
    if (!parts.matches()) {
      throw new IllegalArgumentException("\"" + text + "\" is not a release like 0.5 or 0.5.1");
    }
    return new ReleaseNumber(
        Integer.parseInt(parts.group(1)),
        Integer.parseInt(parts.group(2)),
        parts.group(3) == null ? 0 : Integer.parseInt(parts.group(3)));
  }

  public boolean isBefore(ReleaseNumber other) {
    return compareTo(other) < 0;
  }

  @Override
  public int compareTo(ReleaseNumber other) {
    return ORDER.compare(this, other);
  }

  @Override
  public String toString() {
    return major + "." + minor + "." + patch;
  }

  private static ReleaseNumber ofThisBuild() {
    try (InputStream in = ReleaseNumber.class.getResourceAsStream("release.txt")) {
      return parse(new String(Objects.requireNonNull(in).readAllBytes(), UTF_8).strip());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
