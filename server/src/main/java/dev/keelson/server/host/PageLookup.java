package dev.keelson.server.host;

/** A search for some objects of one page. It is shown their versions in any order. */
public interface PageLookup extends ObjectVisitor {
  long page();

  /** The slots that it still wants. */
  long missing();

  /** It need not be shown the versions up to this commit number. */
  long since();

  /** Is told that some of its slots cannot be read now. What it was shown is still right. */
  void giveUp();
}
