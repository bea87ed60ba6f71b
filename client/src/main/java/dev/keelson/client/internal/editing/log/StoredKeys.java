package dev.keelson.client.internal.editing.log;

import dev.keelson.client.internal.index.Cut;
import dev.keelson.client.internal.index.IndexId;
import dev.keelson.client.internal.index.KeyRange;
import dev.keelson.client.internal.index.Node;
import dev.keelson.client.internal.index.StoredForms;
import dev.keelson.client.internal.view.Roots;
import dev.keelson.client.internal.work.Step;
import dev.keelson.protocol.Input;
import dev.keelson.protocol.Output;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.ObjLongConsumer;
import java.util.stream.IntStream;

/**
 * Converts the keys of one type of index to bytes and back, as the keys of a node. Text is stored
 * by characters, since a range may end at half a surrogate pair, which no node can hold.
 */
record StoredKeys(String type) {
  private static final String TEXT = "Index<String>";

  Step.Entries store(Map<Object, Long> entries) {
    return new Step.Entries(
        encode(entries.keySet()), entries.values().stream().mapToLong(id -> id).toArray());
  }

  Step.Range store(EntryRead read) {
    Node found = read.found();
    Cut from = read.range().from();
    Cut to = read.range().to();
    return new Step.Range(
        keyOf(from),
        from.isAbove(),
        keyOf(to),
        to.isAbove(),
        new Step.Entries(
            encode(IntStream.range(0, found.size()).mapToObj(found::key).toList()),
            IntStream.range(0, found.size()).mapToLong(found::id).toArray()));
  }

  EntryRead load(Step.Range range) {
    Node.Builder found = new Node.Builder(0, range.found().ids().length);
    forEach(range.found(), found::add);
    return new EntryRead(
        new KeyRange(cut(range.from(), range.fromAbove()), cut(range.to(), range.toAbove())),
        found.build());
  }

  void forEach(Step.Entries entries, ObjLongConsumer<Object> told) {
    List<Object> keys = decode(entries.keys());
    for (int i = 0; i < keys.size(); i++) {
      told.accept(keys.get(i), entries.ids()[i]);
    }
  }

  private byte[] keyOf(Cut cut) {
    return cut.key() instanceof Object key ? encode(List.of(key)) : new byte[0];
  }

  private Cut cut(byte[] key, boolean isAbove) {
    return new Cut(key.length == 0 ? null : decode(key).getFirst(), isAbove);
  }

  private byte[] encode(Collection<Object> keys) {
    if (keys.isEmpty()) {
      return new byte[0];
    } else if (hasTextKeys()) {
      Output out = new Output();
      for (Object key : keys) {
        out.writeVarLong(((String) key).length());
        ((String) key).chars().forEach(out::writeVarLong);
      }
      return out.toArray();
    }
    Node.Builder node = new Node.Builder(0, keys.size());
    keys.forEach(key -> node.add(key, 1));
    return form().encode(node.build(), 0);
  }

  private List<Object> decode(byte[] bytes) {
    if (bytes.length > 0 && !hasTextKeys()) {
      Node node = form().decode(bytes);
      return IntStream.range(0, node.size()).mapToObj(node::key).toList();
    }
    List<Object> keys = new ArrayList<>();
    for (Input in = Input.ofOwn(bytes, 0, bytes.length); in.remaining() > 0; ) {
      char[] text = new char[in.readBelow(in.remaining())];
      for (int i = 0; i < text.length; i++) {
        text[i] = (char) in.readVarLong();
      }
      keys.add(new String(text));
    }
    return keys;
  }

  private boolean hasTextKeys() {
    return type.equals(TEXT) || type.equals(Roots.TYPE);
  }

  /** A set's own form takes only keys that equal their ids. */
  private StoredForms.Nodes form() {
    return StoredForms.installed().nodes(type.equals(IndexId.SET) ? "Index<Long>" : type);
  }
}
