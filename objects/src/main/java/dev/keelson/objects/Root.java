package dev.keelson.objects;

import dev.keelson.objects.internal.codec.ObjectCodec;
import dev.keelson.objects.internal.structures.NodeCodec;
import java.util.function.LongFunction;

/**
 * A name by which programs find an object or an index, with its type. Declare it as a constant.
 *
 * @param <H> what the name leads to
 */
public final class Root<H extends Handle> {
  private final String name;
  private final LongFunction<H> handles;

  private Root(String name, LongFunction<H> handles) {
    this.name = name;
    this.handles = handles;
  }

  /** The name of an object. */
  public static <T> Root<Ref<T>> of(String name, Class<T> type) {
    ObjectCodec<T> codec = ObjectCodecs.of(type);
    return new Root<>(name, id -> new Ref<>(codec, id));
  }

  /** The name of an index. */
  public static <K extends Comparable<? super K>, V> Root<Index<K, V>> ofIndex(
      String name, Class<K> keyType, Class<V> valueType) {
    NodeCodec nodes = NodeCodec.of(keyType);
    ObjectCodec<V> values = ObjectCodecs.of(valueType);
    return new Root<>(name, id -> new Index<>(nodes, values, id));
  }

  /** The name of a set. */
  public static <T> Root<RefSet<T>> ofSet(String name, Class<T> memberType) {
    ObjectCodec<T> members = ObjectCodecs.of(memberType);
    return new Root<>(name, id -> new RefSet<>(members, id));
  }

  /** The name of a table. */
  public static <T> Root<Table<T>> ofTable(String name, Class<T> memberType) {
    ObjectCodec<T> members = ObjectCodecs.of(memberType);
    return new Root<>(name, id -> new Table<>(members, id));
  }

  /** The name of a sum. */
  public static Root<Sum> ofSum(String name) {
    return new Root<>(name, Sum::new);
  }

  /** The name, as {@code keelson roots} shows it. */
  public String name() {
    return name;
  }

  H handle(long id) {
    return handles.apply(id);
  }

  @Override
  public String toString() {
    return name;
  }
}
