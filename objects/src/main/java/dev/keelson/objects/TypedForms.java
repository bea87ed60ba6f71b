package dev.keelson.objects;

import com.fasterxml.jackson.databind.node.TextNode;
import dev.keelson.client.Decoder;
import dev.keelson.client.internal.table.Membership;
import dev.keelson.client.internal.table.TableDefinition;
import dev.keelson.client.internal.table.TableForms;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;

/** Tells the client library how indexes and sums are stored. It is not for applications. */
@SuppressWarnings("exports") // A service's provider must be public.
public final class TypedForms implements TableForms {
  private final Map<String, Nodes> nodes = new ConcurrentHashMap<>();

  /** For {@link java.util.ServiceLoader}. */
  public TypedForms() {}

  @Override
  public String typeOf(byte[] value) {
    return storedType(value);
  }

  /** Reads only the head of what this library wrote. */
  static String storedType(byte[] value) {
    if (!Document.isDocument(value)) {
      return "";
    }
    try {
      CborInput in = new CborInput(value, 0);
      if (Document.takeStart(in) && in.node() instanceof TextNode type) {
        return type.textValue();
      }
    } catch (CborInput.Irregular e) {
      // Another program wrote it.
    }
    try {
      return Document.decode(value).type();
    } catch (WrongTypeException e) {
      return ""; // Plain bytes that begin as a document does.
    }
  }

  @Override
  public Nodes nodes(String type) {
    return type.equals(Membership.NODE)
        ? TableNodeCodec.INSTANCE
        : nodes.computeIfAbsent(type, NodeCodec::named);
  }

  @Override
  public Sums sums() {
    return SumCodec.INSTANCE;
  }

  @Override
  public TableForms.Fields fieldsOf(byte[] member) {
    return TableCodec.fieldsOf(member);
  }

  @Override
  public Decoder<TableDefinition> definitions() {
    return TableCodec.DEFINITIONS;
  }

  @Override
  public byte[] encode(TableDefinition definition) {
    return TableCodec.encode(definition);
  }

  @Override
  public Decoder<List<Long>> users() {
    return TableCodec.USERS;
  }

  @Override
  public byte[] encodeUsers(List<Long> tables) {
    return TableCodec.encodeUsers(tables);
  }

  @Override
  public long[] references(byte[] value) {
    return Links.in(value, Set.of());
  }

  @Override
  public byte[] relink(byte[] value, LongUnaryOperator ids) {
    if (LongStream.of(references(value)).allMatch(id -> ids.applyAsLong(id) == id)) {
      return value;
    } else if (ForeignCbor.firstLoss(value) instanceof Loss loss) {
      throw new WrongTypeException("Cannot copy a " + storedType(value) + ": " + loss.explain());
    }
    return Document.decode(value).encode(ids);
  }
}
