package dev.keelson.client.internal.work;

import static dev.keelson.client.internal.format.TypedBytes.shortText;

import dev.keelson.client.internal.format.TypedBytes;
import dev.keelson.client.internal.table.CopyJournal.Run;
import java.util.List;

/**
 * The head of an import's journal, or one of its lists. The command line writes them as typed
 * objects. This reads the ids in them without the typed layer, which an undo may lack.
 */
public final class ImportEntry {
  public static final String HEAD_TYPE = "UnfinishedImport";
  public static final String PAGES_TYPE = "keelson.ImportedPages";

  private static final byte[] HEAD = shortText(HEAD_TYPE);
  private static final byte[] PAGES = shortText(PAGES_TYPE);

  private static final byte[] COMPLETE = shortText("COMPLETE");

  private final byte[] value;

  ImportEntry(byte[] value) {
    this.value = value;
  }

  static boolean isOne(byte[] bytes, int from, int to) {
    return TypedBytes.hasType(bytes, from, to, HEAD) || TypedBytes.hasType(bytes, from, to, PAGES);
  }

  /** Whether a head says that the import has set its roots. */
  boolean isComplete() {
    return TypedBytes.has(value, field("state"), value.length, COMPLETE);
  }

  /** The object that a field refers to, or 0. */
  long target(String name) {
    int at = field(name);
    return Math.max(TypedBytes.reference(value, at), TypedBytes.unsigned(value, at));
  }

  /** The pages that a list names. */
  List<Run> pages() {
    return TypedBytes.items(value, field("pages")).stream()
        .map(pair -> TypedBytes.items(value, pair))
        .map(pair -> new Run(number(pair.getFirst()), (int) number(pair.getLast())))
        .toList();
  }

  private long number(int at) {
    return TypedBytes.unsigned(value, at);
  }

  private int field(String name) {
    return TypedBytes.field(value, shortText(name));
  }
}
