package dev.keelson.client;

import dev.keelson.client.internal.Client;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A connection to a Keelson cluster, with one cache that all threads share.
 *
 * <p>The bodies given to {@link #read}, {@link #update} and {@link #write} may run more than once,
 * and a run that is thrown away may have seen an old (but consistent) snapshot. They should have no
 * effects outside the transaction. An exception from a body aborts it and reaches the caller only
 * if that run saw every commit acknowledged before the call.
 *
 * <p>Inside a body, {@link #update}, {@link #write}, {@link #begin}, {@link #lock}, {@link #watch}
 * and {@link OpenTransaction#commit} throw {@link IllegalStateException}. A {@link #read} inside an
 * update sees committed data at the update's own snapshot, and the update commits only if that is
 * still current.
 */
public interface Database extends AutoCloseable {
  /** Connects with default options to the cluster of these {@code host:port} nodes. */
  static Database connect(String... addresses) {
    return connect(ClientOptions.of(addresses));
  }

  /**
   * Connects, or throws {@link UnavailableException} if no node answers within the timeout. A
   * client whose cache file holds objects starts {@link #offline} instead, and goes online by
   * itself.
   */
  static Database connect(ClientOptions options) {
    return Client.connect(options);
  }

  /** Runs a read-only transaction. It never conflicts; a stale first run is repeated once. */
  <T extends @Nullable Object> T read(Function<View, T> body);

  /** Runs a transaction, again after each conflict, until it commits or the timeout passes. */
  <T extends @Nullable Object> T update(Function<Transaction, T> body);

  /**
   * Like {@link #update} for a body without a result. Returns the commit number, or {@link
   * Commit#NONE} if it wrote nothing.
   */
  long write(Consumer<Transaction> body);

  /** Begins a transaction that the caller commits or aborts. It is not retried. */
  OpenTransaction begin();

  /** Starts an editing session. An edit must read the unsaved objects that its values refer to. */
  default EditingSession edit() {
    return edit((value, id) -> {});
  }

  /** Starts an editing session that finds out for itself which objects a value refers to. */
  EditingSession edit(EditingSession.References references);

  /**
   * Opens the editing session in a file, or starts one if there is no such file. Each edit is on
   * the disk when it returns, and is saved at most once.
   *
   * @throws KeelsonException if the file is in use, damaged, or not a session's. It is left as it
   *     is.
   */
  default EditingSession edit(Path file) {
    return edit(file, (value, id) -> {});
  }

  /** Like {@link #edit(Path)}, and finds out for itself which objects a value refers to. */
  EditingSession edit(Path file, EditingSession.References references);

  /**
   * Opens a design alternative for writing, or starts one. Each edit is committed to the
   * alternative, and {@link EditingSession#save} merges and ends it. An earlier session that a
   * client of this name has on it can no longer write.
   *
   * @throws LockedException if a client of another name has it open
   */
  default EditingSession alternative(String name) {
    return alternative(name, (value, id) -> {});
  }

  /** Like {@link #alternative(String)}, and finds out which objects a value refers to. */
  EditingSession alternative(String name, EditingSession.References references);

  /**
   * The edits that an alternative has now, in a session that can display and list but not change
   * them.
   *
   * @throws NoSuchObjectException if there is none of this name
   */
  EditingSession viewAlternative(String name);

  /** All design alternatives, sorted by name. */
  List<Alternative> alternatives();

  /**
   * Deletes an alternative with its edits, and tells whether there was one.
   *
   * @throws LockedException if a client of another name has it open
   */
  boolean dropAlternative(String name);

  /** Pins a snapshot of the whole database, with every commit acknowledged so far, until closed. */
  Snapshot snapshot();

  /**
   * A consistent, possibly old snapshot of the cache that needs no server and has no commit.
   * Reading what is not cached throws {@link UnavailableException}.
   *
   * @throws IllegalStateException in the body of an update or edit, as do the view's reads there
   */
  View offline();

  /** Whether the client has a session with a node just now. Without one it keeps trying. */
  boolean isOnline();

  /**
   * Checks objects out, all or none, so that no other client can change them.
   *
   * @throws LockedException if another client holds one of them
   */
  Checkout lock(long... ids);

  /** The name of the client that has locked this object, if any. */
  Optional<String> lockHolder(long id);

  /**
   * Checks objects out to this client's name, all or none, until the claim is released, broken or
   * expired. It outlives this connection: any client with the name may change them, and no other.
   * An earlier claim with the same name is replaced, which is how to renew, widen or narrow one.
   *
   * @throws LockedException if one of them is in another claim, or locked under another name
   */
  Claim claim(String name, Duration life, long... ids);

  /** Takes a claim for 72 hours. */
  default Claim claim(String name, long... ids) {
    return claim(name, Claim.DEFAULT_LIFE, ids);
  }

  /** Ends this client's name's claim, standing or broken. Does nothing if there is none. */
  void releaseClaim(String name);

  /** Everyone's claims, broken ones included, oldest first. */
  List<Claim> claims();

  /** Those {@link #claims} that belong to this client's name. */
  List<Claim> ownClaims();

  /** The claim that stands on an object, if any. */
  Optional<Claim> claimOn(long id);

  /** The objects of the claim with this number, in ascending order. None if it has ended. */
  long[] claimedObjects(long claim);

  /**
   * Tells the listener of each change to these objects after this call, coalesced and in commit
   * order, also across reconnections. The listener runs on a thread of the watch.
   */
  Watch watch(long[] ids, Consumer<List<Watch.Change>> listener);

  /** Settles a commit that ended in {@link InDoubtException}, from this process or another. */
  Outcome resolve(String transactionId);

  /** Who changed what, the database as it was, and undo. */
  History history();

  /** Counters since this client connected. */
  ClientStats stats();

  /**
   * Releases locks and snapshots, disconnects, saves the cache file if there is one, and frees the
   * cache.
   *
   * @throws KeelsonException if the cache file could not be saved. All the rest has been done
   */
  @Override
  void close();
}
