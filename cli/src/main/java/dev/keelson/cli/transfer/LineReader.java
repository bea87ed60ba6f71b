package dev.keelson.cli.transfer;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import com.fasterxml.jackson.core.io.JsonEOFException;
import com.fasterxml.jackson.core.io.NumberInput;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.BigIntegerNode;
import com.fasterxml.jackson.databind.node.BinaryNode;
import com.fasterxml.jackson.databind.node.BooleanNode;
import com.fasterxml.jackson.databind.node.DecimalNode;
import com.fasterxml.jackson.databind.node.DoubleNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.LongNode;
import com.fasterxml.jackson.databind.node.NullNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import dev.keelson.cli.console.CommandException;
import dev.keelson.objects.Document;
import dev.keelson.protocol.Limits;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.math.BigDecimal;
import java.nio.charset.CharacterCodingException;
import java.util.Base64;
import java.util.Map;
import java.util.Set;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Parses a chunk of a file into {@link Line}s, and refuses whatever it would have to guess at. */
final class LineReader implements Closeable {
  private static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();

  /**
   * A number has 2.41 digits for each byte that stores it. The parser copies a token several times
   * before it can be weighed, so a small heap lowers the limit.
   */
  private static final int MAX_TOKEN_CHARS =
      (int) Math.min(3 * Limits.OBJECT_BYTES, HEAP_BYTES / 16);

  /** About what a token takes in a line's tree, apart from its text. */
  private static final int VALUE_HEAP_BYTES = 32;

  private static final int CONTAINER_HEAP_BYTES = 128;

  /**
   * Allows for a line's own keys and the markers that are open. The exact size is checked later.
   */
  private static final int UNSTORED_WEIGHT = 4 * Line.MAX_DEPTH;

  /** Only a double has one. */
  private static final JsonNode NEGATIVE_ZERO = DoubleNode.valueOf(-0.0);

  private static final JsonFactory JSON =
      JsonFactory.builder()
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .enable(StreamReadFeature.USE_FAST_BIG_NUMBER_PARSER)
          // Names include the keys of users' maps, which may all collide in the parser's table.
          .disable(JsonFactory.Feature.INTERN_FIELD_NAMES)
          .disable(JsonFactory.Feature.FAIL_ON_SYMBOL_HASH_OVERFLOW)
          .streamReadConstraints(
              StreamReadConstraints.builder()
                  .maxNestingDepth(Line.MAX_DEPTH)
                  .maxStringLength(MAX_TOKEN_CHARS)
                  .maxNameLength(MAX_TOKEN_CHARS)
                  .maxNumberLength(MAX_TOKEN_CHARS)
                  .build())
          .build();

  private static final String NOT_UTF_8 =
      "the text is not UTF-8. Save the file as UTF-8, or convert it with iconv";

  private final JsonParser in;
  private final ToLongFunction<String> references;
  private final long firstLine;
  private long lineNumber;

  /** A lower bound on the stored size of the current line. */
  private long weight;

  /** About what the current line takes in memory, which may be a hundred times that. */
  private long heapBytes;

  /** The function gives the number to put in a reference to each id. */
  LineReader(InputStream input, long firstLine, ToLongFunction<String> references)
      throws IOException {
    this.in = JSON.copy().createParser(new Utf8Reader(input));
    this.references = references;
    this.firstLine = firstLine;
    lineNumber = firstLine;
  }

  /** Where the latest line began. */
  long lineNumber() {
    return lineNumber;
  }

  CommandException error(String problem) {
    return error(lineNumber, problem);
  }

  static CommandException error(long lineNumber, String problem) {
    return new CommandException("line " + lineNumber + ": " + problem);
  }

  /** The next line, or null at the end of the chunk. */
  @Nullable Line next() throws IOException {
    boolean begun = false;
    try {
      JsonToken token = in.nextToken();
      if (token == null) {
        return null;
      }
      begun = true;
      lineNumber = lineOf(in.currentTokenLocation());
      weight = 0;
      heapBytes = 0;
      if (token != JsonToken.START_OBJECT) {
        throw error("expected one JSON object a line, with no array around them");
      }
      return interpret(readObject());
    } catch (CharacterCodingException e) {
      throw error(lineOf(in.currentLocation()), NOT_UTF_8);
    } catch (JsonEOFException e) {
      throw error("invalid JSON: this line's object is not closed, or the file is cut short in it");
    } catch (JsonProcessingException e) {
      long at = lineOf(in.currentLocation());
      if (e instanceof StreamConstraintsException
          && String.valueOf(e.getMessage()).contains(" length ")) {
        throw MAX_TOKEN_CHARS < 3 * Limits.OBJECT_BYTES ? tooLargeForHeap(at) : tooLarge(at);
      }
      String problem = explain(e);
      throw begun && at != lineNumber
          ? error(problem + " (seen on line " + at + ")")
          : error(at, problem);
    }
  }

  private long lineOf(JsonLocation location) {
    return firstLine - 1 + location.getLineNr();
  }

  /** The parser's message, with advice for this program's users in place of that for its own. */
  private static String explain(JsonProcessingException e) {
    String message = String.valueOf(e.getOriginalMessage());
    if (message.contains("(CTRL-CHAR, code 0)")) {
      return NOT_UTF_8; // UTF-16 is full of zeros.
    }
    return "invalid JSON: "
        + message
            .replaceFirst("'(NaN|-?Infinity)': enable .*", "'$1': write {\"\\$double\": \"$1\"}")
            .replaceFirst("(?<=code 31\\)\\)).*", ". If the file is gzipped, end its name in .gz")
            .replaceFirst(", from `StreamReadConstraints.*`", "")
            .replaceFirst(" \\(not recognized as one since .*", "");
  }

  private Line interpret(JsonNode line) {
    if (has(line, "id", "type", "value") || has(line, "id", "type", Line.ARRAYS, "value")) {
      if (!(line.path("value") instanceof ObjectNode fields)) {
        throw error("\"value\" must be a JSON object of fields");
      } else if (line.has(Line.ARRAYS)) {
        if (!Line.LISTS.equals(line.path(Line.ARRAYS).textValue())) {
          throw error("\"%s\" must be \"%s\", or be left out".formatted(Line.ARRAYS, Line.LISTS));
        }
        var _ = withLists(fields);
      }
      return new Line.Typed(id(line.path("id")), new Document(text(line, "type"), fields));
    }
    if (has(line, "id", "bytes")) {
      return new Line.Plain(id(line.path("id")), base64(line, "bytes"));
    }
    if (has(line, "id", "deleted") && line.path("deleted").booleanValue()) {
      return new Line.Deleted(id(line.path("id")));
    }
    if (has(line, "root", "id")) {
      return new Line.Root(text(line, "root"), id(line.path("id")));
    }
    if (has(line, "keelson") || has(line, "keelson", "snapshot")) {
      long version = line.path("keelson").longValue();
      if (version < 1 || version > Line.FORMAT_VERSION) {
        throw error(
            "the file is in format version %s, and this program reads versions 1 to %d"
                .formatted(line.path("keelson"), Line.FORMAT_VERSION));
      }
      return new Line.Header(line.has("snapshot"));
    }
    if (has(line, "end")) {
      return new Line.End();
    }
    throw error(
        "expected the keys [id, type, value], [id, bytes] or [root, id], but found %.200s"
            .formatted(line.propertyStream().map(Map.Entry::getKey).toList()));
  }

  /** Turns each array in a value that is no set into a list. It reuses the value's parts. */
  private static JsonNode withLists(JsonNode value) {
    if (value instanceof ObjectNode object) {
      for (Map.Entry<String, JsonNode> field : object.properties()) {
        field.setValue(withLists(field.getValue()));
      }
    } else if (value instanceof ArrayNode array) {
      for (int i = 0; i < array.size(); i++) {
        array.set(i, withLists(array.get(i)));
      }
      return Document.isSet(array) ? array : Document.list().addAll(array);
    }
    return value;
  }

  private static boolean has(JsonNode line, String... keys) {
    for (String key : keys) {
      if (!line.has(key)) {
        return false;
      }
    }
    return line.size() == keys.length;
  }

  private String id(JsonNode node) {
    if (!node.isTextual() && !node.isIntegralNumber()) {
      throw error("an id must be a string or a whole number, not %.80s".formatted(node));
    }
    return node.asText();
  }

  private String text(JsonNode object, String key) {
    if (!object.path(key).isTextual()) {
      throw error("\"" + key + "\" must be a string");
    }
    return object.path(key).textValue();
  }

  private byte[] base64(JsonNode object, String key) {
    try {
      return Base64.getDecoder().decode(text(object, key));
    } catch (IllegalArgumentException e) {
      throw error("\"" + key + "\" is not Base64: " + e.getMessage());
    }
  }

  private JsonNode read(JsonToken token) throws IOException {
    weigh(
        token == JsonToken.VALUE_STRING ? in.getTextLength() / 2 : 1,
        token.isStructStart() ? CONTAINER_HEAP_BYTES : VALUE_HEAP_BYTES + 2L * in.getTextLength());
    return switch (token) {
      case START_OBJECT -> readObject();
      case START_ARRAY -> {
        ArrayNode array = JsonNodeFactory.instance.arrayNode();
        for (JsonToken item = in.nextToken(); item != JsonToken.END_ARRAY; item = in.nextToken()) {
          array.add(read(item));
        }
        yield array;
      }
      case VALUE_STRING -> TextNode.valueOf(in.getText());
      case VALUE_NUMBER_INT -> wholeNumber();
      case VALUE_NUMBER_FLOAT -> fraction(in.getText());
      case VALUE_TRUE, VALUE_FALSE -> BooleanNode.valueOf(token == JsonToken.VALUE_TRUE);
      default -> NullNode.getInstance();
    };
  }

  private JsonNode wholeNumber() throws IOException {
    if (in.getNumberType() == JsonParser.NumberType.BIG_INTEGER) {
      return BigIntegerNode.valueOf(in.getBigIntegerValue());
    }
    return in.getLongValue() == 0 && in.getText().startsWith("-")
        ? NEGATIVE_ZERO
        : LongNode.valueOf(in.getLongValue());
  }

  /** A double if that prints as these very digits, and otherwise an exact decimal. */
  private JsonNode fraction(String digits) {
    double value = NumberInput.parseDouble(digits, true);
    if (Double.toString(value).equals(digits)) {
      return DoubleNode.valueOf(value);
    }
    // Jackson's parser is quick for many digits, but refuses exponents that a BigDecimal can have.
    int mark = Math.max(digits.indexOf('e'), digits.indexOf('E'));
    BigDecimal mantissa =
        NumberInput.parseBigDecimal(mark < 0 ? digits : digits.substring(0, mark), true);
    if (mantissa.signum() == 0 && digits.startsWith("-")) {
      return NEGATIVE_ZERO;
    }
    try {
      long exponent = mark < 0 ? 0 : Long.parseLong(digits.substring(mark + 1));
      int scale = Math.toIntExact(mantissa.scale() - exponent);
      return DecimalNode.valueOf(new BigDecimal(mantissa.unscaledValue(), scale));
    } catch (NumberFormatException | ArithmeticException e) {
      throw error("the exponent of %.80s is out of range".formatted(digits));
    }
  }

  private JsonNode readObject() throws IOException {
    ObjectNode object = JsonNodeFactory.instance.objectNode();
    String marker = null;
    long weightBefore = weight;
    while (in.nextToken() == JsonToken.FIELD_NAME) {
      String key = in.currentName();
      weigh(key.length() / 2, CONTAINER_HEAP_BYTES + 2L * key.length());
      if (key.startsWith("$$")) {
        key = key.substring(1);
      } else if (key.startsWith("$")) {
        marker = key;
      }
      object.set(key, read(in.nextToken()));
    }
    if (marker == null) {
      return object;
    }
    // Its spelling says nothing of its stored size.
    JsonNode value = special(marker, object);
    if (value.isArray()) {
      weight -= marker.length() / 2 + 1;
      heapBytes -= 2 * CONTAINER_HEAP_BYTES;
    } else {
      weight = weightBefore + (value instanceof BinaryNode bytes ? bytes.binaryValue().length : 0);
    }
    return value;
  }

  private JsonNode special(String marker, ObjectNode object) {
    if (object.size() == 1 && marker.equals("$ref")) {
      return Document.reference(references.applyAsLong(id(object.path(marker))));
    }
    if (object.size() == 1 && marker.equals("$bytes")) {
      return BinaryNode.valueOf(base64(object, marker));
    }
    if (object.size() == 1 && marker.equals("$empty") && object.path(marker).booleanValue()) {
      return Document.emptyNumber();
    }
    if (object.size() == 1 && marker.equals("$double")) {
      String name = text(object, marker);
      if (!Set.of("NaN", "Infinity", "-Infinity").contains(name)) {
        throw error("\"$double\" must be \"NaN\", \"Infinity\" or \"-Infinity\"");
      }
      return DoubleNode.valueOf(Double.parseDouble(name));
    }
    if (object.size() == 1 && (marker.equals("$list") || marker.equals("$set"))) {
      if (!(object.path(marker) instanceof ArrayNode items)
          || Document.isList(items)
          || Document.isSet(items)) {
        throw error("\"" + marker + "\" must be a plain JSON array");
      }
      return (marker.equals("$set") ? Document.set() : Document.list()).addAll(items);
    }
    throw error(
        ("the key \"%1$.80s\" is reserved: $ref, $bytes, $double, $empty, $list and $set stand alone in an object."
                + " For a field of that name write \"$%1$.80s\"")
            .formatted(marker));
  }

  private void weigh(int storedBytes, long bytesOnHeap) {
    weight += storedBytes;
    heapBytes += bytesOnHeap;
    if (weight > Limits.OBJECT_BYTES + UNSTORED_WEIGHT) {
      throw tooLarge(lineNumber);
    } else if (heapBytes > HEAP_BYTES / 4) {
      throw tooLargeForHeap(lineNumber);
    }
  }

  private static CommandException tooLargeForHeap(long lineNumber) {
    return error(
        lineNumber,
        ("the object is larger than a heap of %d MiB can import. If it is within the limit of %d MiB,"
                + " give more memory with KEELSON_JAVA_OPTS=-Xmx...")
            .formatted(HEAP_BYTES >> 20, Limits.OBJECT_BYTES >> 20));
  }

  static void checkSize(long lineNumber, int storedBytes) {
    if (storedBytes > Limits.OBJECT_BYTES) {
      throw tooLarge(lineNumber);
    }
  }

  private static CommandException tooLarge(long lineNumber) {
    return error(
        lineNumber,
        "the object is larger than the limit of " + (Limits.OBJECT_BYTES >> 20) + " MiB");
  }

  @Override
  public void close() throws IOException {
    in.close();
  }
}
