package dev.keelson.objects.internal.cbor;

import dev.keelson.client.internal.format.Membership;
import java.util.Arrays;
import java.util.Set;

/**
 * Lists all the references in a stored object without building its tree. Every write needs that.
 */
public final class ReferenceScan {
  private static final long[] NONE = {};

  private ReferenceScan() {}

  /** Like {@link Links#in} for all fields. */
  public static long[] in(byte[] stored) {
    if (!DocumentFormat.isDocument(stored) || Membership.isInternal(stored)) {
      return NONE;
    }
    CborInput in = new CborInput(stored, 0);
    try {
      if (DocumentFormat.takeStart(in) && in.skipText()) {
        return inNextItem(in);
      }
    } catch (CborInput.Irregular e) {
      // Another program wrote it.
    }
    return Links.in(stored, Set.of());
  }

  private static long[] inNextItem(CborInput in) {
    long[] ids = NONE;
    int count = 0;
    for (long due = 1; due > 0; due--) {
      if (in.takeReferenceTag()) {
        ids = count < ids.length ? ids : Arrays.copyOf(ids, Math.max(4, 2 * count));
        ids[count++] = in.integer();
        continue;
      }
      in.takeArrayKind();
      if (in.is(Cbor.ARRAY)) {
        due += in.length();
      } else if (in.is(Cbor.MAP)) {
        due += 2L * in.length();
      } else if (in.is(Cbor.TAG) && in.peek() > (Cbor.TAG | Cbor.DECIMAL_TAG)) {
        throw new CborInput.Irregular(); // It is no number, and may hold a reference.
      } else {
        in.skip();
      }
    }
    return count == ids.length ? ids : Arrays.copyOf(ids, count);
  }
}
