package dev.keelson.client.internal.format;

import static dev.keelson.client.internal.format.TypedBytes.field;
import static dev.keelson.client.internal.format.TypedBytes.items;
import static dev.keelson.client.internal.format.TypedBytes.shortText;

import dev.keelson.client.internal.cache.ValueFormat;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The typed layer's indexes, sets, sums and tables, as far as the layers beneath it ask. */
public enum TypedFormat implements ValueFormat {
  INSTANCE;

  // From the definition of a table.
  private static final byte[] INDEXES = shortText("indexes");
  private static final byte[] STATE = shortText("state");
  private static final byte[] READY = shortText("READY");
  private static final byte[] FIELDS = shortText("fields");
  private static final byte[] PATH = shortText("path");
  private static final byte[] ROOTS = shortText("roots");

  /** One of the trees of an index on the fields with these encoded paths. */
  private record Stripe(List<ByteBuffer> paths, int position) {}

  /** Looks for the bracket in the name of the type. */
  @Override
  public boolean mayBePart(byte[] bytes, int from, int length) {
    return length > 12
        && bytes[from] == (byte) 0xD9
        && (bytes[from + 9] == '<' || bytes[from + 11] == '<' || bytes[from + 12] == '<');
  }

  @Override
  public boolean canBranch(byte @Nullable [] value) {
    return IndexNodes.isNodeOrSum(value);
  }

  @Override
  public boolean isBranch(byte @Nullable [] value) {
    return IndexNodes.isBranch(value);
  }

  @Override
  public List<Long> children(byte @Nullable [] value) {
    return value != null && isBranch(value) ? IndexNodes.references(value) : List.of();
  }

  @Override
  public List<Long> members(byte @Nullable [] value) {
    return value != null && IndexNodes.isNode(value) && !isBranch(value)
        ? IndexNodes.references(value)
        : List.of();
  }

  @Override
  public long rootOf(byte[] value) {
    return IndexNodes.rootOf(value);
  }

  @Override
  public long lockedWith(byte[] value) {
    return Membership.isInternal(value) ? 0 : rootOf(value);
  }

  @Override
  public List<ListedTree> treesOf(byte @Nullable [] value) {
    if (value == null || !Membership.isDefinition(value)) {
      return List.of();
    }
    List<ListedTree> trees = new ArrayList<>();
    for (int index : items(value, field(value, INDEXES))) {
      if (TypedBytes.has(value, field(value, index, STATE), value.length, READY)) {
        List<ByteBuffer> paths =
            items(value, field(value, index, FIELDS)).stream()
                .map(each -> copyOfItem(value, field(value, each, PATH)))
                .toList();
        List<Long> roots = TypedBytes.references(value, field(value, index, ROOTS));
        for (int i = 0; i < roots.size(); i++) {
          trees.add(new ListedTree(new Stripe(paths, i), roots.get(i)));
        }
      }
    }
    return trees;
  }

  @Override
  public boolean isHidden(long id, byte[] value) {
    return SealFormat.isOne(id, value);
  }

  private static ByteBuffer copyOfItem(byte[] value, int at) {
    int end = TypedBytes.skip(value, at, value.length);
    return ByteBuffer.wrap(
        end == TypedBytes.NONE ? new byte[0] : Arrays.copyOfRange(value, at, end));
  }
}
