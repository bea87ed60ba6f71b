package dev.keelson.client.internal.work;

import dev.keelson.client.internal.table.CopyJournal.Run;
import dev.keelson.client.internal.table.Membership;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;

/**
 * The head of an import's journal, or one of its lists. The command line writes them as typed
 * objects. This reads the ids in them without the typed layer, which an undo may lack.
 */
public final class ImportEntry {
  public static final String HEAD_TYPE = "UnfinishedImport";
  public static final String PAGES_TYPE = "keelson.ImportedPages";

  private static final byte[] HEAD = Membership.shortText(HEAD_TYPE);
  private static final byte[] PAGES = Membership.shortText(PAGES_TYPE);

  // From CBOR: a major type, a value, and the first number that does not fit an item's first byte.
  private static final int TAG = 0xC0;
  private static final int NULL = 0xF6;
  private static final int FIRST_WIDE = 24;

  private final ByteBuffer in;
  private final String text;

  ImportEntry(byte[] value) {
    in = ByteBuffer.wrap(value);
    text = new String(value, StandardCharsets.ISO_8859_1);
  }

  static boolean isOne(byte[] bytes, int from, int to) {
    return Membership.hasType(bytes, from, to, HEAD) || Membership.hasType(bytes, from, to, PAGES);
  }

  /** Whether a head says that the import has set its roots. */
  boolean isComplete() {
    return seek("state") && text.startsWith("COMPLETE", in.position() + 1);
  }

  /** The object that a field refers to, or 0. */
  long target(String field) {
    return seek(field) ? next() : 0;
  }

  /** The pages that a list names. */
  List<Run> pages() {
    List<Run> runs = new ArrayList<>();
    for (long left = seek("pages") ? next() : 0; left > 0; left--) {
      next(); // The length of the pair.
      runs.add(new Run(next(), (int) next()));
    }
    return runs;
  }

  private boolean seek(String field) {
    String key = new String(Membership.shortText(field), StandardCharsets.ISO_8859_1);
    int at = text.indexOf(key);
    in.position(at < 0 ? 0 : at + key.length());
    return at >= 0;
  }

  /** The next number, or length of an array, past any tags. A null is 0. */
  private long next() {
    int first = Byte.toUnsignedInt(in.get());
    int info = first & 0x1F;
    long number = info < FIRST_WIDE ? info : 0;
    for (int left = info < FIRST_WIDE ? 0 : 1 << (info - FIRST_WIDE); left > 0; left--) {
      number = (number << Byte.SIZE) | Byte.toUnsignedInt(in.get());
    }
    return first == NULL ? 0 : first - info == TAG ? next() : number;
  }
}
