package dev.keelson.bench.oo7;

/** The parameters in which OO7's databases differ. */
public record Size(
    int composites, int atomicsEach, int levels, int documentBytes, int manualBytes) {
  public static final Size MEDIUM = new Size(500, 200, 7, 20_000, 1_000_000);

  /** Subassemblies of a complex assembly, components of a base one, and connections from a part. */
  static final int FAN_OUT = 3;

  int baseAssemblies() {
    return Math.powExact(FAN_OUT, levels - 1);
  }
}
