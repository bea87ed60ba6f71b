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
import dev.keelson.protocol.Limits;
import java.util.List;
import java.util.Optional;

/**
 * An alternative in a file: one object with a root of its own. It lists each id of its edits twice,
 * as a number and as a reference, so an import finds out what it has made of them.
 *
 * @param references the ids that those of the edits have now
 */
record AlternativeLine(String name, String writer, PortableEdits edits, List<Long> references) {
  /** Begins the names of these roots. An import makes alternatives of them, and sets none. */
  static final String ROOT = "keelson.exported-alternative/";

  private static final String TYPE = "Keelson<Alternative>";

  // Upper bounds: a number and a reference, and the names.
  private static final int BYTES_AN_ID = 20;
  private static final int OTHER_BYTES = 8192;

  static AlternativeLine decode(byte[] bytes, long line) {
    Document document = SelectedObjects.documentIn(bytes);
    JsonNode fields =
        document == null || !document.type().equals(TYPE)
            ? JsonNodeFactory.instance.missingNode()
            : document.fields();
    if (!(fields.path("edits") instanceof BinaryNode steps)
        || fields.path("ids").size() != fields.path("references").size()
        || !fields.path("references").valueStream().allMatch(Document::isReference)) {
      throw new CommandException(
          "Line %d is not an alternative as an export writes it.".formatted(line));
    }
    String name = fields.path("name").asText();
    return new AlternativeLine(
        name,
        fields.path("writer").asText(),
        new PortableEdits(
            ExportedAlternatives.decode(name, steps.binaryValue()),
            fields.path("ids").valueStream().map(JsonNode::asLong).toList()),
        fields.path("references").valueStream().map(Document::target).toList());
  }

  /** Empty if it is too large for an object, whatever ids an import gives out. */
  Optional<byte[]> encode() {
    byte[] steps = ExportedAlternatives.encode(edits.edits());
    if (steps.length + (long) BYTES_AN_ID * references.size() + OTHER_BYTES > Limits.OBJECT_BYTES) {
      return Optional.empty();
    }
    ArrayNode ids = Document.list();
    ArrayNode targets = Document.list();
    edits.ids().forEach(ids::add);
    references.forEach(id -> targets.add(Document.reference(id)));
    ObjectNode fields =
        JsonNodeFactory.instance
            .objectNode()
            .put("name", name)
            .put("writer", writer)
            .put("edits", steps);
    fields.set("ids", ids);
    fields.set("references", targets);
    return Optional.of(new Document(TYPE, fields).encode());
  }
}
