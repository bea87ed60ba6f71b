package dev.keelson.objects.internal.cbor;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;

/**
 * What a stored array says about its order. From format 3 on, an array without a tag is a list. In
 * earlier formats it is {@link #UNSTATED}.
 */
public enum ArrayKind {
  /** Its order is data. */
  LIST,
  /** Its order means nothing. The pairs of a map are stored as one, too. */
  SET,
  /** It comes from an earlier release or an import, and may be either. */
  UNSTATED;

  /** The registered tag for sets. */
  static final int SET_TAG = 258;

  static final int UNSTATED_TAG = 0x4B46;

  // Both heads have three bytes, so one can be written over the other.
  public static final Literal SET_HEAD = head(SET_TAG);
  public static final Literal UNSTATED_HEAD = head(UNSTATED_TAG);

  /** An array of a tree that is a list or a set. A plain {@link ArrayNode} is unstated. */
  @SuppressWarnings({"unchecked", "serial"}) // Both come with ArrayNode.
  private static final class Stated extends ArrayNode {
    private final ArrayKind kind;

    Stated(ArrayKind kind) {
      super(JsonNodeFactory.instance);
      this.kind = kind;
    }

    @Override
    public ArrayNode deepCopy() {
      return new Stated(kind).addAll(super.deepCopy());
    }
  }

  private static Literal head(int tag) {
    return Literal.of(
        new byte[] {(byte) (Cbor.TAG | Cbor.TWO_BYTES), (byte) (tag >> 8), (byte) tag});
  }

  public static ArrayKind of(JsonNode node) {
    return node instanceof Stated stated ? stated.kind : UNSTATED;
  }

  /** Whether a tree has a list or a set anywhere. */
  static boolean isStatedIn(JsonNode node) {
    if (node instanceof Stated) {
      return true;
    }
    for (JsonNode part : node) {
      if (part.isContainerNode() && isStatedIn(part)) {
        return true;
      }
    }
    return false;
  }

  /** Makes every array within a tree unstated, and returns the tree or what takes its place. */
  public static JsonNode unstate(JsonNode node) {
    if (node.isArray()) {
      ArrayNode plain = UNSTATED.newNode();
      node.forEach(item -> plain.add(unstate(item)));
      return plain;
    }
    node.properties().forEach(field -> field.setValue(unstate(field.getValue())));
    return node;
  }

  public ArrayNode newNode() {
    return this == UNSTATED ? JsonNodeFactory.instance.arrayNode() : new Stated(this);
  }
}
