package dev.keelson.client.internal.work;

import dev.keelson.client.KeelsonException;
import dev.keelson.client.View;
import dev.keelson.protocol.Input;
import dev.keelson.protocol.MalformedException;
import dev.keelson.protocol.Output;
import java.util.Arrays;
import java.util.function.Consumer;

/**
 * Reads one alternative's steps in order, and holds few of them at a time: most may be garbage.
 *
 * <p>A rewrite stores its edits as parts behind the steps that it replaces, and deletes those last.
 * So parts count only before the first ordinary step. Later ones are of a rewrite that has not
 * ended.
 */
final class StepReader {
  private static final int CHUNKS_AT_ONCE = 16;

  /** The steps are damaged, or of a later format. */
  static final class UnreadableException extends KeelsonException {
    private static final long serialVersionUID = 1;

    UnreadableException(String name, MalformedException cause) {
      super("Cannot read the alternative \"" + name + "\": " + cause.getMessage(), cause);
    }

    UnreadableException(String name) {
      super("A part of the alternative \"" + name + "\" has been deleted");
    }
  }

  private final String name;
  private final Consumer<Step> steps;
  private boolean isPastParts;
  private boolean areOfFirstFormat = true;

  StepReader(String name, Consumer<Step> steps) {
    this.name = name;
    this.steps = steps;
  }

  /** Reads the steps in these chunks, and returns how many bytes they take. */
  long read(View view, long[] chunks) {
    long bytes = 0;
    Output pending = new Output();
    for (int at = 0; at < chunks.length; at += CHUNKS_AT_ONCE) {
      long[] some = Arrays.copyOfRange(chunks, at, Math.min(chunks.length, at + CHUNKS_AT_ONCE));
      for (byte[] chunk : view.getMany(some)) {
        int length = StoredAlternative.appendContent(name, chunk, pending);
        bytes += length;
        // A commit stores whole steps, and fills all its chunks but the last.
        if (length < StoredAlternative.CHUNK_BYTES) {
          read(pending.toArray());
          pending = new Output();
        }
      }
    }
    read(pending.toArray());
    return bytes;
  }

  /** Reads some whole steps. */
  void read(byte[] content) {
    try {
      for (Input in = Input.ofOwn(content, 0, content.length); in.remaining() > 0; ) {
        StepCodec.Decoded next = Step.CODEC.read(in);
        areOfFirstFormat &= next.isOfFirstFormat();
        isPastParts |= !next.isPart();
        if (!next.isPart() || !isPastParts) {
          steps.accept(next.step());
        }
      }
    } catch (MalformedException e) {
      throw new UnreadableException(name, e);
    }
  }

  /** Whether release 0.5.0 can read all steps so far. */
  boolean areOfFirstFormat() {
    return areOfFirstFormat;
  }
}
