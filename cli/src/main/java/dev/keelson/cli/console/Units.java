package dev.keelson.cli.console;

import java.util.Locale;

/** Sizes as people read them. */
public final class Units {
  private Units() {}

  public static String bytes(long count) {
    if (count < 1000) {
      return count + " B";
    }
    int power = (int) (Math.log10((double) count) / 3);
    return String.format(
        Locale.ROOT, "%.1f %cB", count / Math.pow(1000, power), "kMGTPE".charAt(power - 1));
  }
}
