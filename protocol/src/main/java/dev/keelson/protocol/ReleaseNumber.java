package dev.keelson.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A release of Keelson, such as 0.5.1. */
public record ReleaseNumber(int major, int minor, int patch) implements Comparable<ReleaseNumber> {
  private static final Pattern TEXT =
      Pattern.compile("(\\d{1,4})\\.(\\d{1,4})(?:\\.(\\d{1,4}))?(?:-[\\w.]+)?");

  /** Before every release. */
  public static final ReleaseNumber NONE = new ReleaseNumber(0, 0, 0);

  /** This build's. */
  public static final ReleaseNumber CURRENT = ofThisBuild();

  public ReleaseNumber {
    if (Math.min(major, Math.min(minor, patch)) < 0
        || Math.max(major, Math.max(minor, patch)) > 9999) {
      throw new MalformedException("a release's numbers go from 0 to 9999");
    }
  }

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
    int byMajor = Integer.compare(major, other.major);
    int byMinor = byMajor != 0 ? byMajor : Integer.compare(minor, other.minor);
    return byMinor != 0 ? byMinor : Integer.compare(patch, other.patch);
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
