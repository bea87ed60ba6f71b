package dev.keelson.bench.ship;

/** How a ship's assemblies are stored. */
public enum Layout {
  /** 64 objects of one size on a page. The tool knows every object's id. */
  FLAT,
  /** A {@link Head} that lists parts and neighbours, on one page with its parts. */
  LINKED,
  /** Like {@link #LINKED}, with all objects on pages at random. */
  SCATTERED,
  /** Like {@link #LINKED}, with the parts in a table that has indexes. */
  INDEXED
}
