package dev.keelson.bridge;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.keelson.client.View;
import dev.keelson.objects.Document;
import dev.keelson.objects.DocumentIndex;
import dev.keelson.objects.DocumentTable;
import dev.keelson.objects.Documents;
import dev.keelson.objects.ObjectTransaction;
import dev.keelson.objects.ObjectView;
import dev.keelson.objects.Ref;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The calls that any transaction takes. */
final class ReadCalls {
  private ReadCalls() {}

  static ObjectNode perform(ObjectView view, TableQueries queries, ProgramCall call) {
    return switch (call.op()) {
      case "get" -> get(view.raw(), call);
      case "root" -> {
        OptionalLong id = view.raw().root(call.text("name"));
        yield id.isPresent()
            ? Json.object().put("object", id.getAsLong())
            : Json.object().putNull("object");
      }
      case "roots" -> Json.object("roots", Json.MAPPER.valueToTree(view.raw().roots()));
      case "indexGet" -> {
        DocumentIndex index = index(view, call);
        yield ids(
            call.values("keys").stream()
                .map(key -> index.get(view, meantKey(view, index, call, key))));
      }
      case "indexRange" -> range(view, call);
      case "tableFind" -> {
        DocumentTable table = call.queriedTable();
        List<String> fields = call.texts("fields");
        yield ids(call.tableKeys("keys").stream().map(key -> table.find(view, fields, key)));
      }
      case "tableHas" ->
          Json.object().put("has", call.table().has(view, call.declaration("index")));
      case "tableChangedKeys" -> {
        var index = call.has("index") ? call.declaration("index") : null;
        var fields =
            call.has("table")
                ? call.table().changedKeys(view, call.ref("object"), call.document(), index)
                : DocumentTable.changedKeysOfMember(view, call.ref("object"), call.document());
        yield Json.object("fields", Json.MAPPER.valueToTree(fields));
      }
      case "tableQuery" -> queries.begin(call);
      case "tableNext" -> queries.resume(call);
      case "setContains" ->
          Json.object()
              .put(
                  "contains", Documents.set(call.number("set")).contains(view, call.ref("member")));
      case "setMembers" -> ids(Documents.set(call.number("set")).stream(view).map(Optional::of));
      case "sumGet" -> Json.object().put("value", Documents.sum(call.number("sum")).get(view));
      default -> {
        if (view instanceof ObjectTransaction tx) {
          yield Writes.perform(tx, call);
        }
        throw new IllegalArgumentException(
            "A read-only transaction has no call \"%.80s\"".formatted(call.op()));
      }
    };
  }

  static DocumentIndex index(ObjectView view, ProgramCall call) {
    return DocumentIndex.open(view, call.number("index"));
  }

  /** The stored key that the program means by one that it gives. */
  static JsonNode meantKey(ObjectView view, DocumentIndex index, ProgramCall call, JsonNode key) {
    return call.flag("microseconds") ? index.keyInSameMicrosecond(view, key) : key;
  }

  private static @Nullable JsonNode bound(DocumentIndex index, ProgramCall call, String name) {
    JsonNode key = call.optionalValue(name);
    return key != null && call.flag("microseconds") ? index.startOfMicrosecond(key) : key;
  }

  private static ObjectNode ids(Stream<Optional<Ref<Document>>> found) {
    ArrayNode ids = Json.MAPPER.createArrayNode();
    found.forEachOrdered(ref -> ids.add(ref.map(Ref::id).orElse(null)));
    return Json.object("objects", ids);
  }

  private static ObjectNode get(View view, ProgramCall call) {
    long[] ids = call.ids("objects");
    JsonNode stamps = call.arguments().path("stamps");
    if (ids.length > 1) {
      view.prefetch(ids);
    }
    ArrayNode objects = Json.MAPPER.createArrayNode();
    long chars = 0;
    for (int i = 0; i < ids.length && chars < Pipe.ANSWER_CHARS; i++) {
      PrintedObject printed = view.get(ids[i], PrintedObject.PRINTER);
      if (printed == null) {
        objects.addNull();
      } else if (printed.stamp() == stamps.path(i).longValue()) {
        objects.add(true);
      } else {
        objects.add(printed.toNode());
        chars += printed.text().length();
      }
    }
    return Json.object("objects", objects);
  }

  private static ObjectNode range(ObjectView view, ProgramCall call) {
    int limit = call.limit();
    DocumentIndex index = index(view, call);
    var entries =
        index
            .range(
                view,
                bound(index, call, "from"),
                bound(index, call, "to"),
                call.flag("descending"),
                call.optionalValue("after"))
            .limit(limit)
            .map(
                entry ->
                    Json.MAPPER
                        .createArrayNode()
                        .add(JsonValues.toJson(entry.getKey()))
                        .add(entry.getValue().id()));
    return Json.object("entries", Json.array(entries));
  }
}
