package dev.keelson.cli.tables;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.node.DecimalNode;
import com.fasterxml.jackson.databind.node.NullNode;
import com.fasterxml.jackson.databind.node.TextNode;
import com.fasterxml.jackson.dataformat.csv.CsvMapper;
import com.fasterxml.jackson.dataformat.csv.CsvParser;
import com.fasterxml.jackson.dataformat.csv.CsvSchema;
import dev.keelson.cli.console.CommandException;
import dev.keelson.cli.transfer.CsvWriter;
import dev.keelson.protocol.Ids;
import java.io.IOException;
import java.io.Writer;
import java.math.BigDecimal;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * A query's rows as a CSV file that can come back from a spreadsheet. The first cell of a row is
 * {@code ID@COMMIT}: its object, and the commit as of which it was written. The second column is
 * empty, and its heading is a number that shows how the spreadsheet has read and written numbers.
 */
public record Sheet(char decimalSign, List<Column> columns, List<Line> lines) {
  /** No older character set has its last sign, so a file that has lost others has lost this one. */
  private static final String HEADING = "$row \u2713";

  private static final BigDecimal SAMPLE = new BigDecimal("1234.567");

  private static final Pattern START =
      Pattern.compile("[\\s,;\"\uFEFF]*?\"?" + Pattern.quote("$row ") + "(.)\"?([^\\w\\r\\n\"])?");
  private static final Pattern ROW = Pattern.compile("(\\d{1,18})@(\\d{1,18})");
  private static final long MOST_BYTES = 256 << 20;

  /**
   * A row that is not blank.
   *
   * @param number as the spreadsheet counts rows
   * @param cells one for each column
   */
  record Line(int number, long id, long commit, List<String> cells) {}

  public static void write(Rows rows, long commit, char decimalSign, Writer text)
      throws IOException {
    try (CsvWriter out = new CsvWriter(text, decimalSign)) {
      out.write(
          TextNode.valueOf(HEADING),
          Stream.<JsonNode>concat(
                  Stream.of(DecimalNode.valueOf(SAMPLE)),
                  rows.names().stream().map(TextNode::valueOf))
              .toList());
      for (Iterator<Rows.Row> each = rows.stream().iterator(); each.hasNext(); ) {
        Rows.Row row = each.next();
        out.write(
            TextNode.valueOf(row.id() + "@" + commit),
            Stream.concat(Stream.of(NullNode.getInstance()), row.values().stream()).toList());
      }
    }
  }

  public static Sheet read(Path file) throws IOException {
    if (Files.size(file) > MOST_BYTES) {
      throw new CommandException(file + " has over 256 MiB. Leave out rows that you did not edit.");
    }
    String text;
    try {
      text = Files.readString(file);
    } catch (CharacterCodingException e) {
      throw notUtf8(file);
    }
    Matcher start = START.matcher(text);
    if (!start.lookingAt() || start.group(2) == null) {
      throw new CommandException(
          "%s does not begin with the heading \"%s\" and a separator. Edit a file from `keelson query --csv`, and keep its first row and two columns."
              .formatted(file, HEADING));
    } else if (!HEADING.endsWith(start.group(1))) {
      throw notUtf8(file);
    }
    char separator = start.group(2).charAt(0);
    try (MappingIterator<List<String>> rows =
        new CsvMapper()
            .readerForListOf(String.class)
            .with(CsvParser.Feature.WRAP_AS_ARRAY)
            .with(CsvSchema.emptySchema().withColumnSeparator(separator))
            .readValues(text.startsWith("\uFEFF") ? text.substring(1) : text)) {
      return of(rows.readAll());
    } catch (JsonProcessingException e) {
      throw new CommandException(file + " is not valid CSV: " + e.getOriginalMessage());
    }
  }

  private static Sheet of(List<List<String>> rows) {
    int first = 0;
    while (isBlank(rows.get(first))) {
      first++;
    }
    List<String> headings = rows.get(first);
    if (!headings.getFirst().equals(HEADING)) {
      throw new CommandException("The column \"" + HEADING + "\" must be the first.");
    }
    String sample = headings.size() > 1 ? headings.get(1) : "";
    if (!sample.replace(',', '.').equals(SAMPLE.toString())) {
      throw new CommandException(
          "The second heading was %s, and is now \"%.40s\". Keep that column. If the spreadsheet has changed it, it has misread other numbers too: query again, with or without --decimal-comma."
              .formatted(SAMPLE, sample));
    }
    List<Integer> places = new ArrayList<>();
    for (int place = 2; place < headings.size(); place++) {
      if (!headings.get(place).isEmpty()) {
        places.add(place);
      }
    }
    List<Column> columns =
        places.stream().map(place -> new Column(CsvWriter.textOf(headings.get(place)))).toList();
    if (new HashSet<>(columns).size() < columns.size()) {
      throw new CommandException("Two columns have the same heading.");
    }
    List<Line> lines = new ArrayList<>();
    Map<Long, Integer> numbers = new HashMap<>();
    for (int i = first + 1; i < rows.size(); i++) {
      if (!isBlank(rows.get(i))) {
        Line line = lineOf(i + 1, rows.get(i), places);
        Integer earlier = numbers.put(line.id, line.number);
        if (earlier != null) {
          throw new CommandException(
              "Rows %d and %d are about the same object.".formatted(earlier, line.number));
        }
        lines.add(line);
      }
    }
    return new Sheet(sample.contains(",") ? ',' : '.', columns, lines);
  }

  private static Line lineOf(int number, List<String> row, List<Integer> places) {
    Matcher name = ROW.matcher(CsvWriter.textOf(row.getFirst()));
    if (!name.matches() || !Ids.isValid(Long.parseLong(name.group(1)))) {
      throw new CommandException(
          "Row %d does not begin as `keelson query` wrote it. Rows cannot be added."
              .formatted(number));
    } else if (!places.isEmpty() && places.getLast() >= row.size()) {
      throw new CommandException(
          "Row %d has fewer cells than there are headings. The file may have been cut short."
              .formatted(number));
    }
    List<String> cells = places.stream().map(row::get).toList();
    if (row.stream().skip(1).filter(cell -> !cell.isBlank()).count()
        > cells.stream().filter(cell -> !cell.isBlank()).count()) {
      throw new CommandException("Row %d has a cell under no heading.".formatted(number));
    }
    return new Line(number, Long.parseLong(name.group(1)), Long.parseLong(name.group(2)), cells);
  }

  private static boolean isBlank(List<String> row) {
    return row.stream().allMatch(String::isBlank);
  }

  private static CommandException notUtf8(Path file) {
    return new CommandException(
        file + " was not saved as UTF-8, so it may have lost letters. Save it as \"CSV UTF-8\".");
  }
}
