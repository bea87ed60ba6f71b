package dev.keelson.objects;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeType;
import java.lang.reflect.Array;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Binds a list, a set or a Java array to a stored array, so a field can change between them. */
record CollectionBinding(Binding element, Class<?> elementType, Kind kind) implements Binding {
  enum Kind {
    LIST,
    ARRAY,
    SET,
    SORTED_SET,
    ENUM_SET
  }

  boolean isSet() {
    return kind != Kind.LIST && kind != Kind.ARRAY;
  }

  private boolean isSorted() {
    return kind == Kind.SORTED_SET || kind == Kind.ENUM_SET;
  }

  /** One that shows every element, in the stored order. */
  CollectionBinding asList() {
    return new CollectionBinding(element, elementType, Kind.LIST);
  }

  @Override
  public Object read(Decoding in) {
    if (!in.is(Cbor.ARRAY)) {
      throw WrongTypeException.expected("a list", in.node());
    }
    in.descend();
    int size = in.size();
    Object value;
    if (elementType.isPrimitive()) {
      value = PrimitiveArrays.read((Scalar) element, in, size);
    } else {
      int start = in.at;
      @Nullable Object[] items = new Object[size];
      for (int i = 0; i < size; i++) {
        items[i] = Items.read(element, in);
      }
      value = collect(items);
      if (isSet() && ((Set<?>) value).size() < size) {
        noteTwins(items, in, start);
      } else if (isSorted() && !Arrays.equals(((Set<?>) value).toArray(), items)) {
        in.unknowns++;
      }
    }
    in.ascend();
    return value;
  }

  /** A set may show equal elements as one. Its order or {@code equals} must hide no others. */
  private void noteTwins(@Nullable Object[] items, Decoding in, int start) {
    record Shown(Object content, int from, int to) {}
    Map<@Nullable Object, Shown> shown =
        kind == Kind.SORTED_SET ? new TreeMap<>() : new HashMap<>();
    TreeMap<Integer, Integer> standingForSeveral = new TreeMap<>();
    CborInput stored = new CborInput(in.bytes, start);
    for (Object item : items) {
      int from = stored.at;
      stored.skip();
      Encoding out = new Encoding(0, Encoding.Tracer.NONE);
      Items.write(element, out, item);
      Object content = Views.content(element, new CborInput(out.toArray(), 0).node());
      Shown first = shown.computeIfAbsent(item, key -> new Shown(content, from, stored.at));
      if (!first.content.equals(content)) {
        throw new WrongTypeException(
            ("the set would hide %.80s, which it takes for another element. Declare a List, or"
                    + " let compareTo and equals tell them apart")
                .formatted(item));
      } else if (!Arrays.equals(in.bytes, first.from, first.to, in.bytes, from, stored.at)) {
        standingForSeveral.put(first.from, first.to);
      }
    }
    in.unknowns++;
    List<Decoding.Trace> traces = in.traces == null ? List.of() : in.traces;
    for (int i = traces.size() - 1; i >= 0 && traces.get(i).offset() >= start; i--) {
      int offset = traces.get(i).offset();
      var range = standingForSeveral.floorEntry(offset);
      if (range != null && offset < range.getValue()) {
        traces.set(i, traces.get(i).asOneOfSeveral());
      }
    }
  }

  @SuppressWarnings({"unchecked", "rawtypes"}) // The binder has checked the type of the elements.
  private Object collect(@Nullable Object[] items) {
    List<@Nullable Object> list = Arrays.asList(items);
    if (kind == Kind.LIST) {
      return Collections.unmodifiableList(list);
    } else if (kind == Kind.ARRAY) {
      return list.toArray((Object[]) Array.newInstance(elementType, items.length));
    } else if (kind == Kind.SET) {
      return Collections.unmodifiableSet(new LinkedHashSet<>(list));
    } else if (list.contains(null)) {
      throw new WrongTypeException("it has a null, which a sorted set cannot hold");
    } else if (kind == Kind.SORTED_SET) {
      return Collections.unmodifiableNavigableSet(new TreeSet<>(list));
    }
    Set<Object> constants = EnumSet.noneOf((Class) elementType);
    constants.addAll(list);
    return constants;
  }

  @Override
  public void write(Encoding out, Object value) {
    if (elementType.isPrimitive()) {
      out.open(Cbor.ARRAY, Array.getLength(value));
      PrimitiveArrays.write((Scalar) element, out, value);
      out.ascend();
      return;
    }
    // One call takes the elements, whatever the class of the collection, and they cannot change.
    Object[] items = kind == Kind.ARRAY ? (Object[]) value : ((Collection<?>) value).toArray();
    if (kind == Kind.SET) {
      ChanceOrder.settle(out, value, items, item -> item);
    }
    out.open(Cbor.ARRAY, items.length);
    for (Object item : items) {
      Items.write(element, out, item);
    }
    out.ascend();
  }

  @Override
  public boolean skipIfExact(Decoding in) {
    if (isSet()) {
      return Binding.super.skipIfExact(in);
    } else if (!in.is(Cbor.ARRAY)) {
      return false;
    }
    in.descend();
    for (int left = in.length(); left > 0; left--) {
      if (!Items.skipIfExact(element, in)) {
        return false;
      }
    }
    in.ascend();
    return true;
  }

  @Override
  public Object whenMissing() {
    return kind == Kind.ARRAY ? Array.newInstance(elementType, 0) : collect(new Object[0]);
  }

  @Override
  public JsonNodeType storedKind() {
    return JsonNodeType.ARRAY;
  }

  @Override
  public boolean holdsRecords() {
    return element.holdsRecords();
  }

  @Override
  public boolean holdsFallbackEnum() {
    return element.holdsFallbackEnum();
  }

  @Override
  public boolean hasUnknownConstant(JsonNode node) {
    return holdsFallbackEnum() && node.valueStream().anyMatch(element::hasUnknownConstant);
  }
}
