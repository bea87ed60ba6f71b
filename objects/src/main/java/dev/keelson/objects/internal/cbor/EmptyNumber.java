package dev.keelson.objects.internal.cbor;

import com.fasterxml.jackson.databind.node.NullNode;

/**
 * What a field holds whose number, flag or character is null or an empty {@code Optional}. It is
 * stored as CBOR's {@code undefined}, and is a null to all but a primitive, which refuses it.
 *
 * <p>A plain null in such a field comes from an earlier release or an import. It counts as absent
 * where the field may be absent.
 */
@SuppressWarnings("serial")
public final class EmptyNumber extends NullNode {
  public static final EmptyNumber NODE = new EmptyNumber();

  private EmptyNumber() {}
}
