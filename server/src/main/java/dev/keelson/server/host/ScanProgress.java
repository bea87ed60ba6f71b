package dev.keelson.server.host;

/** Passes a scan on to a visitor, and knows where to go on if the scan's source fails. */
public final class ScanProgress implements ObjectVisitor {
  private final ObjectVisitor visitor;
  private long nextId;
  private boolean isVisiting;

  public ScanProgress(long fromId, ObjectVisitor visitor) {
    this.visitor = visitor;
    nextId = fromId;
  }

  @Override
  public boolean visit(long id, long number, byte[] bytes, int offset, int length) {
    isVisiting = true;
    boolean more = visitor.visit(id, number, bytes, offset, length);
    isVisiting = false;
    nextId = id + 1;
    return more;
  }

  /**
   * The first id that has not been visited. If the visitor itself failed, as one that reads other
   * files may, its work is half done and the failure is thrown again.
   */
  public long resumeAfter(RuntimeException failure) {
    if (isVisiting) {
      throw failure;
    }
    return nextId;
  }
}
