package dev.keelson.objects;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.NullNode;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Stands a hash of 64 bits in for a record, so that it can be recognised without being kept. The
 * order of its fields and the name of its own type do not count.
 */
final class Fingerprints {
  private final MessageDigest sha = sha256();
  private final ObjLongConsumer<JsonNode> onRecord;

  private Fingerprints(ObjLongConsumer<JsonNode> onRecord) {
    this.onRecord = onRecord;
  }

  static MessageDigest sha256() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("Every JDK has SHA-256", e);
    }
  }

  static long of(JsonNode record) {
    return new Fingerprints((inner, print) -> {}).fields(record);
  }

  /** Visits each record or map in a stored object, with its fingerprint. */
  static void forEachRecord(byte @Nullable [] object, ObjLongConsumer<JsonNode> action) {
    if (object != null && Document.isDocument(object)) {
      new Fingerprints(action).node(Document.decode(object).fields());
    }
  }

  private long node(JsonNode node) {
    if (node.isObject()) {
      long print = fields(node);
      onRecord.accept(node, print);
      return pair(print, node(node.path(SealedBinding.TYPE_FIELD)));
    } else if (node.isArray()) {
      long print = 0;
      for (JsonNode item : node) {
        print = pair(print, node(item));
      }
      return pair(print, node.size());
    }
    return hash(CborOutput.bytesOf(node.isNull() ? NullNode.getInstance() : node));
  }

  private long fields(JsonNode record) {
    long sum = 0;
    for (var field : record.properties()) {
      if (!field.getKey().equals(SealedBinding.TYPE_FIELD)) {
        sum += pair(hash(field.getKey().getBytes(UTF_8)), node(field.getValue()));
      }
    }
    return sum;
  }

  private long pair(long first, long second) {
    return hash(ByteBuffer.allocate(2 * Long.BYTES).putLong(first).putLong(second).array());
  }

  private long hash(byte[] bytes) {
    return ByteBuffer.wrap(sha.digest(bytes)).getLong();
  }
}
