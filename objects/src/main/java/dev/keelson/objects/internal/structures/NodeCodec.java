package dev.keelson.objects.internal.structures;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.keelson.client.LimitExceededException;
import dev.keelson.client.internal.index.IndexId;
import dev.keelson.client.internal.index.Node;
import dev.keelson.client.internal.index.StoredForms;
import dev.keelson.objects.Document;
import dev.keelson.objects.RefSet;
import dev.keelson.objects.WrongTypeException;
import dev.keelson.objects.internal.cbor.WrongType;
import dev.keelson.objects.internal.codec.Scalar;
import dev.keelson.objects.internal.codec.Scalars;
import dev.keelson.objects.internal.codec.ValueSize;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Stores the nodes of indexes with one type of key. They are ordinary {@link Document}s, so export
 * and import need to know nothing about indexes. Each node refers to the root of its index, by
 * which an undo finds that.
 */
public final class NodeCodec implements StoredForms.Nodes {
  /** For a {@link RefSet}, whose keys are its members' ids. */
  public static final NodeCodec SET = new NodeCodec("Ref", Long.class);

  private static final int KEY_CHARS = 1024;
  private static final Map<Class<?>, NodeCodec> CODECS = new ConcurrentHashMap<>();

  private final String type;
  private final Scalar keys;

  private NodeCodec(String keyName, Class<?> keyType) {
    type = "Index<" + keyName + ">";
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

  public static NodeCodec of(Class<?> keyType) {
    return CODECS.computeIfAbsent(keyType, key -> new NodeCodec(key.getSimpleName(), key));
  }

  /** The codec of the nodes with this stored type. */
  public static NodeCodec named(String type) {

    return type.equals(SET.type)
        ? SET
        : Scalars.builtInTypes().stream()
            .filter(Comparable.class::isAssignableFrom)
            .map(NodeCodec::of)
            .filter(codec -> codec.type.equals(type))
            .findFirst()
            .orElseThrow(() -> new WrongTypeException("this release has no " + type));
  }

  public IndexId index(long root) {
    return new IndexId(root, type);
  }

  /** Turns keys into their stored form and back. */
  public Scalar keys() {
    return keys;
  }

  /** Refuses a key that cannot be stored, before any node has been written for it. */
  public void checkKey(Object key) {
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
        throw WrongType.expected("a reference", refList.path(i));
      }
      node.add(keys.read(keyList.path(i)), Document.target(refList.path(i)));
    }
    Node read = node.build();
    if (equals(SET) && read.isLeaf()) {
      checkMembers(read);
    }
    JsonNode root = document.fields().path("root");
    return Document.isReference(root) ? read.withRoot(Document.target(root)) : read;
  }

  /** A copy that gives the members other ids must sort the set again. */
  private static void checkMembers(Node leaf) {
    for (int i = 0; i < leaf.size(); i++) {
      if (!leaf.key(i).equals(leaf.id(i))) {
        throw new WrongTypeException(
            "it is part of a RefSet whose members were given new ids. Import it with release 0.5.0 or later");
      }
    }
  }

  @Override
  public long heapBytes(Node node) {
    return ValueSize.of(node);
  }

  @Override
  public byte[] encode(Node node, long root) {
    ObjectNode fields = JsonNodeFactory.instance.objectNode().put("height", node.height());
    if (root != 0) {
      fields.set("root", Document.reference(root));
    }
    ArrayNode keyList = fields.putArray("keys");
    ArrayNode refList = fields.putArray("refs");
    for (int i = 0; i < node.size(); i++) {
      keyList.add(keys.write(node.key(i)));
      refList.add(Document.reference(node.id(i)));
    }
    return new Document(type, fields).encode();
  }
}
