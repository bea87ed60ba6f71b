package dev.keelson.bridge;

import com.fasterxml.jackson.core.io.NumberInput;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.BigIntegerNode;
import com.fasterxml.jackson.databind.node.BinaryNode;
import com.fasterxml.jackson.databind.node.DecimalNode;
import com.fasterxml.jackson.databind.node.DoubleNode;
import com.fasterxml.jackson.databind.node.LongNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.keelson.objects.Document;
import dev.keelson.objects.Documents;
import java.util.Base64;
import java.util.Set;

/**
 * Turns stored values into JSON and back. Nothing is lost by a parser that has only 64-bit integers
 * and doubles, which is how this differs from an export.
 */
final class JsonValues {
  private static final String MARK = "$";
  private static final String REF = "$ref";
  private static final String BYTES = "$bytes";
  private static final String DOUBLE = "$double";
  private static final String DECIMAL = "$decimal";
  private static final String INTEGER = "$integer";
  private static final String EMPTY = "$empty";
  private static final String SET = "$set";
  private static final String ARRAY = "$array";
  private static final Set<String> NOT_FINITE = Set.of("NaN", "Infinity", "-Infinity");

  private JsonValues() {}

  static JsonNode toJson(JsonNode stored) {
    if (stored.isObject()) {
      ObjectNode fields = Json.object();
      stored.forEachEntry(
          (name, value) -> fields.set(name.startsWith(MARK) ? MARK + name : name, toJson(value)));
      return fields;
    } else if (stored.isArray()) {
      ArrayNode elements = Json.MAPPER.createArrayNode();
      stored.forEach(element -> elements.add(toJson(element)));
      return Document.isList(stored)
          ? elements
          : Json.object(Document.isSet(stored) ? SET : ARRAY, elements);
    } else if (Document.isReference(stored)) {
      return Json.object().put(REF, Document.target(stored));
    } else if (Document.isEmptyNumber(stored)) {
      return Json.object().put(EMPTY, true);
    } else if (stored.isBinary()) {
      return Json.object(BYTES, stored);
    } else if (stored.isBigDecimal()) {
      return Json.object().put(DECIMAL, stored.decimalValue().toString());
    } else if (stored.isBigInteger() && !stored.canConvertToLong()) {
      return Json.object().put(INTEGER, stored.asText());
    } else if (stored.isDouble() && !Double.isFinite(stored.doubleValue())) {
      return Json.object().put(DOUBLE, stored.asText());
    }
    return stored;
  }

  static JsonNode toStored(JsonNode json) {
    if (json.isArray()) {
      return fill(Document.list(), json);
    } else if (json.isIntegralNumber() && json.canConvertToLong()) {
      return LongNode.valueOf(json.longValue());
    } else if (json.isDouble() && !Double.isFinite(json.doubleValue())) {
      throw new IllegalArgumentException("A number is too large for a double. Use " + DECIMAL);
    } else if (!json.isObject()) {
      return json;
    }
    ObjectNode fields = Json.object();
    for (var field : json.properties()) {
      String name = field.getKey();
      if (!name.startsWith(MARK)) {
        fields.set(name, toStored(field.getValue()));
      } else if (name.startsWith(MARK, 1)) {
        fields.set(name.substring(1), toStored(field.getValue()));
      } else if (json.size() == 1) {
        return marked(name, field.getValue());
      } else {
        throw unknownMark(name);
      }
    }
    return fields;
  }

  private static JsonNode marked(String mark, JsonNode json) {
    return switch (mark) {
      case REF -> Document.reference(Documents.ref(ProgramCall.whole(mark, json)).id());
      case BYTES -> BinaryNode.valueOf(Base64.getDecoder().decode(ProgramCall.text(mark, json)));
      case DECIMAL ->
          DecimalNode.valueOf(NumberInput.parseBigDecimal(ProgramCall.text(mark, json), true));
      case INTEGER ->
          BigIntegerNode.valueOf(NumberInput.parseBigInteger(ProgramCall.text(mark, json), true));
      case DOUBLE -> {
        ProgramCall.expect(
            mark, json, it -> NOT_FINITE.contains(it.asText()), "NaN or an infinity");
        yield DoubleNode.valueOf(Double.parseDouble(json.asText()));
      }
      case EMPTY -> {
        ProgramCall.expect(mark, json, JsonNode::booleanValue, "true");
        yield Document.emptyNumber();
      }
      case SET, ARRAY ->
          fill(
              mark.equals(SET) ? Document.set() : Json.MAPPER.createArrayNode(),
              ProgramCall.expect(mark, json, JsonNode::isArray, "an array"));
      default -> throw unknownMark(mark);
    };
  }

  private static ArrayNode fill(ArrayNode stored, JsonNode elements) {
    elements.forEach(element -> stored.add(toStored(element)));
    return stored;
  }

  private static IllegalArgumentException unknownMark(String name) {
    return new IllegalArgumentException(
        "\"%.80s\" means nothing here. A key that begins with $ takes one more".formatted(name));
  }
}
