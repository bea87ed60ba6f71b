package dev.keelson.objects;

import com.fasterxml.jackson.databind.node.BinaryNode;
import dev.keelson.client.internal.index.Node;
import dev.keelson.client.internal.index.StoredForms;
import dev.keelson.client.internal.table.Membership;
import dev.keelson.client.internal.table.TableKey;
import java.util.Arrays;

/**
 * Stores the nodes of a {@link Table}'s indexes as {@link NodeCodec} does, with byte strings for
 * keys. Only this class writes them, so it reads them in place, with no tree between.
 */
enum TableNodeCodec implements StoredForms.Nodes {
  INSTANCE;

  private static final Literal HEAD = Document.head(Membership.NODE);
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
      TableKey[] keys = new TableKey[in.length()];
      Arrays.setAll(keys, unused -> new TableKey(in.byteString()));
      expect(in.take(REFS) && in.length() == keys.length);
      Node.Builder node = new Node.Builder(height, keys.length);
      for (TableKey key : keys) {
        node.add(key, reference(in));
      }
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
    out.head(Cbor.ARRAY, node.size());
    for (int i = 0; i < node.size(); i++) {
      out.node(new BinaryNode(((TableKey) node.key(i)).bytes()));
    }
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
