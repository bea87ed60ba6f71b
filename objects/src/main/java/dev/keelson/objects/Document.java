package dev.keelson.objects;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.POJONode;
import dev.keelson.objects.internal.cbor.ArrayKind;
import dev.keelson.objects.internal.cbor.DocumentFormat;
import dev.keelson.objects.internal.cbor.EmptyNumber;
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
    return DocumentFormat.isDocument(bytes);
  }

  /**
   * Parses an object's bytes.
   *
   * @throws WrongTypeException if they are not a document that this library can read
   */
  public static Document decode(byte[] bytes) {
    return DocumentFormat.decode(bytes);
  }

  /** The bytes to store. */
  public byte[] encode() {
    return encode(LongUnaryOperator.identity());
  }

  /** The bytes to store, with the id in each reference replaced. */
  public byte[] encode(LongUnaryOperator ids) {
    return DocumentFormat.encode(type, fields, ids);
  }
}
