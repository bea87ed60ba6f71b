package dev.keelson.objects;

import com.fasterxml.jackson.databind.node.TextNode;
import dev.keelson.client.internal.index.StoredForms;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Tells the client library how indexes and sums are stored. It is not for applications. */
@SuppressWarnings("exports") // A service's provider must be public.
public final class TypedForms implements StoredForms {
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
    return nodes.computeIfAbsent(type, NodeCodec::named);
  }

  @Override
  public Sums sums() {
    return SumCodec.INSTANCE;
  }
}
