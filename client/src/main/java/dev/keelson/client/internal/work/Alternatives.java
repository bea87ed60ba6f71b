package dev.keelson.client.internal.work;

import dev.keelson.client.Alternative;
import dev.keelson.client.InDoubtException;
import dev.keelson.client.KeelsonException;
import dev.keelson.client.NoSuchObjectException;
import dev.keelson.client.OverloadedException;
import dev.keelson.client.UnavailableException;
import dev.keelson.client.View;
import dev.keelson.client.internal.cache.Cache;
import dev.keelson.client.internal.cache.ReservedRoots;
import dev.keelson.client.internal.txn.Transactions;
import dev.keelson.client.internal.txn.Tx;
import dev.keelson.client.internal.txn.WriteGuard;
import dev.keelson.client.internal.view.Roots;
import dev.keelson.protocol.Codec;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.MalformedException;
import dev.keelson.protocol.Output;
import dev.keelson.protocol.Rights;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The alternatives of one database. One root leads to a {@link Directory}, and that to each one's
 * {@link Head}. A root for each would clash with every session that has read a root in its bucket.
 *
 * <p>An export of 0.5.0 has them as plain bytes, in which an import cannot renumber ids. So the
 * directory lies alone in the last slot of a page, and holds its own id. A restore keeps that, and
 * no import does.
 */
public final class Alternatives {
  private static final String ROOT = ReservedRoots.ALTERNATIVES;
  static final long IMPORTED = 0;
  private static final Codec<Directory> DIRECTORY = Codec.of(Directory.class);
  private static final Codec<Head> HEAD = Codec.of(Head.class);

  /** A merge deletes only the head, so an entry without one counts for nothing. */
  public record Directory(long ownId, List<Named> entries) {}

  /** An entry of the directory. */
  public record Named(String name, long head) {}

  /**
   * The object that every change of an alternative replaces.
   *
   * @param token chosen by the one session that may write. It is odd if that runs release 0.5.0.
   * @param chunks the objects that together hold the steps
   * @param loose how many of the last chunks hold one small step each
   */
  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  public record Head(long token, String writer, int edits, long[] chunks, int loose) {
    boolean isOfEarlierRelease() {
      return (token & 1) != 0;
    }

    byte[] encode() {
      Output out = WorkFormat.begin();
      HEAD.write(this, out);
      return out.toArray();
    }
  }

  final Transactions shared;
  final Cache cache;
  final WriterClaims claims;

  public Alternatives(Transactions shared, Cache cache) {
    this.shared = shared;
    this.cache = cache;
    claims = new WriterClaims(shared.claims, cache);
  }

  public List<Alternative> list() {
    return shared.runner.read(
        cache,
        view -> {
          List<Alternative> all = new ArrayList<>();
          heads(view)
              .forEach(
                  (name, id) ->
                      all.add(
                          head(view, id) instanceof Head head
                              ? new Alternative(
                                  name, head.writer, head.edits, view.version(id), false)
                              : new Alternative(name, "", 0, 0, true)));
          return List.copyOf(all);
        });
  }

  /** Makes the alternative if there is none, becomes its writer, and reads its steps. */
  public StoredAlternative take(String name, Consumer<Step> steps) {
    Roots.checkName("An alternative's", name);
    releaseLeftOverClaims();
    while (true) {
      long head = shared.runner.update(cache, tx -> findOrCreate(tx, name)).value();
      StoredAlternative taken = new StoredAlternative(this, name, checked(name, head));
      try {
        if (taken.becomeWriter(steps)) {
          return taken;
        }
      } catch (UnavailableException | OverloadedException | InDoubtException e) {
        throw e; // A release would only wait as long again.
      } catch (RuntimeException | Error e) {
        taken.release();
        throw e;
      }
      taken.release(); // It was merged or dropped meanwhile, so the name is free for a new one.
    }
  }

  void releaseLeftOverClaims() {
    claims.releaseLeftOvers(head -> presentHead(head) == null);
  }

  /** Unlike a plain read, this sees every commit that has been confirmed to anybody. */
  @Nullable Head presentHead(long id) {
    shared.fetcher.readIndex(cache, shared.fetcher.newDeadline());
    return shared.runner.read(cache, view -> Optional.ofNullable(head(view, id))).orElse(null);
  }

  /** Reads an alternative's steps. */
  public StoredAlternative view(String name, Consumer<Step> steps) {
    Long head = shared.runner.read(cache, Alternatives::heads).get(name);
    if (head == null) {
      throw new NoSuchObjectException("There is no alternative \"" + name + "\"");
    }
    StoredAlternative viewed = new StoredAlternative(this, name, checked(name, head));
    viewed.read(steps);
    return viewed;
  }

  /** Tells whether there was one. */
  public boolean drop(String name) {
    releaseLeftOverClaims();
    Long head = shared.runner.read(cache, Alternatives::heads).get(name);
    if (head == null) {
      return false;
    } else if (head == IMPORTED) {
      return shared
          .runner
          .update(
              cache,
              tx -> {
                Map<String, Long> heads = heads(tx);
                boolean wasThere = heads.remove(name, IMPORTED);
                store(tx, heads);
                return wasThere;
              })
          .value();
    }
    new StoredAlternative(this, name, head).drop();
    return true;
  }

  static @Nullable Head head(View view, long id) {
    return view.get(id) instanceof byte[] stored ? head(stored) : null;
  }

  static Head head(byte[] stored) {
    return decode(HEAD, stored);
  }

  /** What a stored directory lists. The ids in an imported one mean nothing. */
  static Map<Long, String> namesByHead(long id, byte[] stored) {
    Directory directory = decode(DIRECTORY, stored);
    Map<Long, String> names = new TreeMap<>();
    if (directory.ownId == id) {
      directory.entries.forEach(entry -> names.put(entry.head, entry.name));
      names.remove(IMPORTED);
    }
    return names;
  }

  /** Gives its name back to one that an undo has restored, unless another has that name. */
  boolean listAgain(Tx tx, String name, long head) {
    Map<String, Long> heads = heads(tx);
    if (heads.putIfAbsent(name, head) instanceof Long listed && listed != head) {
      return false;
    }
    store(tx, heads);
    new StoredAlternative(this, name, head).forgetVersions(tx);
    return true;
  }

  /** Adds one from an export, and returns its name. That gains a number if another has it. */
  public String addImported(Tx tx, String name, String writer, int edits, long[] chunks) {
    Roots.checkName("An alternative's", name);
    Map<String, Long> heads = heads(tx);
    String free = name;
    for (int number = 2; heads.containsKey(free); number++) {
      String suffix = " (" + number + ")";
      int end = Math.min(name.length(), Limits.NAME_CHARS - suffix.length());
      free =
          name.substring(0, Character.isHighSurrogate(name.charAt(end - 1)) ? end - 1 : end)
              + suffix;
    }
    long head = createAlone(tx, new Head(0, writer, edits, chunks, 0).encode());
    heads.put(free, head);
    store(tx, heads);
    return free;
  }

  /** Creates an object where {@link WriteGuard} suspects one without having its value. */
  public long createAlone(Tx tx, byte[] value) {
    long id = Ids.of(shared.takeEmptyPage(cache, Rights.NO_AREA), WriteGuard.SLOT_OF_LARGE_VALUES);
    tx.createAt(id, value);
    return id;
  }

  private long findOrCreate(Tx tx, String name) {
    Map<String, Long> heads = heads(tx);
    if (heads.get(name) instanceof Long found) {
      long moved = new StoredAlternative(this, name, checked(name, found)).leaveFailedWriter(tx);
      if (moved != found) {
        heads.put(name, moved);
        store(tx, heads);
        tx.setMessage("Work on the alternative \"" + name + "\"");
      }
      return moved;
    }
    long head = createAlone(tx, new Head(0, "", 0, new long[0], 0).encode());
    heads.put(name, head);
    store(tx, heads);
    tx.setMessage("Begin the alternative \"" + name + "\"");
    return head;
  }

  private void store(Tx tx, Map<String, Long> heads) {
    tx.allowReserved();
    long id = tx.root(ROOT).orElse(0);
    if (!(tx.get(id) instanceof byte[] stored) || !isOriginal(tx, id, decode(DIRECTORY, stored))) {
      id = createAlone(tx, new byte[0]);
      tx.setRoot(ROOT, id);
    }
    List<Named> entries = new ArrayList<>();
    heads.forEach((name, head) -> entries.add(new Named(name, head)));
    Output out = WorkFormat.begin();
    DIRECTORY.write(new Directory(id, entries), out);
    tx.put(id, out.toArray());
  }

  /** By name, the id of each head that exists, or {@link #IMPORTED}. */
  static Map<String, Long> heads(View view) {
    Map<String, Long> heads = new TreeMap<>();
    long id = view.root(ROOT).orElse(0);
    if (view.get(id) instanceof byte[] stored) {
      Directory directory = decode(DIRECTORY, stored);
      boolean isOriginal = isOriginal(view, id, directory);
      directory.entries.forEach(entry -> heads.put(entry.name, isOriginal ? entry.head : IMPORTED));
      if (isOriginal) {
        view.prefetch(heads.values().stream().mapToLong(head -> head).toArray());
        heads.values().removeIf(head -> head != IMPORTED && view.get(head) == null);
      }
    }
    return heads;
  }

  private static boolean isOriginal(View view, long id, Directory directory) {
    return id == directory.ownId
        && LongStream.range(Ids.of(Ids.page(id), 0), id)
            .allMatch(other -> view.version(other) == 0);
  }

  private static long checked(String name, long head) {
    if (head == IMPORTED) {
      throw new KeelsonException(
          ("The alternative \"%s\" came with an import, which gave its objects other ids. It can only"
                  + " be dropped. Merge it in the database that it came from, and export that.")
              .formatted(name));
    }
    return head;
  }

  private static <T> T decode(Codec<T> codec, byte[] stored) {
    try {
      return codec.decode(WorkFormat.skip(stored));
    } catch (MalformedException e) {
      throw new KeelsonException(
          "Cannot read what the root " + ROOT + " leads to: " + e.getMessage(), e);
    }
  }
}
