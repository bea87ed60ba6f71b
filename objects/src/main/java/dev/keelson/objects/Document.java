package dev.keelson.objects;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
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
import com.fasterxml.jackson.dataformat.cbor.CBORParser;
import dev.keelson.protocol.Limits;
import java.io.IOException;
import java.util.Arrays;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;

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

  /** The document's tag and the head of its array. */
  private static final byte[] MAGIC = {(byte) 0xD9, 0x4B, 0x45, (byte) 0x83};

  /** Those, and the format version. */
  static final Literal START =
      Literal.of(new byte[] {MAGIC[0], MAGIC[1], MAGIC[2], MAGIC[3], FORMAT_VERSION});

  /** Reads every form of CBOR, since other programs may write documents too. */
  private static final CBORFactory CBOR =
      CBORFactory.builder()
          .enable(CBORParser.Feature.DECODE_USING_STANDARD_NEGATIVE_BIGINT_ENCODING)
          // Field names include the keys of users' maps, which would overflow a shared table.
          .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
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
      Supplier<ObjectNode> maps = JsonNodeFactory.instance::objectNode;
      if (read(in, next(in), maps) instanceof TextNode type
          && read(in, next(in), maps) instanceof ObjectNode fields) {
        return new Document(type.textValue(), fields);
      }
      throw new JsonParseException(in, "no type and fields");
    } catch (IOException e) {
      throw malformed(e);
    }
  }

  /** The bytes to store. */
  public byte[] encode() {
    return encode(LongUnaryOperator.identity());
  }

  /** The bytes to store, with the id in each reference replaced. */
  public byte[] encode(LongUnaryOperator ids) {
    return write(ids).toArray();
  }

  /** The bytes to store, if they would also fit with any other ids, such as an import gives. */
  byte[] encodePortably() {
    return write(LongUnaryOperator.identity()).toPortableArray(type);
  }

  private CborOutput write(LongUnaryOperator ids) {
    CborOutput out = new CborOutput(256);
    out.put(START);
    out.descend();
    out.text(type);
    out.node(fields, ids);
    return out;
  }

  /** All that comes before the fields of an object of this type. */
  static Literal head(String type) {
    CborOutput out = new CborOutput(type.length());
    out.put(START);
    out.text(type);
    return Literal.of(out.toArray());
  }

  static byte[] bytesOf(JsonNode binary) {
    return ((BinaryNode) binary).binaryValue();
  }

  /** The item that begins a range of bytes. */
  static JsonNode parse(byte[] bytes, int from, int to) {
    return parse(bytes, from, to, JsonNodeFactory.instance::objectNode);
  }

  /** The same, with an empty node for each of its maps taken from a supplier, in order. */
  static JsonNode parse(byte[] bytes, int from, int to, Supplier<ObjectNode> maps) {
    try (CBORParser in = CBOR.createParser(bytes, from, to - from)) {
      return read(in, next(in), maps);
    } catch (IOException e) {
      throw malformed(e);
    }
  }

  private static WrongTypeException malformed(IOException cause) {
    return new WrongTypeException("it is not a well-formed typed object", cause);
  }

  private static JsonToken next(CBORParser in) throws IOException {
    JsonToken token = in.nextToken();
    if (token == null) {
      throw new JsonParseException(in, "the object ends early");
    }
    return token;
  }

  private static JsonNode read(CBORParser in, JsonToken token, Supplier<ObjectNode> maps)
      throws IOException {
    return switch (token) {
      case START_OBJECT -> {
        ObjectNode object = maps.get();
        while (next(in) == JsonToken.FIELD_NAME) {
          object.set(in.currentName(), read(in, next(in), maps));
        }
        yield object;
      }
      case START_ARRAY -> {
        ArrayNode array = JsonNodeFactory.instance.arrayNode();
        for (JsonToken item = next(in); item != JsonToken.END_ARRAY; item = next(in)) {
          array.add(read(in, item, maps));
        }
        yield array;
      }
      case VALUE_NUMBER_INT -> {
        if (in.getCurrentTag() == Cbor.REFERENCE_TAG) {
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
}
