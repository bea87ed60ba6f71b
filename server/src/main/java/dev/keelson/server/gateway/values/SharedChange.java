package dev.keelson.server.gateway.values;

import dev.keelson.protocol.Answer;
import dev.keelson.protocol.Difference;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.Version;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One version of an object, as far as a gateway knows it: its value, its difference from the
 * version before, both or neither. All the sessions that have yet to hear of it share it. Only
 * {@link Values} fills it in.
 */
public final class SharedChange {
  static final int UNKNOWN_LENGTH = -1;

  public final long id;
  public final long number;
  final boolean deleted;

  /** What its holders are told if the object was hot when it changed. */
  public Answer.@Nullable Hot hot;

  /** Whether many sessions are told of it. */
  public boolean isWidelyHeld;

  int length = UNKNOWN_LENGTH;
  byte @Nullable [] value;

  /** One step from {@link #base}, {@link Difference#NONE} if that saves little, or not known. */
  byte @Nullable [] difference;

  long base;

  /** Whether a replica has been asked for that difference, and has yet to answer. */
  public boolean loading;

  /** The differences from still older versions that were asked for, by those versions' numbers. */
  @Nullable Map<Long, byte[]> shortcuts;

  /** The next older version that is kept. It need not be the base. */
  @Nullable SharedChange previous;

  // While Values keeps it: since when, when it is next looked at, and the memory that it counts.
  long keptMicros;
  long dueMicros;
  long keptBytes;

  /** The value or difference that backlogs count for it, once it has joined one. */
  private byte @Nullable [] counted;

  public SharedChange(long id, long number, boolean deleted) {
    this.id = id;
    this.number = number;
    this.deleted = deleted;
  }

  boolean isKept() {
    return keptBytes > 0;
  }

  /** The version without its value. */
  public Version mark() {
    return Version.mark(id, number, deleted);
  }

  /** The same version, with nothing that takes memory. */
  public SharedChange bare() {
    SharedChange bare = new SharedChange(id, number, deleted);
    bare.hot = hot;
    return bare;
  }

  /**
   * The most that it keeps alive once {@link Values} has let go: what could be pushed when this was
   * first asked. So it is the same for every backlog, whatever is filled in later.
   */
  public int pendingBytes() {
    if (counted == null) {
      byte[] pushed =
          difference != null && difference.length > 0
              ? difference
              : Values.isPushed(this) ? value : null;
      counted =
          pushed != null && pushed.length <= Limits.SMALL_OBJECT_BYTES ? pushed : Difference.NONE;
    }
    return counted.length;
  }

  /** Frees all that {@link #pendingBytes} has not counted. */
  @SuppressWarnings("ReferenceEquality") // It is the very array that was counted.
  void shed() {
    previous = null;
    shortcuts = null;
    value = value == counted ? value : null;
    difference = difference == counted ? difference : null;
  }

  /**
   * The steps from the version that was current at a commit number to this one. They are {@link
   * Difference#NONE} if they are no shorter than the value, and null if one of them is not known.
   */
  byte @Nullable [] stepsAfter(long heldNumber) {
    int size = 0;
    for (SharedChange step = this; ; step = step.previous) {
      if (step.difference == null) {
        return null;
      }
      size += step.difference.length;
      if (step.difference.length == 0 || size >= length) {
        return Difference.NONE;
      } else if (step.base <= heldNumber) {
        return size == step.difference.length ? step.difference : joinSteps(size);
      } else if (step.previous == null || step.previous.number != step.base) {
        return null;
      }
    }
  }

  /** Its last steps, which have this size together. */
  byte[] joinSteps(int size) {
    byte[] steps = new byte[size];
    for (SharedChange step = this; size > 0 && step != null && step.difference != null; ) {
      size -= step.difference.length;
      System.arraycopy(step.difference, 0, steps, size, step.difference.length);
      step = step.previous;
    }
    return steps;
  }
}
