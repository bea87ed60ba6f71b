package dev.keelson.bridge;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.keelson.client.LimitExceededException;
import dev.keelson.objects.Document;
import dev.keelson.objects.DocumentTable;
import dev.keelson.objects.ObjectView;
import dev.keelson.objects.Ref;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;

/** The queries of tables that one run of a body has begun, and has not read to their ends. */
final class TableQueries {
  private static final int MOST_CURSORS = 10_000;

  private final ObjectView view;

  /** By the number that the program chose. It frees one by using the number again. */
  private final Map<Long, Iterator<Ref<Document>>> cursors = new HashMap<>();

  TableQueries(ObjectView view) {
    this.view = view;
  }

  /** The query that a call's arguments describe. */
  static Function<ObjectView, Stream<Ref<Document>>> parse(ProgramCall call) {
    DocumentTable table = call.queriedTable();
    boolean descending = call.flag("descending");
    boolean isRange = call.has("from") || call.has("to") || descending;
    long kinds = Stream.of(isRange, call.has("key"), call.has("box")).filter(is -> is).count();
    if (kinds > 1) {
      throw new IllegalArgumentException("A query has a key, a range or a box, and not several");
    } else if (kinds == 0 && !call.has("fields")) {
      return table::all;
    }
    List<String> fields = call.texts("fields");
    if (call.has("key")) {
      List<JsonNode> key = call.values("key");
      return view -> table.where(view, fields, key);
    } else if (call.has("box")) {
      List<JsonNode> box = call.values("box");
      return view -> table.intersecting(view, fields, box);
    }
    List<JsonNode> from = call.has("from") ? call.values("from") : null;
    List<JsonNode> to = call.has("to") ? call.values("to") : null;
    return view -> table.range(view, fields, from, to, descending);
  }

  ObjectNode begin(ProgramCall call) {
    long cursor = call.number("cursor");
    int limit = call.number("limit") == 0 ? 0 : call.limit();
    cursors.remove(cursor);
    if (cursors.size() >= MOST_CURSORS) {
      throw new LimitExceededException(
          "A transaction may have " + MOST_CURSORS + " unfinished queries at once");
    }
    return take(cursor, parse(call).apply(view).iterator(), limit);
  }

  ObjectNode resume(ProgramCall call) {
    long cursor = call.number("cursor");
    int limit = call.limit();
    Iterator<Ref<Document>> members = cursors.remove(cursor);
    if (members == null) {
      throw new IllegalArgumentException("This run has no unfinished query with cursor " + cursor);
    }
    return take(cursor, call.flag("toTheEnd") ? readAtOnce(members) : members, limit);
  }

  /** Asked for all that is left, a query fetches it together, and not in rounds that grow. */
  private static Iterator<Ref<Document>> readAtOnce(Iterator<Ref<Document>> members) {
    List<Ref<Document>> rest = new ArrayList<>();
    members.forEachRemaining(rest::add);
    return rest.iterator();
  }

  /** A query that fails loses its cursor, since going on would leave out a part of its answer. */
  private ObjectNode take(long cursor, Iterator<Ref<Document>> members, int limit) {
    ArrayNode ids = Json.MAPPER.createArrayNode();
    while (ids.size() < limit && members.hasNext()) {
      ids.add(members.next().id());
    }
    if (ids.size() == limit) {
      cursors.put(cursor, members);
    }
    return Json.object("objects", ids);
  }
}
