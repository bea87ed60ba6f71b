package dev.keelson.cli.transfer;

import dev.keelson.objects.Document;

/** One line of a file. Objects are named by ids that mean something only within that file. */
sealed interface Line {
  int FORMAT_VERSION = 4;

  /** A line nests as its document does, but each set, and then a reference, adds a level. */
  int MAX_DEPTH = 2 * Document.MAX_DEPTH;

  /**
   * With the value {@link #LISTS}, the key that says that a line's plain arrays are lists. Without
   * it they say neither list nor set. So a line means the same in any file.
   */
  String ARRAYS = "arrays";

  String LISTS = "lists";

  /**
   * The optional first line. An export also promises an {@link End} and ids that show its pages.
   */
  record Header(boolean isExport) implements Line {}

  /** A typed object, whose references hold the numbers that the reader's caller chose. */
  record Typed(String id, Document document) implements Line {}

  record Plain(String id, byte[] bytes) implements Line {}

  /** An object that is referred to but no longer exists. */
  record Deleted(String id) implements Line {}

  record Root(String name, String id) implements Line {}

  record End() implements Line {}
}
