package dev.keelson.cli.console;

import java.io.PrintWriter;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Rows of text in columns. Whatever a cell holds, it cannot steer the terminal. */
public final class TextTable {
  private TextTable() {}

  public static void print(List<List<String>> rows, PrintWriter out) {
    String format =
        IntStream.range(0, rows.getFirst().size())
            .map(column -> rows.stream().mapToInt(row -> row.get(column).length()).max().orElse(1))
            .mapToObj(width -> "%-" + width + "s")
            .collect(Collectors.joining("  "));
    rows.forEach(
        row -> out.println(Printable.printable(format.formatted(row.toArray()).stripTrailing())));
  }
}
