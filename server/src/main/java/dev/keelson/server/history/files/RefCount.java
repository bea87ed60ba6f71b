package dev.keelson.server.history.files;

/** Frees something once its owner and its readers have all let go. For the logic's thread. */
public final class RefCount {
  private final Runnable free;
  private int count = 1;

  /** Starts with the owner's reference. */
  public RefCount(Runnable free) {
    this.free = free;
  }

  public RefCount retain() {
    count++;
    return this;
  }

  /** False once it has been freed. */
  public boolean isHeld() {
    return count > 0;
  }

  public void release() {
    if (--count == 0) {
      free.run();
    }
  }
}
