package dev.keelson.server.host;

import java.util.Locale;

/** Something that a node measures. Each is an enum's constant, declared with its help text. */
public interface Metric {
  String name();

  /** What it measures, as one line of plain words that gives the unit. */
  String help();

  /** Its name in a node's status. */
  default String key() {
    return name().toLowerCase(Locale.ROOT);
  }
}
