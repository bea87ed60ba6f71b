package dev.keelson.objects;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.keelson.client.Decoder;
import dev.keelson.client.LimitExceededException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Stores the nodes of indexes with one type of key. They are ordinary {@link Document}s, so export
 * and import need to know nothing about indexes.
 */
final class NodeCodec implements Decoder<Node> {
  private static final int KEY_CHARS = 1024;
  private static final Map<Class<?>, NodeCodec> CODECS = new ConcurrentHashMap<>();

  private final String type;
  private final Scalar keys;

  private NodeCodec(Class<?> keyType) {
    type = "Index<" + keyType.getSimpleName() + ">";
    keys =
        Scalars.builtIn(keyType)
            .filter(scalar -> Comparable.class.isAssignableFrom(keyType))
            .orElseThrow(
                () ->
                    new IllegalArgumentException(
                        keyType.getName()
                            + " cannot be the key of an index. Use String, Long or another boxed"
                            + " number, UUID or a java.time value."));
  }

  static NodeCodec of(Class<?> keyType) {
    return CODECS.computeIfAbsent(keyType, NodeCodec::new);
  }

  /** Refuses a key that cannot be stored, before any node has been written for it. */
  void checkKey(Object key) {
    String text = keys.write(key).textValue();
    if (text == null) {
      return;
    }
    if (text.length() > KEY_CHARS) {
      throw new LimitExceededException(
          "An index key has %d characters, and the limit is %d"
              .formatted(text.length(), KEY_CHARS));
    }
    if (text.codePoints().anyMatch(c -> Character.getType(c) == Character.SURROGATE)) {
      throw new IllegalArgumentException("An index key holds half of a surrogate pair: " + text);
    }
  }

  @Override
  public Node decode(byte[] bytes) {
    Document document = Document.decode(bytes);
    if (!document.type().equals(type)) {
      throw new WrongTypeException("its type is " + document.type() + ", not " + type);
    }
    int height = document.fields().path("height").asInt(-1);
    JsonNode keyList = document.fields().path("keys");
    JsonNode refList = document.fields().path("refs");
    if (height < 0 || keyList.size() != refList.size() || (height > 0 && refList.size() < 2)) {
      throw new WrongTypeException("it is not a well-formed node of an index");
    }
    Node.Builder node = new Node.Builder(height, keyList.size());
    for (int i = 0; i < keyList.size(); i++) {
      if (!Document.isReference(refList.path(i))) {
        throw WrongTypeException.expected("a reference", refList.path(i));
      }
      node.add(keys.read(keyList.path(i)), Document.target(refList.path(i)));
    }
    return node.build();
  }

  @Override
  public long heapBytes(Node node) {
    return ValueSize.of(node);
  }

  byte[] encode(Node node) {
    ObjectNode fields = JsonNodeFactory.instance.objectNode().put("height", node.height());
    ArrayNode keyList = fields.putArray("keys");
    ArrayNode refList = fields.putArray("refs");
    for (int i = 0; i < node.size(); i++) {
      keyList.add(keys.write(node.key(i)));
      refList.add(Document.reference(node.id(i)));
    }
    return new Document(type, fields).encode();
  }
}
