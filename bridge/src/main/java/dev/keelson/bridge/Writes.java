package dev.keelson.bridge;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.keelson.objects.Document;
import dev.keelson.objects.DocumentIndex;
import dev.keelson.objects.DocumentTable;
import dev.keelson.objects.Documents;
import dev.keelson.objects.Handle;
import dev.keelson.objects.ObjectTransaction;
import java.util.Map;

/** The calls that only an update takes. */
final class Writes {
  /** If it fails, so does its transaction, which may hold some of the objects. */
  static final String CREATE_ALL = "createAll";

  private Writes() {}

  static ObjectNode perform(ObjectTransaction tx, ProgramCall call) {
    return switch (call.op()) {
      case "create" -> created(create(tx, call, call.document()));
      case CREATE_ALL -> {
        ArrayNode ids = Json.MAPPER.createArrayNode();
        call.documents("values").forEach(value -> ids.add(create(tx, call, value)));
        yield Json.object("objects", ids);
      }
      case "tableCreate" ->
          created(DocumentTable.create(tx, call.declarations("indexes"), call.records()));
      case "indexCreate" -> created(DocumentIndex.create(tx, call.text("keyType")));
      case "setCreate" -> created(Documents.createSet(tx).id());
      case "sumCreate" -> created(tx.createSum().id());
      default -> {
        change(tx, call);
        yield Json.object();
      }
    };
  }

  private static long create(ObjectTransaction tx, ProgramCall call, Document value) {
    Handle near = call.has("near") ? call.ref("near") : null;
    if (!call.has("table")) {
      return Documents.create(tx, value, near).id();
    }
    long member = call.tableToJoin().createMember(tx, value, near).id();
    notePrecision(tx, call, member);
    return member;
  }

  private static void notePrecision(ObjectTransaction tx, ProgramCall call, long written) {
    if (call.flag("microseconds")) {
      Documents.noteInMicroseconds(tx, written);
    }
  }

  private static ObjectNode created(long id) {
    return Json.object().put("object", id);
  }

  private static void change(ObjectTransaction tx, ProgramCall call) {
    switch (call.op()) {
      case "put" -> {
        if (call.has("from")) {
          if (call.flag("force")) {
            throw new IllegalArgumentException("A put takes \"from\" or \"force\", and not both");
          }
          Document from = new Document(call.text("type"), call.fields("from"));
          Documents.put(tx, call.ref("object"), call.fields("asRead"), from, call.document());
        } else if (call.flag("force")) {
          Documents.forcePut(tx, call.ref("object"), call.document());
        } else {
          Documents.put(tx, call.ref("object"), call.fields("asRead"), call.document());
        }
        notePrecision(tx, call, call.number("object"));
      }
      case "delete" -> {
        if (call.flag("force")) {
          Documents.forceDelete(tx, call.ref("object"));
        } else {
          Documents.delete(tx, call.ref("object"), call.fields("asRead"));
        }
      }
      case "rootPut" -> Documents.setRoot(tx, call.text("name"), call.ref("object"));
      case "rootRemove" -> tx.raw().removeRoot(call.text("name"));
      case "message" -> tx.setMessage(call.text("text"));
      case "indexPut" -> {
        DocumentIndex index = ReadCalls.index(tx, call);
        index.putAll(
            tx,
            call.entries("entries").stream()
                .map(
                    entry ->
                        Map.entry(
                            ReadCalls.meantKey(tx, index, call, entry.getKey()), entry.getValue()))
                .toList());
      }
      case "indexRemove" -> {
        DocumentIndex index = ReadCalls.index(tx, call);
        index.remove(tx, ReadCalls.meantKey(tx, index, call, call.value("key")));
      }
      case "indexDelete" -> ReadCalls.index(tx, call).delete(tx);
      case "tableAdd" -> {
        call.tableToJoin().add(tx, call.ref("member"));
        notePrecision(tx, call, call.number("member"));
      }
      case "tableRemove" -> call.table().remove(tx, call.ref("member"));
      case "setAdd" -> Documents.set(call.number("set")).add(tx, call.ref("member"));
      case "setRemove" -> Documents.set(call.number("set")).remove(tx, call.ref("member"));
      case "setDelete" -> Documents.set(call.number("set")).delete(tx);
      case "sumAdd" -> Documents.sum(call.number("sum")).add(tx, call.number("amount"));
      case "sumDelete" -> Documents.sum(call.number("sum")).delete(tx);
      default ->
          throw new IllegalArgumentException(
              "A transaction has no call \"%.80s\"".formatted(call.op()));
    }
  }
}
