package dev.keelson.client.internal.work;

import dev.keelson.client.InDoubtException;
import dev.keelson.client.KeelsonException;
import dev.keelson.client.LockedException;
import dev.keelson.client.NoSuchObjectException;
import dev.keelson.client.Transaction;
import dev.keelson.client.View;
import dev.keelson.client.internal.cache.Cache;
import dev.keelson.client.internal.cache.ReservedRoots;
import dev.keelson.client.internal.txn.Doubt;
import dev.keelson.client.internal.txn.Runner;
import dev.keelson.client.internal.txn.Transactions;
import dev.keelson.client.internal.txn.Tx;
import dev.keelson.client.internal.work.Alternatives.Head;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.MalformedException;
import dev.keelson.protocol.Output;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The objects of one alternative. A claim on its head keeps other names out. The head's token keeps
 * out an earlier session of the same name, and one whose claim has ended.
 */
public final class StoredAlternative implements StepStore {
  private static final System.Logger LOG = System.getLogger(StoredAlternative.class.getName());
  static final int CHUNK_BYTES = 1 << 20;

  /** A rewrite commits so much at a time, or one larger edit. */
  private static final int STAGE_BYTES = 16 * CHUNK_BYTES;

  /** So many small steps are joined into one chunk, which keeps the head short. */
  private static final int MOST_LOOSE = 128;

  private final Alternatives all;
  private final Transactions shared;
  private final Cache cache;
  private final String name;
  private final long id;

  /** Is 0 unless this is the writer. */
  private long token;

  /** The name under which this session has taken the claim, until it has let go of it. */
  private @Nullable String holder;

  /** The chunks that hold the steps which this session has read or written. */
  private long[] knownChunks = {};

  /** Whether parts may follow those chunks, from a commit in doubt. */
  private boolean mayEndInParts;

  private long bytes;
  private boolean isUncertain;

  StoredAlternative(Alternatives all, String name, long id) {
    this.all = all;
    this.shared = all.shared;
    this.cache = all.cache;
    this.name = name;
    this.id = id;
  }

  public String name() {
    return name;
  }

  public boolean isWriter() {
    return token != 0;
  }

  @Override
  public void append(Step step, int editsAfter) {
    byte[] added = Step.CODEC.encode(step);
    if (added.length > STAGE_BYTES && step.edits().size() > 1) {
      isUncertain = true; // Only a rewrite takes several commits.
      return;
    }
    change(
        true,
        tx -> {
          Head head = ownHead(tx);
          if (!isAsKnown(head)) {
            return head;
          }
          boolean joins = head.loose() == MOST_LOOSE || added.length > Limits.SMALL_OBJECT_BYTES;
          int kept = head.chunks().length - (joins ? head.loose() : 0);
          Output tail = content(tx, Arrays.copyOfRange(head.chunks(), kept, head.chunks().length));
          tail.append(added, 0, added.length);
          long[] chunks = replaceFrom(tx, head, kept, tail.toArray());
          return new Head(token, head.writer(), editsAfter, chunks, joins ? 0 : head.loose() + 1);
        });
    bytes += added.length;
  }

  @Override
  public void rewrite(Step whole) {
    int staged = 0;
    long written = 0;
    Output parts = new Output();
    for (Step.Edit edit : whole.edits()) {
      byte[] part = Step.CODEC.encodePart(whole.adding(List.of(edit)));
      if (parts.size() > 0 && parts.size() + part.length > STAGE_BYTES) {
        staged = stage(parts.toArray(), staged);
        parts = new Output();
      }
      parts.append(part, 0, part.length);
      written += part.length;
    }
    byte[] last = Step.CODEC.encode(whole.withoutEdits());
    parts.append(last, 0, last.length);
    byte[] rest = parts.toArray();
    int kept = staged;
    change(
        true,
        tx -> {
          Head head = headWithParts(tx, kept);
          long[] chunks = replace(tx, head.chunks(), 0, head.chunks().length - kept, rest);
          return new Head(token, head.writer(), whole.edits().size(), chunks, 0);
        });
    bytes = written + last.length;
    isUncertain = false;
  }

  /** Stores further parts of a rewrite that has so many chunks, and returns how many it has now. */
  private int stage(byte[] parts, int staged) {
    change(
        false,
        tx -> {
          Head head = headWithParts(tx, staged);
          long[] chunks = replaceFrom(tx, head, head.chunks().length, parts);
          return new Head(token, head.writer(), head.edits(), chunks, 0);
        });
    bytes += parts.length;
    return staged + Math.ceilDiv(parts.length, CHUNK_BYTES);
  }

  private Head headWithParts(View view, int staged) {
    Head head = ownHead(view);
    if (!isAsKnown(head) && staged > 0) {
      throw new KeelsonException(
          "An undo has changed the alternative \"" + name + "\" meanwhile. Try again.");
    }
    return head;
  }

  /** If not, the steps are uncertain. Release 0.5.0 lets an undo take some out. */
  private boolean isAsKnown(Head head) {
    long[] chunks = head.chunks();
    int compared = mayEndInParts ? Math.min(chunks.length, knownChunks.length) : chunks.length;
    boolean isAsKnown = Arrays.equals(chunks, 0, compared, knownChunks, 0, knownChunks.length);
    isUncertain |= !isAsKnown;
    return isAsKnown;
  }

  @Override
  public boolean isUncertain() {
    return isUncertain;
  }

  @Override
  public long bytes() {
    return bytes;
  }

  /** How many objects hold it, as far as this session knows. */
  public int objects() {
    return 1 + knownChunks.length;
  }

  /** How many it takes after a rewrite, if its edits take so much of the heap. */
  public static int mostObjectsFor(long heapBytes) {
    // Long keys take up to three times as much when stored, and a commit's last chunk is not full.
    return 2 + (int) (4 * heapBytes / CHUNK_BYTES);
  }

  /** Throws if it has been merged or dropped. */
  public void checkExists(View view) {
    if (head(view).isOfEarlierRelease() && !Alternatives.heads(view).containsValue(id)) {
      throw gone();
    }
  }

  /**
   * Release 0.5.0 becomes the writer before it reads the steps, and keeps its claim if it cannot.
   * Such a writer has no session, so the alternative moves to a new head, whose id this returns.
   */
  long leaveFailedWriter(Tx tx) {
    Head head = head(tx);
    if (!head.isOfEarlierRelease()) {
      return id;
    }
    StepReader reader = new StepReader(name, step -> {});
    reader.read(tx, head.chunks());
    return reader.areOfFirstFormat()
        ? id
        : all.createAlone(
            tx, new Head(0, head.writer(), head.edits(), head.chunks(), head.loose()).encode());
  }

  /** Throws unless this is still its writer. */
  public void checkOwn(View view) {
    ownHead(view);
  }

  public void deleteIn(Transaction tx) {
    ReservedRoots.allowIn(tx);
    replaceFrom(tx, head(tx), 0, new byte[0]);
    tx.delete(id);
  }

  /**
   * Lets another name write, if the cluster can be reached. Otherwise the claim stands, and a later
   * call tries again. It also stands if another session of this name has become the writer.
   */
  public void release() {
    try {
      if (holder != null && shared.session.isOpen()) {
        all.claims.releaseIf(id, () -> !isOfLaterSession(all.presentHead(id)));
        holder = null;
      }
    } catch (KeelsonException | IllegalStateException e) {
      LOG.log(System.Logger.Level.WARNING, "The alternative \"" + name + "\" is still claimed", e);
    }
  }

  private boolean isOfLaterSession(@Nullable Head head) {
    return head != null
        && head.token() != token
        && head.token() != 0
        && head.writer().equals(holder);
  }

  /** Reads its steps, or returns false if the alternative has been merged or dropped. */
  boolean becomeWriter(Consumer<Step> steps) {
    String writer = all.claims.take(id);
    holder = writer;
    token = (shared.session.platform.randomLong() | 1) << 1;
    try {
      change(
          true,
          tx -> {
            checkExists(tx);
            Head head = head(tx);
            return new Head(token, writer, head.edits(), head.chunks(), head.loose());
          });
      // An earlier session that saw its own token may have released the claim, or be about to.
      all.claims.take(id);
      read(steps);
      return true;
    } catch (NoSuchObjectException gone) {
      return false;
    }
  }

  /**
   * For one that an undo has brought back. What its merge wrote has the old values under new
   * versions, so its reads must be compared by value, as those from another database are. It has no
   * writer, since the claim is gone.
   */
  void forgetVersions(Transaction tx) {
    Head head = head(tx);
    byte[] steps;
    try {
      steps = Step.CODEC.replaceAll(content(tx, head.chunks()).toArray(), Step::ofNoDatabase);
    } catch (MalformedException e) {
      throw new StepReader.UnreadableException(name, e);
    }
    long[] chunks = replaceFrom(tx, head, 0, steps);
    tx.put(id, new Head(0, head.writer(), head.edits(), chunks, 0).encode());
  }

  void drop() {
    shared.runner.update(
        cache,
        tx -> {
          checkExists(tx);
          deleteIn(tx);
          tx.setMessage("Drop the alternative \"" + name + "\"");
          return true;
        });
    release();
  }

  /** Begins with a step that clears the edits, since the read may run again. */
  void read(Consumer<Step> steps) {
    bytes =
        shared.runner.read(
            cache,
            view -> {
              knownChunks = head(view).chunks();
              steps.accept(Step.of(List.of()));
              return new StepReader(name, steps).read(view, knownChunks);
            });
  }

  private Output content(View view, long[] chunks) {
    Output content = new Output();
    view.getMany(chunks).forEach(chunk -> appendContent(name, chunk, content));
    return content;
  }

  /** Returns how many bytes of steps the chunk holds. */
  static int appendContent(String name, byte @Nullable [] chunk, Output content) {
    if (chunk == null || chunk.length < WorkFormat.BYTES) {
      throw new StepReader.UnreadableException(name);
    }
    content.append(chunk, WorkFormat.BYTES, chunk.length - WorkFormat.BYTES);
    return chunk.length - WorkFormat.BYTES;
  }

  /** Replaces all but the first chunks by this content, and returns the new list. */
  private long[] replaceFrom(Transaction tx, Head head, int kept, byte[] content) {
    return replace(tx, head.chunks(), kept, head.chunks().length, content);
  }

  /** Deletes a range of the chunks, adds this content at the end, and returns the new list. */
  private long[] replace(Transaction tx, long[] chunks, int from, int to, byte[] content) {
    long[] replaced = Arrays.copyOfRange(chunks, from, to);
    tx.prefetch(replaced);
    Arrays.stream(replaced).forEach(tx::delete);
    LongStream added =
        chunksOf(content)
            .mapToLong(
                value ->
                    value.length > Limits.SMALL_OBJECT_BYTES
                        ? all.createAlone((Tx) tx, value)
                        : tx.create(value, id));
    LongStream kept =
        LongStream.concat(Arrays.stream(chunks, 0, from), Arrays.stream(chunks, to, chunks.length));
    return LongStream.concat(kept, added).toArray();
  }

  /** The values of the objects that hold these encoded steps. */
  public static Stream<byte[]> chunksOf(byte[] content) {
    return IntStream.iterate(0, at -> at < content.length, at -> at + CHUNK_BYTES)
        .mapToObj(
            at -> {
              Output chunk = WorkFormat.begin();
              chunk.append(content, at, Math.min(CHUNK_BYTES, content.length - at));
              return chunk.toArray();
            });
  }

  /** The body returns the new head. */
  private void change(boolean changesSteps, Function<Transaction, Head> body) {
    try {
      Runner.Result<Head> stored =
          shared.runner.update(
              cache,
              tx -> {
                tx.allowReserved();
                Head head = body.apply(tx);
                tx.put(id, head.encode());
                tx.setMessage("Work on the alternative \"" + name + "\"");
                return head;
              });
      knownChunks = stored.value().chunks();
      mayEndInParts = false;
    } catch (InDoubtException e) {
      // The next change replaces the head, so this commit cannot land after it.
      isUncertain |= changesSteps;
      mayEndInParts = true;
      // The commit's outcome is not final for the session, so the id is of no database.
      KeelsonException failed =
          new InDoubtException(
              new Doubt(0, Doubt.parse(e.transactionId()).id()).text(),
              ("The cluster did not confirm a change of the alternative \"%s\". This session goes on without"
                      + " it, and may make it again. Until its next change, whoever opens the alternative may find it.")
                  .formatted(name));
      failed.initCause(e);
      throw failed;
    }
  }

  private Head ownHead(View view) {
    Head head = head(view);
    if (head.token() != token) {
      throw new LockedException(
          "Another session of \"%s\" has opened the alternative \"%s\" for writing"
              .formatted(head.writer(), name));
    }
    return head;
  }

  private Head head(View view) {
    if (Alternatives.head(view, id) instanceof Head head) {
      return head;
    }
    throw gone();
  }

  private KeelsonException gone() {
    return new NoSuchObjectException("The alternative \"" + name + "\" has been merged or dropped");
  }
}
