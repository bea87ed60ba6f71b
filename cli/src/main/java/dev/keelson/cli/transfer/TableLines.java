package dev.keelson.cli.transfer;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import dev.keelson.client.internal.format.Membership;
import dev.keelson.objects.Document;
import dev.keelson.objects.internal.cbor.ForeignCbor;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Makes a file and {@link Membership} agree on what belongs to a table, however the file or the
 * stored bytes spell it.
 */
final class TableLines {
  static final String BAD_MARK =
      "\"%s\" must be [{\"$ref\": id}], with the id of a %s in this file"
          .formatted(Membership.FIELD, Membership.DEFINITION);

  private TableLines() {}

  /**
   * Gives the field that names a table, if there is one, the form of a mark, or refuses it. Returns
   * false if it holds no reference at all. In an export, that was an ordinary field.
   */
  static boolean normalizeMark(Document document) {
    JsonNode mark = document.fields().path(Membership.FIELD);
    if (mark instanceof ArrayNode tables
        && tables.size() <= 1
        && tables.valueStream().allMatch(Document::isReference)) {
      document.fields().set(Membership.FIELD, Document.list().addAll(tables));
      return true;
    } else if (holdsReference(mark)) {
      throw new IllegalArgumentException(BAD_MARK);
    }
    return mark.isMissingNode();
  }

  private static boolean holdsReference(JsonNode node) {
    return Document.isReference(node) || node.valueStream().anyMatch(TableLines::holdsReference);
  }

  /** Whether these are a member or a part of a table, which must never be loaded as plain bytes. */
  static boolean belongToATable(byte[] bytes) {
    return Membership.tableOf(bytes) != 0 || Membership.isInternal(bytes);
  }

  /** The document with all the data of these bytes, in whatever spelling, or null if none has. */
  static @Nullable Document losslessDocument(byte[] bytes) {
    Document document = SelectedObjects.documentIn(bytes);
    if (document == null || ForeignCbor.firstLoss(bytes) != null) {
      return null;
    }
    boolean hasTrailingBytes =
        SelectedObjects.documentIn(Arrays.copyOf(bytes, bytes.length - 1)) != null;
    return hasTrailingBytes ? null : document;
  }

  /** Whether a stored object has the field that names a table, but not in the form of a mark. */
  static boolean hasStrayMark(byte[] bytes) {
    Document document = Membership.markOf(bytes) == null ? SelectedObjects.documentIn(bytes) : null;
    JsonNode field = document == null ? null : document.fields().get(Membership.FIELD);
    return field != null && !(field.isArray() && field.isEmpty());
  }
}
