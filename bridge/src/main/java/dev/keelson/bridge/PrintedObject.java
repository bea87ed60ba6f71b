package dev.keelson.bridge;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import dev.keelson.client.Decoder;
import dev.keelson.objects.Document;
import dev.keelson.objects.DocumentTable;
import dev.keelson.objects.Documents;
import dev.keelson.objects.WrongTypeException;
import java.io.UncheckedIOException;
import java.util.concurrent.atomic.AtomicLong;

/**
 * A stored object as JSON. The cache keeps it with that version of the object.
 *
 * @param stamp differs for each printing, so a program that names it has this very text
 */
record PrintedObject(long stamp, String text) {
  static final Decoder<PrintedObject> PRINTER = PrintedObject::of;

  private static final AtomicLong STAMPS = new AtomicLong();

  static PrintedObject of(byte[] bytes) {
    ObjectNode object = Json.object();
    try {
      Document document = Documents.read(bytes);
      object.put("type", document.type()).set("value", JsonValues.toJson(document.fields()));
      long table = DocumentTable.tableOf(bytes);
      if (table != 0) {
        object.put("table", table);
      }
    } catch (WrongTypeException e) {
      object.put("bytes", bytes).put("why", e.getMessage());
    }
    long stamp = STAMPS.incrementAndGet();
    object.put("size", bytes.length).put("stamp", stamp);
    try {
      return new PrintedObject(stamp, Json.MAPPER.writeValueAsString(object));
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }

  JsonNode toNode() {
    return JsonNodeFactory.instance.rawValueNode(new RawValue(text));
  }
}
