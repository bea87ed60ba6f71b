package dev.keelson.objects;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamWriteConstraints;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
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
import com.fasterxml.jackson.databind.node.POJONode;
import com.fasterxml.jackson.databind.node.TextNode;
import com.fasterxml.jackson.dataformat.cbor.CBORFactory;
import com.fasterxml.jackson.dataformat.cbor.CBORGenerator;
import com.fasterxml.jackson.dataformat.cbor.CBORParser;
import dev.keelson.client.LimitExceededException;
import dev.keelson.protocol.Limits;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.Map;
import java.util.function.LongUnaryOperator;

/**
 * A typed object as it is stored, for tools that lack the application's classes.
 *
 * <p>The bytes are one CBOR item: tag 0x4B45 on the array {@code [format version, type, fields]}. A
 * reference is tag 39 on an object id.
 *
 * @param type a name to compare with the one that a reader expects; it never selects a class to
 *     load
 * @param fields JSON values, byte strings and {@linkplain #reference references}
 */
public record Document(String type, ObjectNode fields) {
  /** How deep records and collections may nest, counting the array around the document. */
  public static final int MAX_DEPTH = 1000;

  private static final int FORMAT_VERSION = 1;
  private static final int DOCUMENT_TAG = 0x4B45;
  private static final int REFERENCE_TAG = 39;

  /** The document's tag and the head of its array. */
  private static final byte[] MAGIC = {(byte) 0xD9, 0x4B, 0x45, (byte) 0x83};

  private static final CBORFactory CBOR =
      CBORFactory.builder()
          .enable(CBORGenerator.Feature.ENCODE_USING_STANDARD_NEGATIVE_BIGINT_ENCODING)
          .enable(CBORParser.Feature.DECODE_USING_STANDARD_NEGATIVE_BIGINT_ENCODING)
          // Field names include the keys of users' maps, which would overflow a shared table.
          .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
          .streamWriteConstraints(
              StreamWriteConstraints.builder().maxNestingDepth(MAX_DEPTH).build())
          .streamReadConstraints(
              StreamReadConstraints.builder()
                  .maxNestingDepth(MAX_DEPTH + 1) // The parser counts a decimal as an array.
                  .maxNameLength(Limits.OBJECT_BYTES)
                  .maxNumberLength(Limits.OBJECT_BYTES)
                  .build())
          .build();

  private record Target(long id) {}

  /** The value that refers to this object. */
  public static JsonNode reference(long id) {
    return new POJONode(new Target(id));
  }

  /** Whether this value is a reference. */
  public static boolean isReference(JsonNode node) {
    return node instanceof POJONode pojo && pojo.getPojo() instanceof Target;
  }

  /** The id in a reference. */
  public static long target(JsonNode reference) {
    return ((Target) ((POJONode) reference).getPojo()).id();
  }

  /** Whether these bytes begin as a document does, in any version of the format. */
  public static boolean isDocument(byte[] bytes) {
    return bytes.length > MAGIC.length
        && Arrays.equals(bytes, 0, MAGIC.length, MAGIC, 0, MAGIC.length);
  }

  /**
   * Parses an object's bytes.
   *
   * @throws WrongTypeException if they are not a document that this library can read
   */
  public static Document decode(byte[] bytes) {
    if (!isDocument(bytes)) {
      throw new WrongTypeException("it holds plain bytes, not a typed object");
    }
    try (CBORParser in = CBOR.createParser(bytes)) {
      next(in);
      next(in);
      if (in.getIntValue() != FORMAT_VERSION) {
        throw new WrongTypeException(
            "it is in format version " + in.getText() + ", which needs a newer Keelson library");
      }
      if (read(in, next(in)) instanceof TextNode type
          && read(in, next(in)) instanceof ObjectNode fields) {
        return new Document(type.textValue(), fields);
      }
      throw new JsonParseException(in, "no type and fields");
    } catch (IOException e) {
      throw new WrongTypeException("it is not a well-formed typed object", e);
    }
  }

  /** The bytes to store. */
  public byte[] encode() {
    return encode(LongUnaryOperator.identity());
  }

  /** The bytes to store, with the id in each reference replaced. */
  public byte[] encode(LongUnaryOperator ids) {
    var bytes = new ByteArrayOutputStream(128);
    try (CBORGenerator out = CBOR.createGenerator(bytes)) {
      out.writeTag(DOCUMENT_TAG);
      out.writeStartArray(null, 3);
      out.writeNumber(FORMAT_VERSION);
      out.writeString(type);
      write(out, fields, ids);
      out.writeEndArray();
    } catch (StreamConstraintsException e) {
      throw tooDeep(type);
    } catch (IOException e) {
      throw new IllegalArgumentException("Cannot store this " + type + ": " + e.getMessage(), e);
    }
    return bytes.toByteArray();
  }

  /** The bytes to store, if they would also fit with any other ids, such as an import gives. */
  byte[] encodePortably() {
    byte[] bytes = encode();
    // A reference takes 3 to 11 bytes, so only a large object can outgrow the limit.
    if (bytes.length > Limits.OBJECT_BYTES / 4 && bytes.length <= Limits.OBJECT_BYTES) {
      int widest = encode(id -> Long.MAX_VALUE).length;
      if (widest > Limits.OBJECT_BYTES) {
        throw new LimitExceededException(
            "This %s has %d bytes, counting 11 for each reference, and the limit is %d"
                .formatted(type, widest, Limits.OBJECT_BYTES));
      }
    }
    return bytes;
  }

  static LimitExceededException tooDeep(String type) {
    return new LimitExceededException(
        "This %.80s nests records and collections more than %d deep"
            .formatted(type, MAX_DEPTH - 1));
  }

  private static JsonToken next(CBORParser in) throws IOException {
    JsonToken token = in.nextToken();
    if (token == null) {
      throw new JsonParseException(in, "the object ends early");
    }
    return token;
  }

  private static JsonNode read(CBORParser in, JsonToken token) throws IOException {
    return switch (token) {
      case START_OBJECT -> {
        ObjectNode object = JsonNodeFactory.instance.objectNode();
        while (next(in) == JsonToken.FIELD_NAME) {
          object.set(in.currentName(), read(in, next(in)));
        }
        yield object;
      }
      case START_ARRAY -> {
        ArrayNode array = JsonNodeFactory.instance.arrayNode();
        for (JsonToken item = next(in); item != JsonToken.END_ARRAY; item = next(in)) {
          array.add(read(in, item));
        }
        yield array;
      }
      case VALUE_NUMBER_INT -> {
        if (in.getCurrentTag() == REFERENCE_TAG) {
          yield reference(in.getLongValue());
        }
        yield in.getNumberType() == JsonParser.NumberType.BIG_INTEGER
            ? BigIntegerNode.valueOf(in.getBigIntegerValue())
            : LongNode.valueOf(in.getLongValue());
      }
      case VALUE_NUMBER_FLOAT ->
          in.getNumberType() == JsonParser.NumberType.BIG_DECIMAL
              ? DecimalNode.valueOf(in.getDecimalValue())
              : DoubleNode.valueOf(in.getDoubleValue());
      case VALUE_STRING -> TextNode.valueOf(in.getText());
      case VALUE_EMBEDDED_OBJECT -> BinaryNode.valueOf(in.getBinaryValue());
      case VALUE_TRUE, VALUE_FALSE -> BooleanNode.valueOf(token == JsonToken.VALUE_TRUE);
      case VALUE_NULL -> NullNode.getInstance();
      default -> throw new JsonParseException(in, "unexpected " + token);
    };
  }

  private static void write(CBORGenerator out, JsonNode node, LongUnaryOperator ids)
      throws IOException {
    switch (node.getNodeType()) {
      case OBJECT -> {
        out.writeStartObject(null, node.size());
        for (Map.Entry<String, JsonNode> field : node.properties()) {
          out.writeFieldName(field.getKey());
          write(out, field.getValue(), ids);
        }
        out.writeEndObject();
      }
      case ARRAY -> {
        out.writeStartArray(null, node.size());
        for (int i = 0; i < node.size(); i++) {
          write(out, node.get(i), ids);
        }
        out.writeEndArray();
      }
      case POJO -> {
        out.writeTag(REFERENCE_TAG);
        out.writeNumber(ids.applyAsLong(target(node)));
      }
      case NUMBER -> {
        if (node.isBigDecimal()) {
          out.writeNumber(node.decimalValue());
        } else if (node.isFloatingPointNumber()) {
          out.writeNumber(node.doubleValue());
        } else if (node.canConvertToLong()) {
          out.writeNumber(node.longValue());
        } else {
          out.writeNumber(node.bigIntegerValue());
        }
      }
      case STRING -> out.writeString(node.textValue());
      case BINARY -> out.writeBinary(node.binaryValue());
      case BOOLEAN -> out.writeBoolean(node.booleanValue());
      case NULL, MISSING -> out.writeNull();
    }
  }
}
