package dev.keelson.objects.internal.merge;

import static dev.keelson.objects.internal.merge.FieldMerge.agree;
import static dev.keelson.objects.internal.merge.FieldMerge.areIdentical;
import static dev.keelson.objects.internal.merge.FieldMerge.assemble;

import dev.keelson.objects.Document;
import dev.keelson.objects.StaleValueException;
import dev.keelson.objects.internal.codec.ObjectCodec;
import java.util.List;
import java.util.Set;

/**
 * Carries out a {@code put(ref, from, to)}: a merge of {@code to} with the stored value, whose base
 * is {@code from}, and which refuses any conflict. The results name no table.
 */
public final class FieldPuts {
  private FieldPuts() {}

  /** The object's next value, for a program with records. */
  public static <T> byte[] ofRecord(ObjectCodec<T> codec, long id, T from, T to, byte[] stored) {
    // These refuse what a put would: of the stored value over itself, and of one value over the
    // other.
    codec.encodeOver(codec.write(codec.decode(stored)), stored);
    byte[] first = codec.encode(from);
    byte[] next = codec.encodeOver(codec.write(to), first);

    Document present = RecordMerge.fieldsOf(stored);
    Document before = Document.decode(first);
    Document after = Document.decode(next);
    Document presentAsRead = Document.decode(codec.asRead(stored));
    Document beforeAsRead = Document.decode(codec.asRead(first));
    Document afterAsRead = Document.decode(codec.asRead(next));
    Set<String> fields = new FieldMerge(List.of(), afterAsRead, beforeAsRead).fields();
    // The stored form of a field may differ from its reading, as when it is absent.
    Document base =
        assemble(
            before.type(), fields, field -> agree(presentAsRead, before, field) ? present : before);
    Document mine =
        assemble(
            after.type(),
            fields,
            field -> areIdentical(beforeAsRead, afterAsRead, field) ? base : after);
    FieldMerge merge = checked(id, base, mine, present);
    // A change to what both values share is in both, so it cannot be told from a colleague's.
    List<String> unclear =
        codec.sharedFields(from, to).stream()
            .filter(field -> !agree(presentAsRead, beforeAsRead, field))
            .toList();
    if (!unclear.isEmpty()) {
      throw StaleValueException.ofShared(present.type(), id, unclear);
    }
    return new RecordMerge<>(codec, merge).choosing(field -> false);
  }

  /**
   * The object's next value, for a program that has checked that it reads all of the present one.
   */
  public static Document ofDocument(long id, Document from, Document to, Document present) {
    return checked(id, from, to, present).result(field -> present);
  }

  private static FieldMerge checked(long id, Document from, Document to, Document present) {
    RecordMerge.checkSameType(present.type(), from.type());
    RecordMerge.checkSameType(present.type(), to.type());
    FieldMerge merge = new FieldMerge(List.of(from), to, present);
    List<String> stale = merge.conflicts();
    if (!stale.isEmpty()) {
      throw new StaleValueException(present.type(), id, stale);
    }
    return merge;
  }
}
