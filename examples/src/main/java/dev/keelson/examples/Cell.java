package dev.keelson.examples;

import java.util.List;

/** A cube of space that holds at most one pipe. The x axis runs along the ship. */
record Cell(int x, int y, int z) {
  List<Cell> neighbours() {
    return List.of(
        new Cell(x + 1, y, z),
        new Cell(x - 1, y, z),
        new Cell(x, y + 1, z),
        new Cell(x, y - 1, z),
        new Cell(x, y, z + 1),
        new Cell(x, y, z - 1));
  }
}
