package dev.keelson.objects.internal.cbor;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.BinaryNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import dev.keelson.client.internal.format.Membership;
import dev.keelson.objects.Document;
import dev.keelson.objects.WrongTypeException;
import java.util.Arrays;
import java.util.function.LongUnaryOperator;

/** The frame of a typed object, which {@link Document} describes: its tag, version and type. */
public final class DocumentFormat {
  static final int FIRST_VERSION = 1;
  static final int EMPTY_NUMBERS_VERSION = 2;
  static final int LISTS_AND_SETS_VERSION = 3;

  /** The document's tag and the head of its array. */
  private static final byte[] MAGIC = {(byte) 0xD9, 0x4B, 0x45, (byte) 0x83};

  private static final Literal START = start(FIRST_VERSION);
  private static final Literal START_WITH_EMPTY_NUMBERS = start(EMPTY_NUMBERS_VERSION);
  private static final Literal START_WITH_LISTS_AND_SETS = start(LISTS_AND_SETS_VERSION);

  private DocumentFormat() {}

  public static boolean isDocument(byte[] bytes) {
    return bytes.length > MAGIC.length
        && Arrays.equals(bytes, 0, MAGIC.length, MAGIC, 0, MAGIC.length);
  }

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

  public static byte[] encode(String type, ObjectNode fields, LongUnaryOperator ids) {
    CborOutput out = new CborOutput(256);
    boolean hasListOrSet = ArrayKind.isStatedIn(fields);
    out.bareArray = hasListOrSet ? ArrayKind.LIST : ArrayKind.UNSTATED;
    out.put(START_WITH_LISTS_AND_SETS);
    out.descend();
    out.text(type);
    out.node(withMarkFirst(fields), ids);
    byte[] written = out.toArray();
    if (!hasListOrSet) {
      written[MAGIC.length] = earlierVersion(survey(written));
    }
    return written;
  }

  /** A member of a table is known by its first field, wherever a tool has put that. */
  private static ObjectNode withMarkFirst(ObjectNode fields) {
    JsonNode mark = fields.path(Membership.FIELD);
    if (!mark.isArray()
        || mark.size() > 1
        || (mark.size() == 1 && !Document.isReference(mark.path(0)))) {
      return fields;
    }
    ObjectNode ordered = fields.objectNode().putNull(Membership.FIELD);
    ordered.setAll(fields);
    return ordered.set(Membership.FIELD, Document.list().addAll((ArrayNode) mark));
  }

  /** All that comes before the fields of an object of this type. */
  public static Literal head(String type) {
    CborOutput out = new CborOutput(type.length());
    out.put(START_WITH_LISTS_AND_SETS);
    out.text(type);
    return Literal.of(out.toArray());
  }

  private static Literal start(int version) {
    return Literal.of(new byte[] {MAGIC[0], MAGIC[1], MAGIC[2], MAGIC[3], (byte) version});
  }

  /** Steps over all that comes before the type, if the version is known. */
  public static boolean takeStart(CborInput in) {
    boolean isNewest = in.take(START_WITH_LISTS_AND_SETS);
    in.bareArray = isNewest ? ArrayKind.LIST : ArrayKind.UNSTATED;
    return isNewest || in.take(START) || in.take(START_WITH_EMPTY_NUMBERS);
  }

  /** An object that was written in the newest format, in the lowest that can hold it. */
  public static byte[] stamp(byte[] written) {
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

  public static byte[] bytesOf(JsonNode binary) {
    return ((BinaryNode) binary).binaryValue();
  }
}
