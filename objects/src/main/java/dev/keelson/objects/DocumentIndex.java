package dev.keelson.objects;

import static java.time.temporal.ChronoField.NANO_OF_SECOND;

import com.fasterxml.jackson.databind.JsonNode;
import dev.keelson.client.Decoder;
import dev.keelson.client.DuplicateKeyException;
import dev.keelson.client.NoSuchObjectException;
import dev.keelson.client.internal.format.Membership;
import dev.keelson.client.internal.index.Node;
import dev.keelson.objects.internal.cbor.WrongType;
import dev.keelson.objects.internal.codec.Scalar;
import dev.keelson.objects.internal.structures.NodeCodec;
import dev.keelson.objects.internal.structures.TypedForms;
import java.time.Duration;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.time.temporal.Temporal;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** An {@link Index} for a program that has no Java records. Keys are given as they are stored. */
public final class DocumentIndex {
  private static final Decoder<String> TYPE = TypedForms::storedType;
  private static final int MICROSECOND_NANOS = 1000;

  private final Scalar keys;
  private final Index<Comparable<Object>, Document> index;

  private DocumentIndex(NodeCodec nodes, long root) {
    keys = nodes.keys();
    index = new Index<>(nodes, Documents.ANY, root);
  }

  /** Makes an empty index, and returns its id. The key's type is named as in Java: "String". */
  public static long create(ObjectTransaction tx, String keyType) {
    return tx.creator().createApart(nodesOf("Index<" + keyType + ">").encode(Node.EMPTY, 0));
  }

  /** The index with this id, whatever its keys are. */
  public static DocumentIndex open(ObjectView view, long id) {
    String type = view.view().get(Documents.ref(id).id(), TYPE);
    if (type == null) {
      throw new NoSuchObjectException("The index " + id + " does not exist");
    }
    return new DocumentIndex(nodesOf(type), id);
  }

  private static NodeCodec nodesOf(String type) {
    NodeCodec nodes = type.startsWith("Index<") ? NodeCodec.named(type) : null;
    if (nodes == null || nodes.equals(NodeCodec.SET) || type.equals(Membership.NODE)) {
      throw new WrongTypeException("\"" + type + "\" is not the type of an index");
    }
    return nodes;
  }

  /** See {@link Index#get}. */
  public Optional<Ref<Document>> get(ObjectView view, JsonNode key) {
    return index.get(view, key(key));
  }

  /**
   * The stored key that a program means if it rounds times down to microseconds: the one that it
   * sees as equal to this key. If there is none, or this is no such time, it is the key itself.
   *
   * @throws DuplicateKeyException if several are in that microsecond, and none is just this key
   */
  public JsonNode keyInSameMicrosecond(ObjectView view, JsonNode key) {
    Comparable<Object> first = key(startOfMicrosecond(key));
    Object last =
        switch ((Object) first) {
          case Duration time -> time.plusNanos(MICROSECOND_NANOS - 1);
          case OffsetDateTime time ->
              time.plusNanos(MICROSECOND_NANOS - 1).withOffsetSameInstant(ZoneOffset.MAX);
          case Temporal time when time.isSupported(NANO_OF_SECOND) ->
              time.plus(MICROSECOND_NANOS - 1, ChronoUnit.NANOS);
          default -> null;
        };
    if (last == null || index.get(view, key(key)).isPresent()) {
      return key;
    }
    var equal =
        index
            .range(view, first, null)
            .limit(2)
            .takeWhile(entry -> entry.getKey().compareTo(last) <= 0)
            .toList();
    if (equal.size() > 1) {
      throw new DuplicateKeyException(
          "%s has several keys in the microsecond of %s. Pass on one that a range gives"
              .formatted(index, key(key)),
          equal.stream().map(entry -> entry.getValue().id()).toList());
    }
    return equal.isEmpty() ? key : keys.write(equal.getFirst().getKey());
  }

  /** The least key that such a program sees as equal to this one. */
  public JsonNode startOfMicrosecond(JsonNode key) {
    return keys.write(
        switch ((Object) key(key)) {
          case Duration time -> time.minusNanos(time.toNanosPart() % MICROSECOND_NANOS);
          case OffsetDateTime time ->
              time.truncatedTo(ChronoUnit.MICROS).withOffsetSameInstant(ZoneOffset.MIN);
          case Temporal time when time.isSupported(NANO_OF_SECOND) ->
              time.minus(time.get(NANO_OF_SECOND) % MICROSECOND_NANOS, ChronoUnit.NANOS);
          case Object other -> other;
        });
  }

  /** See {@link Index#putAll}. Of entries with the same key, the last counts. */
  public void putAll(ObjectTransaction tx, List<Map.Entry<JsonNode, Ref<Document>>> entries) {
    Map<Comparable<Object>, Ref<Document>> typed = new TreeMap<>();
    entries.forEach(entry -> typed.put(key(entry.getKey()), entry.getValue()));
    index.putAll(tx, typed);
  }

  /** See {@link Index#remove}. */
  public Optional<Ref<Document>> remove(ObjectTransaction tx, JsonNode key) {
    return index.remove(tx, key(key));
  }

  /**
   * See {@link Index#range} and {@link Index#descendingRange}.
   *
   * @param after the last key that an earlier call for this range gave, to go on from there
   */
  public Stream<Map.Entry<JsonNode, Ref<Document>>> range(
      ObjectView view,
      @Nullable JsonNode from,
      @Nullable JsonNode to,
      boolean descending,
      @Nullable JsonNode after) {
    Comparable<Object> low = from == null ? null : key(from);
    Comparable<Object> high = to == null ? null : key(to);
    Comparable<Object> last = after == null ? null : key(after);
    var entries =
        descending
            ? index.descendingRange(view, low, last == null ? high : last)
            : index.range(view, last == null ? low : last, high);
    return entries
        .filter(entry -> last == null || last.compareTo(entry.getKey()) != 0)
        .map(entry -> Map.entry(keys.write(entry.getKey()), entry.getValue()));
  }

  /** See {@link Index#delete}. */
  public void delete(ObjectTransaction tx) {
    index.delete(tx);
  }

  @SuppressWarnings("unchecked") // A node codec takes only keys that compare with one another.
  private Comparable<Object> key(JsonNode stored) {
    try {
      return (Comparable<Object>) keys.read(stored);
    } catch (WrongTypeException e) {
      throw WrongType.at(e, "Cannot use this key in " + index);
    }
  }
}
