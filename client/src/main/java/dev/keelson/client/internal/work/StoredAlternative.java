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
  private static final int CHUNK_BYTES = 1 << 20;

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
    change(
        tx -> {
          Head head = ownHead(tx);
          if (!Arrays.equals(head.chunks(), knownChunks)) {
            isUncertain = true; // Release 0.5.0 lets an undo take steps out.
            return head;
          }
          boolean joins = head.loose() == MOST_LOOSE || added.length > Limits.SMALL_OBJECT_BYTES;
          int kept = head.chunks().length - (joins ? head.loose() : 0);
          Output tail = read(tx, Arrays.copyOfRange(head.chunks(), kept, head.chunks().length));
          tail.append(added, 0, added.length);
          long[] chunks = replaceFrom(tx, head, kept, tail.toArray());
          return new Head(token, head.writer(), editsAfter, chunks, joins ? 0 : head.loose() + 1);
        });
    bytes += added.length;
  }

  @Override
  public void rewrite(Step whole) {
    byte[] content = Step.CODEC.encode(whole);
    change(
        tx -> {
          Head head = ownHead(tx);
          long[] chunks = replaceFrom(tx, head, 0, content);
          return new Head(token, head.writer(), whole.edits().size(), chunks, 0);
        });
    bytes = content.length;
    isUncertain = false;
  }

  @Override
  public boolean isUncertain() {
    return isUncertain;
  }

  @Override
  public long bytes() {
    return bytes;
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
    try {
      return Step.CODEC.areOfFirstFormat(content(tx))
          ? id
          : all.createAlone(
              tx, new Head(0, head.writer(), head.edits(), head.chunks(), head.loose()).encode());
    } catch (MalformedException e) {
      throw Alternatives.unreadable(name, e);
    }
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
    } catch (KeelsonException e) {
      LOG.log(System.Logger.Level.WARNING, "The alternative \"" + name + "\" is still claimed", e);
    }
  }

  private boolean isOfLaterSession(@Nullable Head head) {
    return head != null
        && head.token() != token
        && head.token() != 0
        && head.writer().equals(holder);
  }

  /** Returns the {@link #content}, or null if the alternative has been merged or dropped. */
  byte @Nullable [] becomeWriter() {
    String writer = all.claims.take(id);
    holder = writer;
    token = (shared.session.platform.randomLong() | 1) << 1;
    try {
      change(
          tx -> {
            checkExists(tx);
            Head head = head(tx);
            return new Head(token, writer, head.edits(), head.chunks(), head.loose());
          });
      // An earlier session that saw its own token may have released the claim, or be about to.
      all.claims.take(id);
      return shared.runner.read(cache, this::content);
    } catch (NoSuchObjectException gone) {
      return null;
    }
  }

  /**
   * For one that an undo has brought back. What its merge wrote has the old values under new
   * versions, so its reads must be compared by value, as those from another database are. It has no
   * writer, since the claim is gone.
   */
  void forgetVersions(Transaction tx) {
    byte[] steps;
    try {
      steps = Step.CODEC.replaceAll(content(tx), Step::ofNoDatabase);
    } catch (MalformedException e) {
      throw Alternatives.unreadable(name, e);
    }
    Head head = head(tx);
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

  /** The encoded steps, one after another. */
  byte[] content(View view) {
    knownChunks = head(view).chunks();
    byte[] content = read(view, knownChunks).toArray();
    bytes = content.length;
    return content;
  }

  private Output read(View view, long[] chunks) {
    Output content = new Output();
    for (byte[] chunk : view.getMany(chunks)) {
      if (chunk == null || chunk.length < WorkFormat.BYTES) {
        throw new KeelsonException("A part of the alternative \"" + name + "\" has been deleted");
      }
      content.append(chunk, WorkFormat.BYTES, chunk.length - WorkFormat.BYTES);
    }
    return content;
  }

  /** Replaces all but the first chunks by this content, and returns the new list. */
  private long[] replaceFrom(Transaction tx, Head head, int kept, byte[] content) {
    long[] replaced = Arrays.copyOfRange(head.chunks(), kept, head.chunks().length);
    tx.prefetch(replaced);
    Arrays.stream(replaced).forEach(tx::delete);
    LongStream added =
        chunksOf(content)
            .mapToLong(
                value ->
                    value.length > Limits.SMALL_OBJECT_BYTES
                        ? all.createAlone((Tx) tx, value)
                        : tx.create(value, id));
    return LongStream.concat(Arrays.stream(head.chunks(), 0, kept), added).toArray();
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
  private void change(Function<Transaction, Head> body) {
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
    } catch (InDoubtException e) {
      isUncertain = true; // The rewrite replaces the head, so this commit cannot land after it.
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
