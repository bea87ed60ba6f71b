package dev.keelson.client.internal.cache;

import dev.keelson.client.Transaction;
import dev.keelson.protocol.RootBuckets;

/** The roots that the library keeps for itself. An application can neither set nor remove one. */
public final class ReservedRoots {
  /** Is set with the first table, and stays. Without it, no write asks what it replaces. */
  public static final String TABLES = RootBuckets.TABLES;

  public static final String ALTERNATIVES = RootBuckets.ALTERNATIVES;

  /** Is set when the first session's file is opened after a restore or a rollback, and stays. */
  public static final String SEALS = RootBuckets.SEALS;

  /** A root while a restore is under way, or after it was interrupted. */
  public static final String UNFINISHED_RESTORE = RootBuckets.UNFINISHED_RESTORE;

  // These begin the names of the journals' roots.
  public static final String UNFINISHED_IMPORT = "keelson.unfinished-import.";
  public static final String UNFINISHED_COPY = "keelson.copy/";

  /** Begins the root of the notice that such a load has in an area. */
  public static final String LOAD_NOTICE = "keelson.loading/";

  /** Begins the roots of the records of which objects a copy made of which. */
  public static final String COUNTERPARTS = "keelson.copied/";

  /** A transaction that the library can use for its own roots and objects. */
  public interface Writer {
    void allowReserved();
  }

  private ReservedRoots() {}

  public static boolean contains(String name) {
    return name.equals(TABLES)
        || name.equals(ALTERNATIVES)
        || name.equals(SEALS)
        || name.startsWith(COUNTERPARTS)
        || isOfJournal(name);
  }

  /** Whether it is the root of an unfinished import, copy or restore. */
  public static boolean isOfJournal(String name) {
    return name.equals(UNFINISHED_RESTORE)
        || name.startsWith(UNFINISHED_IMPORT)
        || name.startsWith(UNFINISHED_COPY)
        || name.startsWith(LOAD_NOTICE);
  }

  /** Lets one of the library's own transactions change these roots, and what they lead to. */
  public static void allowIn(Transaction tx) {
    ((Writer) tx).allowReserved();
  }

  public static IllegalArgumentException refusal(String name) {
    return new IllegalArgumentException("The root " + name + " is reserved for Keelson's own use");
  }
}
