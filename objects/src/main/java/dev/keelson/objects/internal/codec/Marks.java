package dev.keelson.objects.internal.codec;

import dev.keelson.client.KeelsonException;
import dev.keelson.client.internal.format.Membership;
import dev.keelson.objects.Document;
import dev.keelson.objects.internal.cbor.Cbor;
import dev.keelson.objects.internal.cbor.CborInput;
import dev.keelson.objects.internal.cbor.CborOutput;
import dev.keelson.protocol.Limits;
import java.nio.ByteBuffer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Adds and removes the field by which a member names its table. No record ever sees it. */
public final class Marks {
  private Marks() {}

  /** The object as its record reads it. */
  public static byte[] without(byte[] stored) {
    Membership.Mark mark = Membership.markOf(stored);
    if (mark == null) {
      return stored;
    }
    CborOutput head = new CborOutput(Long.BYTES);
    head.head(Cbor.MAP, new CborInput(stored, mark.fieldsAt()).length() - 1);
    return splice(stored, mark.fieldsAt(), mark.end(), head.toArray());
  }

  /** The next version of an object, in the table of the stored one unless it names its own. */
  public static byte[] carriedOver(byte[] stored, byte[] next) {
    return Membership.markOf(stored) instanceof Membership.Mark mark
            && Membership.markOf(next) == null
        ? with(next, mark.table())
        : next;
  }

  /**
   * A value that was merged from two versions, in the table of whichever has changed that. Their
   * records could not show it.
   *
   * @param replaced gives the value from which mine took its table, or null if that is not known
   */
  public static byte[] merged(
      Supplier<byte @Nullable []> replaced, byte[] mine, byte[] theirs, byte[] next) {
    long own = Membership.tableOf(mine);
    long other = Membership.tableOf(theirs);
    byte[] base = own == other ? null : replaced.get();
    if (own == other || (base != null && own == Membership.tableOf(base))) {
      return carriedOver(theirs, next);
    } else if (base != null && other == Membership.tableOf(base)) {
      return with(next, own);
    }
    throw new KeelsonException(
        "Nothing was resolved, because the two sides disagree on which table the object is in. Redo or discard the edit.");
  }

  /** The object as a member of this table, or given 0 as one that has left its table. */
  public static byte[] with(byte[] value, long table) {
    Document document = Document.decode(value);
    document
        .fields()
        .set(
            Membership.FIELD,
            table == 0 ? Document.list() : Document.list().add(Document.reference(table)));
    // A reference takes 3 bytes or more, and 11 at most after an import.
    int widest =
        value.length < Limits.OBJECT_BYTES / 4 ? 0 : document.encode(id -> Long.MAX_VALUE).length;
    if (widest > Limits.OBJECT_BYTES) {
      throw Written.tooLarge(document.type(), widest);
    }
    return document.encode();
  }

  private static byte[] splice(byte[] bytes, int from, int to, byte[] inserted) {
    return ByteBuffer.allocate(bytes.length - (to - from) + inserted.length)
        .put(bytes, 0, from)
        .put(inserted)
        .put(bytes, to, bytes.length - to)
        .array();
  }
}
