package dev.keelson.objects.internal.cbor;

import com.fasterxml.jackson.databind.JsonNode;
import dev.keelson.client.internal.format.Membership;
import dev.keelson.objects.Document;
import dev.keelson.objects.WrongTypeException;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;

/** Lists the references in a stored object, without its class. */
public final class Links {
  private Links() {}

  /** The ids within fields of these names, or within all if none is given. */
  public static long[] in(byte[] stored, Set<String> fields) {
    return Membership.isInternal(stored) ? new long[0] : within(stored, fields, Set.of());
  }

  /**
   * The same for a prefetch. A table leads to its indexes and members, as the nodes of any index
   * do, and a member does not lead to its table.
   */
  public static long[] toPrefetch(byte[] stored, Set<String> fields) {
    boolean followsAll = Membership.isDefinition(stored) && fields.contains("refs");
    return within(
        stored,
        followsAll ? Set.of() : fields,
        Membership.isInternal(stored) ? Set.of("users") : Set.of(Membership.FIELD));
  }

  private static long[] within(byte[] stored, Set<String> fields, Set<String> skipped) {
    LongStream.Builder ids = LongStream.builder();
    try {
      if (Document.isDocument(stored)) {
        collect(Document.decode(stored).fields().remove(skipped), fields, fields.isEmpty(), ids);
      }
    } catch (WrongTypeException e) {
      // Plain bytes that begin as a document does refer to nothing.
    }
    return ids.build().toArray();
  }

  private static void collect(
      JsonNode node, Set<String> fields, boolean followed, LongStream.Builder ids) {
    if (Document.isReference(node) && followed) {
      ids.add(Document.target(node));
    } else if (node.isArray()) {
      node.forEach(item -> collect(item, fields, followed, ids));
    } else {
      for (Map.Entry<String, JsonNode> field : node.properties()) {
        collect(field.getValue(), fields, followed || fields.contains(field.getKey()), ids);
      }
    }
  }
}
