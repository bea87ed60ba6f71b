package dev.keelson.objects.internal.cbor;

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
import com.fasterxml.jackson.databind.node.TextNode;
import com.fasterxml.jackson.dataformat.cbor.CBORFactory;
import com.fasterxml.jackson.dataformat.cbor.CBORFactoryBuilder;
import com.fasterxml.jackson.dataformat.cbor.CBORParser;
import dev.keelson.objects.Document;
import dev.keelson.objects.WrongTypeException;
import dev.keelson.protocol.Limits;
import java.io.IOException;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads every form of CBOR, with Jackson: other programs may write documents too. */
public final class ForeignCbor {
  /** Jackson has this from 2.20 on. Without it, a negative big number is read as one too large. */
  private static final Optional<CBORParser.Feature> STANDARD_NEGATIVES =
      Stream.of(CBORParser.Feature.values())
          .filter(
              feature -> feature.name().equals("DECODE_USING_STANDARD_NEGATIVE_BIGINT_ENCODING"))
          .findAny();

  private static final CBORFactory CBOR =
      builder()
          // Field names include the keys of users' maps, which would overflow a shared table.
          .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
          .streamReadConstraints(
              StreamReadConstraints.builder()
                  .maxNestingDepth(
                      Document.MAX_DEPTH + 1) // The parser counts a decimal as an array.
                  .maxNameLength(Limits.OBJECT_BYTES)
                  .maxNumberLength(Limits.OBJECT_BYTES)
                  .build())
          .build();

  /** The tag that only says that this is CBOR. */
  private static final int SELF_DESCRIBED = 55799;

  private ForeignCbor() {}

  private static CBORFactoryBuilder builder() {
    CBORFactoryBuilder builder = CBORFactory.builder();
    STANDARD_NEGATIVES.ifPresent(builder::enable);
    return builder;
  }

  /** Refuses a number that an older Jackson may have misread. */
  private static JsonNode checked(JsonNode big) {
    if (STANDARD_NEGATIVES.isEmpty() && big.decimalValue().signum() <= 0) {
      throw new WrongTypeException(
          "another program wrote it, with a decimal or big number that is not positive. Reading that needs"
              + " Jackson 2.20 or later, and this program has "
              + CBOR.version());
    }
    return big;
  }

  /** A whole object, which begins as a document does. */
  static Document document(byte[] bytes) {
    try (CBORParser in = CBOR.createParser(bytes)) {
      next(in);
      next(in);
      int version = in.getIntValue();
      if (version < DocumentFormat.FIRST_VERSION
          || version > DocumentFormat.LISTS_AND_SETS_VERSION) {
        throw new WrongTypeException(
            "it is in format version " + in.getText() + ", which needs a newer Keelson library");
      }
      ArrayKind bare =
          version == DocumentFormat.LISTS_AND_SETS_VERSION ? ArrayKind.LIST : ArrayKind.UNSTATED;
      if (read(in, next(in), bare, bytes) instanceof TextNode type
          && read(in, next(in), bare, bytes) instanceof ObjectNode fields) {
        return new Document(type.textValue(), fields);
      }
      throw new JsonParseException(in, "no type and fields");
    } catch (IOException e) {
      throw malformed(e);
    }
  }

  /**
   * The first thing in a well-formed document that its tree does not hold. Jackson hides these: it
   * turns every key into text and a simple value into a number, and shows only some tags.
   */
  public static @Nullable Loss firstLoss(byte[] bytes) {
    CborInput in = new CborInput(bytes, 0);
    in.argument(); // The document's own tag.
    return lossIn(in, "");
  }

  private static @Nullable Loss lossIn(CborInput in, String field) {
    int first = in.peek();
    int major = first & Cbor.MAJOR;
    boolean untilBreak = in.take(major | Cbor.INDEFINITE);
    long argument = untilBreak ? 0 : in.argument();
    if (major == Cbor.TAG) {
      boolean isKnown =
          argument == SELF_DESCRIBED
              ? !in.is(Cbor.TAG)
              : Cbor.isWritten(argument, in.peek() & Cbor.MAJOR);
      return isKnown ? lossIn(in, field) : foreign(field, "the CBOR tag " + argument);
    } else if (major == Cbor.SIMPLE && !Cbor.isConstant(first)) {
      boolean isNumber = (first & Cbor.INFO) > Cbor.ONE_BYTE;
      return isNumber ? null : foreign(field, "the simple value " + argument);
    } else if (major == Cbor.ARRAY || major == Cbor.MAP || untilBreak) {
      Set<String> keys = new HashSet<>();
      for (long left = argument; untilBreak ? !in.take(Cbor.BREAK) : left > 0; left--) {
        if (major == Cbor.MAP && !in.is(Cbor.TEXT)) {
          return foreign(field, "a key that is not plain text");
        }
        String key = major == Cbor.MAP ? in.text() : field;
        if (major == Cbor.MAP && !keys.add(key)) {
          return foreign(key, "a second value");
        } else if (lossIn(in, key) instanceof Loss loss) {
          return loss;
        }
      }
    } else if (major == Cbor.BYTES || major == Cbor.TEXT) {
      in.at += (int) argument;
    }
    return null;
  }

  /** A well-formed document with the id in each reference replaced, and all other bytes kept. */
  public static byte[] relink(byte[] bytes, LongUnaryOperator ids) {
    CborInput in = new CborInput(bytes, 0);
    CborOutput out = new CborOutput(bytes.length);
    relinkItem(in, out, ids);
    out.put(bytes, in.at, bytes.length);
    return out.toArray();
  }

  private static void relinkItem(CborInput in, CborOutput out, LongUnaryOperator ids) {
    int start = in.at;
    boolean isReference = false;
    while (in.is(Cbor.TAG)) {
      isReference |= in.argument() == Cbor.REFERENCE_TAG;
    }
    out.put(in.bytes, start, in.at);
    start = in.at;
    int major = in.peek() & Cbor.MAJOR;
    boolean untilBreak = in.take(major | Cbor.INDEFINITE);
    long argument = untilBreak ? 0 : in.argument();
    if (isReference && major == Cbor.UNSIGNED && ids.applyAsLong(argument) != argument) {
      out.head(major, ids.applyAsLong(argument));
      return;
    } else if (major == Cbor.BYTES || major == Cbor.TEXT) {
      in.at += (int) argument;
    }
    out.put(in.bytes, start, in.at);
    long items = major == Cbor.MAP ? 2 * argument : major == Cbor.ARRAY ? argument : 0;
    while (untilBreak ? !in.take(Cbor.BREAK) : items-- > 0) {
      relinkItem(in, out, ids);
    }
    if (untilBreak) {
      out.put(Cbor.BREAK);
    }
  }

  private static Loss foreign(String field, String what) {
    return new Loss(Loss.Kind.FOREIGN, field.isEmpty() ? "it" : "its field " + field, what);
  }

  private static WrongTypeException malformed(IOException cause) {
    return new WrongTypeException("it is not a well-formed typed object", cause);
  }

  /** The parser reads that as a null, and tells the two apart only from Jackson 2.20 on. */
  private static boolean isUndefined(CBORParser in, byte[] bytes) {
    return bytes[(int) in.currentLocation().getByteOffset() - 1] == (byte) Cbor.UNDEFINED;
  }

  private static JsonToken next(CBORParser in) throws IOException {
    JsonToken token = in.nextToken();
    if (token == null) {
      throw new JsonParseException(in, "the object ends early");
    }
    return token;
  }

  private static JsonNode read(CBORParser in, JsonToken token, ArrayKind bare, byte[] bytes)
      throws IOException {
    return switch (token) {
      case START_OBJECT -> {
        ObjectNode object = JsonNodeFactory.instance.objectNode();
        while (next(in) == JsonToken.FIELD_NAME) {
          object.set(in.currentName(), read(in, next(in), bare, bytes));
        }
        yield object;
      }
      case START_ARRAY -> {
        ArrayNode array =
            switch (in.getCurrentTag()) {
              case ArrayKind.SET_TAG -> ArrayKind.SET.newNode();
              case ArrayKind.UNSTATED_TAG -> ArrayKind.UNSTATED.newNode();
              default -> bare.newNode();
            };
        for (JsonToken item = next(in); item != JsonToken.END_ARRAY; item = next(in)) {
          array.add(read(in, item, bare, bytes));
        }
        yield array;
      }
      case VALUE_NUMBER_INT -> {
        if (in.getCurrentTag() == Cbor.REFERENCE_TAG) {
          yield Document.reference(in.getLongValue());
        }
        yield in.getNumberType() == JsonParser.NumberType.BIG_INTEGER
            ? checked(BigIntegerNode.valueOf(in.getBigIntegerValue()))
            : LongNode.valueOf(in.getLongValue());
      }
      case VALUE_NUMBER_FLOAT ->
          in.getNumberType() == JsonParser.NumberType.BIG_DECIMAL
              ? checked(DecimalNode.valueOf(in.getDecimalValue()))
              : DoubleNode.valueOf(in.getDoubleValue());
      case VALUE_STRING -> TextNode.valueOf(in.getText());
      case VALUE_EMBEDDED_OBJECT -> BinaryNode.valueOf(in.getBinaryValue());
      case VALUE_TRUE, VALUE_FALSE -> BooleanNode.valueOf(token == JsonToken.VALUE_TRUE);
      case VALUE_NULL -> isUndefined(in, bytes) ? EmptyNumber.NODE : NullNode.getInstance();
      default -> throw new JsonParseException(in, "unexpected " + token);
    };
  }
}
