package dev.keelson.client.internal.editing.log;

/** An import could not give an edit new ids, or could not go on checking what it read. */
@SuppressWarnings("serial")
public final class NotPortableException extends RuntimeException {
  public NotPortableException(String why) {
    super(why);
  }

  /**
   * @param why completes a sentence about the edit
   */
  NotPortableException(EditRevision edit, String why) {
    this("the edit \"%s\" %s".formatted(edit.toEdit().label(), why));
  }
}
