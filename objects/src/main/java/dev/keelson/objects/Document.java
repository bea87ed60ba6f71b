package dev.keelson.objects;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.BinaryNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.POJONode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.util.Arrays;
import java.util.function.LongUnaryOperator;

/**
 * A typed object as it is stored, for tools that lack the application's classes.
 *
 * <p>The bytes are one CBOR item: tag 0x4B45 on the array {@code [format version, type, fields]}. A
 * reference is tag 39 on an object id. The version is 2 if the fields hold an {@linkplain
 * #emptyNumber empty number}, and otherwise 1.
 *
 * @param type a name to compare with the one that a reader expects; it never selects a class to
 *     load
 * @param fields JSON values, byte strings and {@linkplain #reference references}
 */
public record Document(String type, ObjectNode fields) {
  /** How deep records and collections may nest, counting the array around the document. */
  public static final int MAX_DEPTH = 1000;

  static final int FIRST_VERSION = 1;
  static final int EMPTY_NUMBERS_VERSION = 2;

  /** The document's tag and the head of its array. */
  private static final byte[] MAGIC = {(byte) 0xD9, 0x4B, 0x45, (byte) 0x83};

  private static final Literal START = start(FIRST_VERSION);
  private static final Literal START_WITH_EMPTY_NUMBERS = start(EMPTY_NUMBERS_VERSION);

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

  /** The value of a number, flag or character that is null or an empty {@code Optional}. */
  public static JsonNode emptyNumber() {
    return EmptyNumber.NODE;
  }

  /** Whether this null is one that a primitive must not read as 0. */
  public static boolean isEmptyNumber(JsonNode node) {
    return node instanceof EmptyNumber;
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
    return decode(bytes, false);
  }

  /** The same, but refuses what storing the result would drop. */
  static Document decodeToReplace(byte[] bytes) {
    return decode(bytes, true);
  }

  private static Document decode(byte[] bytes, boolean toReplace) {
    if (!isDocument(bytes)) {
      throw new WrongTypeException("it holds plain bytes, not a typed object");
    }
    CborInput in = new CborInput(bytes, 0);
    try {
      if (takeStart(in)
          && in.node() instanceof TextNode type
          && in.node(offset -> null, 1) instanceof ObjectNode fields) {
        return new Document(type.textValue(), fields);
      }
    } catch (CborInput.Irregular e) {
      // Another program wrote it, or it is damaged.
    }
    Document document = ForeignCbor.document(bytes);
    if (toReplace) {
      ForeignCbor.refuseUnknownTags(bytes);
    }
    return document;
  }

  /** The bytes to store. */
  public byte[] encode() {
    return encode(LongUnaryOperator.identity());
  }

  /** The bytes to store, with the id in each reference replaced. */
  public byte[] encode(LongUnaryOperator ids) {
    return stamp(write(ids).toArray());
  }

  /** The bytes to store, if they would also fit with any other ids, such as an import gives. */
  byte[] encodePortably() {
    return stamp(write(LongUnaryOperator.identity()).toPortableArray(type));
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

  private static Literal start(int version) {
    return Literal.of(new byte[] {MAGIC[0], MAGIC[1], MAGIC[2], MAGIC[3], (byte) version});
  }

  /** Steps over all that comes before the type, if the version is known. */
  static boolean takeStart(CborInput in) {
    return in.take(START) || in.take(START_WITH_EMPTY_NUMBERS);
  }

  /** Gives an object that has just been written the version that its fields need. */
  static byte[] stamp(byte[] written) {
    CborInput in = new CborInput(written, START.length());
    in.skip();
    in.skip();
    if (in.hasSkippedEmptyNumber) {
      written[MAGIC.length] = EMPTY_NUMBERS_VERSION;
    }
    return written;
  }

  static byte[] bytesOf(JsonNode binary) {
    return ((BinaryNode) binary).binaryValue();
  }
}
