package dev.keelson.audit.load;

import java.util.Locale;

/** A workstation's process. Each has a certificate and a loopback address of its own. */
public enum Desk {
  LARGE(0, 64 << 20, 1),
  TINY(1, 700_000, 1),
  MANY(2, 12 << 20, 10),
  HASTY(3, 4 << 20, 1),
  FAR(4, 12 << 20, 4),
  FARFILE(5, 32 << 20, 1),
  DESIGNER(6, 16 << 20, 1),
  FARDESIGNER(7, 16 << 20, 1),
  CROWD(8, 1 << 20, 200);

  final int index;
  final int cacheBytes;
  final int connections;

  Desk(int index, int cacheBytes, int connections) {
    this.index = index;
    this.cacheBytes = cacheBytes;
    this.connections = connections;
  }

  public String label() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** What the names of its calls begin with. */
  public String prefix() {
    return label() + "-";
  }

  public boolean isFar() {
    return this == FAR || this == FARFILE || this == FARDESIGNER;
  }

  public boolean isDesigner() {
    return this == DESIGNER || this == FARDESIGNER;
  }

  boolean hasCacheFile() {
    return this == LARGE || this == HASTY || this == FARFILE || this == DESIGNER;
  }

  boolean isHasty() {
    return this == HASTY || this == CROWD || isDesigner();
  }
}
