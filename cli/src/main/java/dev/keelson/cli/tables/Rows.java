package dev.keelson.cli.tables;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.keelson.cli.console.CommandException;
import dev.keelson.cli.transfer.CsvWriter;
import dev.keelson.client.View;
import dev.keelson.objects.Document;
import dev.keelson.objects.Documents;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/** The chosen values of some members, as one snapshot has them. */
public final class Rows {
  private static final int FETCHED_TOGETHER = 5000;

  public record Row(long id, List<JsonNode> values) {}

  private record Member(long id, ObjectNode fields) {}

  private final View view;
  private final long[] ids;
  private final List<Column> columns;

  /** Given no columns, it has every field of the members. */
  public Rows(View view, long[] ids, List<Column> chosen) {
    this.view = view;
    this.ids = ids.clone();
    columns = chosen.isEmpty() ? allFields() : chosen;
    // Otherwise a misspelled name would look like a field that is empty.
    for (Column column : chosen) {
      if (ids.length > 0
          && members(List.of(column))
              .allMatch(member -> column.valueIn(member.id, member.fields, view).isMissingNode())) {
        throw new CommandException(
            "None of these members has \"%s\". They have: %s"
                .formatted(column.name(), allFields().stream().map(Column::name).toList()));
      }
    }
  }

  public List<String> names() {
    return columns.stream().map(Column::name).toList();
  }

  public Stream<Row> stream() {
    return members(columns)
        .map(
            member ->
                new Row(
                    member.id,
                    columns.stream()
                        .map(column -> column.valueIn(member.id, member.fields, view))
                        .toList()));
  }

  private List<Column> allFields() {
    Set<String> names = new LinkedHashSet<>();
    members(List.of())
        .forEach(
            member -> {
              member.fields.fieldNames().forEachRemaining(names::add);
              if (names.size() >= CsvWriter.MAX_COLUMNS) {
                throw new CommandException("These members have too many fields. Use --select.");
              }
            });
    return names.stream().map(Column::new).toList();
  }

  private Stream<Member> members(List<Column> wanted) {
    return Arrays.stream(ids)
        .boxed()
        .gather(Gatherers.windowFixed(FETCHED_TOGETHER))
        .flatMap(some -> fetch(some, wanted).stream());
  }

  private List<Member> fetch(List<Long> some, List<Column> wanted) {
    view.prefetch(some.stream().mapToLong(id -> id).toArray());
    List<Member> members =
        some.stream()
            .map(
                id -> new Member(id, Documents.read(Objects.requireNonNull(view.get(id))).fields()))
            .toList();
    view.prefetch(
        members.stream()
            .flatMap(member -> wanted.stream().map(column -> column.referenceIn(member.fields)))
            .filter(Document::isReference)
            .mapToLong(Document::target)
            .distinct()
            .toArray());
    return members;
  }
}
