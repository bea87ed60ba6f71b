package dev.keelson.objects;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.BinaryNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.POJONode;
import com.fasterxml.jackson.databind.node.TextNode;
import dev.keelson.client.internal.table.Membership;
import java.util.Arrays;
import java.util.function.LongUnaryOperator;

/**
 * A typed object as it is stored, for tools that lack the application's classes.
 *
 * <p>The bytes are one CBOR item: tag 0x4B45 on the array {@code [format version, type, fields]}. A
 * reference is tag 39 on an object id. An array is a {@linkplain #list list}, a {@linkplain #set
 * set}, or does not say which. An object has the lowest version that can hold it:
 *
 * <ul>
 *   <li>3 if it has a list or a set. A list has no tag, a set has tag 258, and an array that does
 *       not say has tag 0x4B46.
 *   <li>2 if it has an {@linkplain #emptyNumber empty number}, and otherwise 1. Their arrays have
 *       no tag, and do not say.
 * </ul>
 *
 * <p>An empty number is CBOR's {@code undefined}. A Java array is stored as a list, and a {@code
 * byte[]} as a {@link Blob} is. A map whose keys are neither strings nor enums is a set of {@code
 * [key, value]} pairs. Other programs may write any form of CBOR. An object with another tag or
 * simple value, or with a key that is repeated or is not text, can be changed only as bytes.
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
  static final int LISTS_AND_SETS_VERSION = 3;

  /** The document's tag and the head of its array. */
  private static final byte[] MAGIC = {(byte) 0xD9, 0x4B, 0x45, (byte) 0x83};

  private static final Literal START = start(FIRST_VERSION);
  private static final Literal START_WITH_EMPTY_NUMBERS = start(EMPTY_NUMBERS_VERSION);
  private static final Literal START_WITH_LISTS_AND_SETS = start(LISTS_AND_SETS_VERSION);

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

  /** A new, empty array whose order is data. A plain {@link ArrayNode} does not say. */
  public static ArrayNode list() {
    return ArrayKind.LIST.newNode();
  }

  /** A new, empty array whose order means nothing: a set, or the pairs of a map. */
  public static ArrayNode set() {
    return ArrayKind.SET.newNode();
  }

  /** Whether this value is an array that says that it is a list. */
  public static boolean isList(JsonNode node) {
    return ArrayKind.of(node) == ArrayKind.LIST;
  }

  /** Whether this value is an array that says that it is a set. */
  public static boolean isSet(JsonNode node) {
    return ArrayKind.of(node) == ArrayKind.SET;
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
    CborInput in = new CborInput(bytes, 0);
    try {
      if (takeStart(in)
          && in.node() instanceof TextNode type
          && in.node(1) instanceof ObjectNode fields) {
        return new Document(type.textValue(), fields);
      }
    } catch (CborInput.Irregular e) {
      // Another program wrote it, or it is damaged.
    }
    return ForeignCbor.document(bytes);
  }

  /** The bytes to store. */
  public byte[] encode() {
    return encode(LongUnaryOperator.identity());
  }

  /** The bytes to store, with the id in each reference replaced. */
  public byte[] encode(LongUnaryOperator ids) {
    CborOutput out = new CborOutput(256);
    boolean hasListOrSet = ArrayKind.isStatedIn(fields);
    out.bareArray = hasListOrSet ? ArrayKind.LIST : ArrayKind.UNSTATED;
    out.put(START_WITH_LISTS_AND_SETS);
    out.descend();
    out.text(type);
    out.node(withMarkFirst(), ids);
    byte[] written = out.toArray();
    if (!hasListOrSet) {
      written[MAGIC.length] = earlierVersion(survey(written));
    }
    return written;
  }

  /** A member of a table is known by its first field, wherever a tool has put that. */
  private ObjectNode withMarkFirst() {
    JsonNode mark = fields.path(Membership.FIELD);
    if (!mark.isArray() || mark.size() > 1 || (mark.size() == 1 && !isReference(mark.path(0)))) {
      return fields;
    }
    ObjectNode ordered = fields.objectNode().putNull(Membership.FIELD);
    ordered.setAll(fields);
    return ordered.set(Membership.FIELD, list().addAll((ArrayNode) mark));
  }

  /** All that comes before the fields of an object of this type. */
  static Literal head(String type) {
    CborOutput out = new CborOutput(type.length());
    out.put(START_WITH_LISTS_AND_SETS);
    out.text(type);
    return Literal.of(out.toArray());
  }

  private static Literal start(int version) {
    return Literal.of(new byte[] {MAGIC[0], MAGIC[1], MAGIC[2], MAGIC[3], (byte) version});
  }

  /** Steps over all that comes before the type, if the version is known. */
  static boolean takeStart(CborInput in) {
    boolean isNewest = in.take(START_WITH_LISTS_AND_SETS);
    in.bareArray = isNewest ? ArrayKind.LIST : ArrayKind.UNSTATED;
    return isNewest || in.take(START) || in.take(START_WITH_EMPTY_NUMBERS);
  }

  /** An object that was written in the newest format, in the lowest that can hold it. */
  static byte[] stamp(byte[] written) {
    CborInput in = survey(written);
    if (in.hasSkippedListOrSet) {
      return written;
    } else if (in.hasSkippedUnstatedArray) {
      return decode(written).encode();
    }
    byte[] earlier = written.clone();
    earlier[MAGIC.length] = earlierVersion(in);
    return earlier;
  }

  private static CborInput survey(byte[] written) {
    CborInput in = new CborInput(written, START.length());
    in.skip();
    in.skip();
    return in;
  }

  private static byte earlierVersion(CborInput surveyed) {
    return (byte) (surveyed.hasSkippedEmptyNumber ? EMPTY_NUMBERS_VERSION : FIRST_VERSION);
  }

  static byte[] bytesOf(JsonNode binary) {
    return ((BinaryNode) binary).binaryValue();
  }
}
