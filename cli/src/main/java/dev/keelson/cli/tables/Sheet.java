package dev.keelson.cli.tables;

import static java.util.stream.Collectors.joining;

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
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.CRC32;

/**
 * A query's rows as a CSV file that can come back from a spreadsheet. The first cell of a row is
 * {@code ID@COMMIT}: its object, and the commit as of which it was written. That column's heading
 * ends with a digest of each other heading. The second column is empty, and its heading is a number
 * that shows how the spreadsheet has read and written numbers.
 *
 * @param listsColumns false for a file of 0.7.0, which has no digests
 * @param unendedRow the number of the last row if no line break follows it, and otherwise 0
 */
public record Sheet(
    char decimalSign,
    List<Column> columns,
    List<Line> lines,
    boolean listsColumns,
    int unendedRow) {
  /** No older character set has its last sign, so a file that has lost others has lost this one. */
  private static final String HEADING = "$row \u2713";

  private static final BigDecimal SAMPLE = new BigDecimal("1234.567");

  /** Sorting or a title may have moved the headings to any row. */
  private static final Pattern HEADINGS =
      Pattern.compile(
          "(?m)^[,;\uFEFF]*\"?" + Pattern.quote("$row ") + "(.)(?: [a-z]+)?\"?([^\\w\\r\\n\"])");

  private static final int DIGEST_LENGTH = 4;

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
          TextNode.valueOf(
              rows.names().stream()
                  .map(Sheet::digestOf)
                  .collect(joining("", HEADING + " ", ""))
                  .strip()),
          Stream.<JsonNode>concat(
                  Stream.of(DecimalNode.valueOf(SAMPLE)),
                  rows.names().stream().map(TextNode::valueOf))
              .toList());
      for (Iterator<Rows.Row> each = rows.stream().iterator(); each.hasNext(); ) {
        Rows.Row row = each.next();
        out.write(
            TextNode.valueOf(row.id() + "@" + commit),
            Stream.concat(
                    Stream.of(NullNode.getInstance()),
                    row.values().stream().map(value -> SheetNumber.cellFor(value, decimalSign)))
                .toList());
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
    Matcher start = HEADINGS.matcher(text);
    if (!start.find()) {
      throw new CommandException(
          "%s has no row that begins with the heading \"%s\" and a separator. Edit a file from `keelson query --csv`, and keep its headings and first two columns."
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
      return of(rows.readAll(), text.endsWith("\n") || text.endsWith("\r"));
    } catch (JsonProcessingException e) {
      throw new CommandException(file + " is not valid CSV: " + e.getOriginalMessage());
    }
  }

  private static Sheet of(List<List<String>> rows, boolean isEnded) {
    int first =
        IntStream.range(0, rows.size())
            .filter(i -> !isBlank(rows.get(i)) && rows.get(i).getFirst().startsWith(HEADING))
            .findFirst()
            .orElseThrow(
                () -> new CommandException("The column \"" + HEADING + "\" must be the first."));
    List<String> headings = rows.get(first);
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
    String digests = headings.getFirst().substring(HEADING.length()).strip();
    if (!digests.isEmpty()) {
      refuseAdded(columns, digests);
    }
    List<Line> lines = new ArrayList<>();
    Map<Long, Integer> numbers = new HashMap<>();
    for (int i = 0; i < rows.size(); i++) {
      if (i != first && !isBlank(rows.get(i)) && !(i < first && isTitle(rows.get(i)))) {
        Line line = lineOf(i + 1, rows.get(i), places);
        Integer earlier = numbers.put(line.id, line.number);
        if (earlier != null) {
          throw new CommandException(
              "Rows %d and %d are about the same object.".formatted(earlier, line.number));
        }
        lines.add(line);
      }
    }
    return new Sheet(
        sample.contains(",") ? ',' : '.',
        columns,
        lines,
        !digests.isEmpty(),
        isEnded ? 0 : rows.size());
  }

  Cell cell(Line line, int column) {
    return new Cell(line.cells.get(column), decimalSign);
  }

  /** Refuses a changed cell of which the file may lack a part, or which it may never have had. */
  void checkThatItIsWhole(Line line, int column) throws Cell.MisfitException {
    if (line.number == unendedRow && column == columns.size() - 1) {
      throw new Cell.MisfitException(
          "the file ends in it without a line break, and may have been cut short. If it is whole, add one, or move the row up");
    } else if (!listsColumns && line.cells.get(column).isEmpty()) {
      throw new Cell.MisfitException(
          "a file of 0.7.0 does not say whether it had that column. Query again");
    }
  }

  private static String digestOf(String heading) {
    CRC32 checksum = new CRC32();
    checksum.update(heading.getBytes(StandardCharsets.UTF_8));
    StringBuilder letters = new StringBuilder();
    for (long rest = checksum.getValue(); letters.length() < DIGEST_LENGTH; rest /= 26) {
      letters.append((char) ('a' + rest % 26));
    }
    return letters.toString();
  }

  private static void refuseAdded(List<Column> columns, String digests) {
    Set<String> queried =
        Set.copyOf(List.of(digests.split("(?<=\\G.{%d})".formatted(DIGEST_LENGTH), -1)));
    for (Column column : columns) {
      if (!queried.contains(digestOf(column.name()))) {
        throw new CommandException(
            "The query had no column \"%.80s\". Delete it, or query again with it."
                .formatted(column.name()));
      }
    }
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

  /** A row with more than one cell may be an added one, or one that has lost its first cell. */
  private static boolean isTitle(List<String> row) {
    return row.stream().filter(cell -> !cell.isBlank()).count() == 1
        && !ROW.matcher(CsvWriter.textOf(row.getFirst())).matches();
  }

  private static boolean isBlank(List<String> row) {
    return row.stream().allMatch(String::isBlank);
  }

  private static CommandException notUtf8(Path file) {
    return new CommandException(
        file
            + " is no CSV file in UTF-8, and another encoding may lose letters. Save it as \"CSV UTF-8\".");
  }
}
