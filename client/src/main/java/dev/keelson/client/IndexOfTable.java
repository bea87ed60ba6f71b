package dev.keelson.client;

/**
 * The index of a table that a conflict or a clash is about.
 *
 * @param table the table's id
 * @param members the stored type of one of its members, such as {@code Pipe}
 * @param index in words, such as {@code unique index on tag}
 */
public record IndexOfTable(long table, String members, String index) {
  @Override
  public String toString() {
    return "the %s of Table<%s> %d".formatted(index, members, table);
  }
}
