package dev.keelson.objects.internal.codec;

import com.fasterxml.jackson.databind.JsonNode;
import dev.keelson.objects.WrongTypeException;
import dev.keelson.objects.internal.cbor.Cbor;
import dev.keelson.objects.internal.cbor.CborInput;
import dev.keelson.objects.internal.cbor.Literal;
import dev.keelson.objects.internal.cbor.Loss;
import dev.keelson.objects.internal.cbor.WrongType;
import java.util.Collection;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Binds a closed set of records, told apart by name. Data can choose no class outside the set. */
public final class SealedBinding implements Binding {
  /** The field that names the record when it is nested in an object. */
  public static final String TYPE_FIELD = "@type";

  static final Literal TYPE_KEY = Literal.of(TYPE_FIELD);

  /**
   * Is in the types of indexes, sums and tables. They are no records, so no fallback reads them.
   */
  private static final String STRUCTURE_MARK = "<";

  private final Map<String, RecordBinding> byName = new TreeMap<>();
  private final IdentityHashMap<Class<?>, RecordBinding> byClass = new IdentityHashMap<>();
  private final RecordBinding first;
  private final Names<RecordBinding> names;
  private final @Nullable RecordBinding fallback;

  public SealedBinding(Collection<RecordBinding> records) {
    for (RecordBinding record : records) {
      RecordBinding other = byName.put(record.name(), record);
      if (other != null && other.type() != record.type()) {
        throw new IllegalArgumentException(
            "%s and %s are both stored as \"%s\". Give one another name with @StoredAs."
                .formatted(other.type().getName(), record.type().getName(), record.name()));
      }
      byClass.put(record.type(), record);
    }
    first = records.iterator().next();
    names = new Names<>(byName);
    List<RecordBinding> marked = members().stream().filter(RecordBinding::isFallback).toList();
    if (marked.size() > 1) {
      throw new IllegalArgumentException(
          "only one of %s can be the @Fallback"
              .formatted(marked.stream().map(RecordBinding::name).toList()));
    }
    fallback = marked.isEmpty() ? null : marked.getFirst();
  }

  public Collection<RecordBinding> members() {
    return byName.values();
  }

  boolean has(String name) {
    return byName.containsKey(name);
  }

  boolean hasFallback() {
    return fallback != null;
  }

  RecordBinding named(String name) {
    RecordBinding record =
        byName.getOrDefault(name, name.contains(STRUCTURE_MARK) ? null : fallback);
    if (record == null) {
      throw new WrongTypeException(
          "its type is " + name + ", not " + String.join(" or ", byName.keySet()));
    }
    return record;
  }

  /** Reads the name of a record. */
  RecordBinding readName(Decoding in) {
    int start = in.at;
    RecordBinding record = names.read(in);
    if (record == null) {
      in.at = start;
      String name = in.text();
      in.lose(Loss.Kind.KIND, name);
      return named(name);
    }
    return record;
  }

  RecordBinding of(Object value) {
    if (first.type() == value.getClass()) {
      return first;
    }
    RecordBinding record = byClass.get(value.getClass());
    if (record == null) {
      throw new IllegalArgumentException(
          "Expected a %s but got a %s"
              .formatted(String.join(" or ", byName.keySet()), value.getClass().getName()));
    }
    return record;
  }

  /** The record that a nested node names. */
  RecordBinding namedIn(JsonNode node) {
    if (!node.path(TYPE_FIELD).isTextual()) {
      throw WrongType.expected("a record with an \"" + TYPE_FIELD + "\"", node);
    }
    return named(node.path(TYPE_FIELD).textValue());
  }

  /** The record that the next item names, first as this library writes it, or anywhere. */
  RecordBinding namedIn(Decoding in) {
    int start = in.at;
    for (int left = in.is(Cbor.MAP) ? in.length() : 0; left > 0; left--) {
      if (!in.take(TYPE_KEY)) {
        in.skip();
      } else if (in.is(Cbor.TEXT)) {
        RecordBinding record = readName(in);
        in.at = start;
        return record;
      }
      in.skip();
    }
    in.at = start;
    namedIn(in.node());
    throw new CborInput.Irregular();
  }

  @Override
  public Object read(Decoding in) {
    return namedIn(in).read(in, true);
  }

  @Override
  public void write(Encoding out, Object value) {
    of(value).write(out, value, true);
  }
}
