package dev.keelson.cli.transfer;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.BinaryNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.keelson.cli.console.CommandException;
import dev.keelson.client.internal.editing.log.PortableEdits;
import dev.keelson.client.internal.work.ExportedAlternatives;
import dev.keelson.objects.Document;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * An alternative in a file: an object with a root of its own, which leads to more parts if it is
 * large. It lists each id of its edits twice, as a number and as a reference, so an import finds
 * out what it has made of them.
 *
 * @param references the ids that those of the edits have now
 */
record AlternativeLine(String name, String writer, PortableEdits edits, List<Long> references) {
  /** Begins the names of these roots. An import makes alternatives of them, and sets none. */
  static final String ROOT = "keelson.exported-alternative/";

  private static final String TYPE = "Keelson<Alternative>";

  // The most that one part holds.
  private static final int PART_BYTES = 1 << 20;
  private static final int PART_IDS = 1 << 15;

  /** The ids of the parts after this first one. */
  static List<Long> laterParts(byte[] first, long line) {
    return targets(fieldsOf(first, line).path("parts"), line);
  }

  static AlternativeLine decode(List<byte[]> parts, long line) {
    var steps = new ByteArrayOutputStream();
    List<Long> ids = new ArrayList<>();
    List<Long> references = new ArrayList<>();
    for (byte[] part : parts) {
      JsonNode fields = fieldsOf(part, line);
      fields.path("ids").forEach(id -> ids.add(id.asLong()));
      references.addAll(targets(fields.path("references"), line));
      if (!(fields.path("edits") instanceof BinaryNode some) || ids.size() != references.size()) {
        throw malformed(line);
      }
      steps.writeBytes(some.binaryValue());
    }
    JsonNode first = fieldsOf(parts.getFirst(), line);
    String name = first.path("name").asText();
    return new AlternativeLine(
        name,
        first.path("writer").asText(),
        new PortableEdits(ExportedAlternatives.decode(name, steps.toByteArray()), ids),
        references);
  }

  /** Writes its parts, the first under this id. */
  void write(long firstId, LongSupplier unusedIds, SelectedObjects.Visitor file)
      throws IOException {
    byte[] steps = ExportedAlternatives.encode(edits.edits());
    int count =
        Math.max(Math.ceilDiv(steps.length, PART_BYTES), Math.ceilDiv(references.size(), PART_IDS));
    ArrayNode later = Document.list();
    for (int number = 1; number < count; number++) {
      long id = unusedIds.getAsLong();
      later.add(Document.reference(id));
      file.visit(id, new Document(TYPE, part(steps, number)).encode());
    }
    ObjectNode first = part(steps, 0).put("name", name).put("writer", writer);
    first.set("parts", later);
    file.visit(firstId, new Document(TYPE, first).encode());
  }

  private ObjectNode part(byte[] steps, int number) {
    int from = (int) Math.min(steps.length, (long) number * PART_BYTES);
    int to = from + Math.min(steps.length - from, PART_BYTES);
    ArrayNode ids = Document.list();
    ArrayNode targets = Document.list();
    for (int i = number * PART_IDS; i < references.size() && ids.size() < PART_IDS; i++) {
      ids.add(edits.ids().get(i));
      targets.add(Document.reference(references.get(i)));
    }
    ObjectNode fields =
        JsonNodeFactory.instance.objectNode().put("edits", Arrays.copyOfRange(steps, from, to));
    fields.set("ids", ids);
    fields.set("references", targets);
    return fields;
  }

  private static JsonNode fieldsOf(byte[] part, long line) {
    Document document = SelectedObjects.documentIn(part);
    if (document == null || !document.type().equals(TYPE)) {
      throw malformed(line);
    }
    return document.fields();
  }

  private static List<Long> targets(JsonNode references, long line) {
    if (!references.valueStream().allMatch(Document::isReference)) {
      throw malformed(line);
    }
    return references.valueStream().map(Document::target).toList();
  }

  private static CommandException malformed(long line) {
    return new CommandException(
        "Line %d is not an alternative as an export writes it.".formatted(line));
  }
}
