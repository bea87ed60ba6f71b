package dev.keelson.objects.internal.structures;

import dev.keelson.client.internal.format.Membership;
import dev.keelson.client.internal.index.Node;
import dev.keelson.client.internal.index.StoredForms;
import dev.keelson.client.internal.table.TableKey;
import dev.keelson.objects.WrongTypeException;
import dev.keelson.objects.internal.cbor.Cbor;
import dev.keelson.objects.internal.cbor.CborInput;
import dev.keelson.objects.internal.cbor.CborOutput;
import dev.keelson.objects.internal.cbor.DocumentFormat;
import dev.keelson.objects.internal.cbor.Literal;
import java.util.Arrays;

/**
 * Stores the nodes of a {@code Table}'s indexes as {@link NodeCodec} does, but with all keys in one
 * byte string. Only this class writes them, so it reads them in place, with no tree between.
 *
 * <p>A leaf is staged, stored and sent whole for each change, so its keys are packed. Each has the
 * count of bytes that it shares with the one before, then twice the count of those that follow, and
 * those. That number is odd if the key goes on with the id of its own entry.
 */
enum TableNodeCodec implements StoredForms.Nodes {
  INSTANCE;

  private static final byte[] NO_BYTES = {};
  private static final Literal HEAD = DocumentFormat.head(Membership.NODE);
  private static final Literal HEIGHT = Literal.of("height");
  private static final Literal ROOT = Literal.of("root");
  private static final Literal KEYS = Literal.of("keys");
  private static final Literal REFS = Literal.of("refs");

  /** The heap of a node, and of each entry beside its key's bytes. */
  private static final int NODE_BYTES = 80;

  private static final int ENTRY_BYTES = 64;

  @Override
  public Node decode(byte[] bytes) {
    try {
      CborInput in = new CborInput(bytes, 0);
      expect(in.take(HEAD) && in.length() > 0 && in.take(HEIGHT));
      int height = (int) in.integer();
      long root = in.take(ROOT) ? reference(in) : 0;
      expect(in.take(KEYS));
      byte[] packed = in.byteString();
      expect(in.take(REFS));
      int size = in.length();
      Node.Builder node = new Node.Builder(height, size);
      CborInput keys = new CborInput(packed, 0);
      byte[] previous = NO_BYTES;
      for (int i = 0; i < size; i++) {
        long id = reference(in);
        previous = readKey(keys, previous, id);
        node.add(new TableKey(previous), id);
      }
      expect(keys.at == packed.length);
      return node.build().withRoot(root);
    } catch (CborInput.Irregular e) {
      throw new WrongTypeException("it is not a well-formed node of a table's index", e);
    }
  }

  @Override
  public byte[] encode(Node node, long root) {
    CborOutput out = new CborOutput(NODE_BYTES + ENTRY_BYTES * node.size());
    out.put(HEAD);
    out.head(Cbor.MAP, root == 0 ? 3 : 4);
    out.put(HEIGHT);
    out.integer(node.height());
    if (root != 0) {
      out.put(ROOT);
      out.reference(root);
    }
    out.put(KEYS);
    out.byteString(packKeys(node));
    out.put(REFS);
    out.head(Cbor.ARRAY, node.size());
    for (int i = 0; i < node.size(); i++) {
      out.reference(node.id(i));
    }
    return out.toArray();
  }

  /** A writer needs one leaf of each index, and is sent its whole page and all changes to that. */
  @Override
  public int nodesAPage() {
    return 4;
  }

  @Override
  public long heapBytes(Node node) {
    long bytes = NODE_BYTES;
    for (int i = 0; i < node.size(); i++) {
      bytes += ENTRY_BYTES + ((TableKey) node.key(i)).bytes().length;
    }
    return bytes;
  }

  private static byte[] packKeys(Node node) {
    CborOutput out = new CborOutput(NODE_BYTES + ENTRY_BYTES / 2 * node.size());
    byte[] previous = NO_BYTES;
    for (int i = 0; i < node.size(); i++) {
      TableKey key = (TableKey) node.key(i);
      byte[] bytes = key.bytes();
      int end = key.lengthWithout(node.id(i));
      int shared = Math.clamp(Arrays.mismatch(previous, bytes), 0, end);
      out.integer(shared);
      out.integer(2L * (end - shared) + (end < bytes.length ? 1 : 0));
      out.put(bytes, shared, end);
      previous = bytes;
    }
    return out.toArray();
  }

  private static byte[] readKey(CborInput in, byte[] previous, long id) {
    long shared = in.integer();
    long rest = in.integer();
    expect(
        shared >= 0
            && shared <= previous.length
            && rest >= 0
            && rest / 2 <= in.bytes.length - in.at);
    int own = (int) (rest / 2);
    boolean endsWithId = rest % 2 == 1;
    byte[] key = Arrays.copyOf(previous, (int) shared + own + (endsWithId ? TableKey.ID_BYTES : 0));
    System.arraycopy(in.bytes, in.at, key, (int) shared, own);
    in.at += own;
    if (endsWithId) {
      TableKey.putMember(key, id);
    }
    return key;
  }

  private static long reference(CborInput in) {
    expect(in.takeReferenceTag());
    return in.integer();
  }

  private static void expect(boolean isRegular) {
    if (!isRegular) {
      throw new CborInput.Irregular();
    }
  }
}
