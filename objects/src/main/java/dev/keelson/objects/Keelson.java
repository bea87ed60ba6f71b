package dev.keelson.objects;

import dev.keelson.client.Alternative;
import dev.keelson.client.Checkout;
import dev.keelson.client.Claim;
import dev.keelson.client.ClientOptions;
import dev.keelson.client.ClientStats;
import dev.keelson.client.ConflictException;
import dev.keelson.client.Database;
import dev.keelson.client.InDoubtException;
import dev.keelson.client.LockedException;
import dev.keelson.client.LostCommits;
import dev.keelson.client.Outcome;
import dev.keelson.client.UnavailableException;
import dev.keelson.client.View;
import dev.keelson.client.Watch;
import dev.keelson.client.internal.editing.ConflictAuthors;
import dev.keelson.client.internal.table.Copier;
import dev.keelson.client.internal.table.CopyJournal;
import dev.keelson.client.internal.table.Dropper;
import dev.keelson.client.internal.table.IndexBuilder;
import dev.keelson.client.internal.table.TableDefinition;
import dev.keelson.client.internal.view.ReadsAlong;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A connection to a cluster that stores Java records. Open one per process and share it: all
 * threads use its cache.
 *
 * <p>The bodies given to {@link #read}, {@link #update} and {@link #write} may run more than once,
 * so they should have no effects outside the transaction. {@link Database} has the details.
 */
public final class Keelson implements AutoCloseable {
  private final Database database;

  private Keelson(Database database) {
    this.database = database;
  }

  /** Connects with default options to the cluster of these {@code host:port} nodes. */
  public static Keelson connect(String... addresses) {
    return of(Database.connect(addresses));
  }

  /** Connects with these options. With a cache file it can start {@link #offline}. */
  public static Keelson connect(ClientOptions options) {
    return of(Database.connect(options));
  }

  /** Uses an open connection, and closes it when closed. */
  public static Keelson of(Database database) {
    return new Keelson(database);
  }

  /**
   * Runs a read-only transaction. It never conflicts; a stale first run is repeated once.
   *
   * @see Database#read
   */
  public <T extends @Nullable Object> T read(Function<ObjectView, T> body) {
    return database.read(view -> body.apply(new ObjectView(view)));
  }

  /**
   * Reads a consistent snapshot of at most this age, for a display. On cached objects it does not
   * wait for the cluster.
   *
   * @see Database#readRecent
   */
  public <T extends @Nullable Object> T readRecent(Duration maxAge, Function<ObjectView, T> body) {
    return database.readRecent(maxAge, view -> body.apply(new ObjectView(view)));
  }

  /**
   * Runs a transaction, again after each conflict, until it commits or the timeout passes.
   *
   * @see Database#update
   */
  public <T extends @Nullable Object> T update(Function<ObjectTransaction, T> body) {
    try {
      return database.<T>update(raw -> ObjectTransaction.<T>apply(raw, body));
    } catch (ConflictException e) {
      throw ConflictAuthors.name(database.history(), e);
    }
  }

  /**
   * Like {@link #update} for a body without a result. Returns the commit number, or 0 if it wrote
   * nothing.
   */
  public long write(Consumer<ObjectTransaction> body) {
    try {
      return database.write(raw -> ObjectTransaction.run(raw, body));
    } catch (ConflictException e) {
      throw ConflictAuthors.name(database.history(), e);
    }
  }

  /** Begins a transaction that the caller commits or closes. It is not retried. */
  public OpenObjectTransaction begin() {
    return new OpenObjectTransaction(database);
  }

  /** Starts an editing session: unsaved edits, laid over a display that keeps moving. */
  public ObjectEditingSession edit() {
    return new ObjectEditingSession(database.edit(ObjectEditingSession::references));
  }

  /**
   * Opens the editing session in a file, or starts one there. It survives a crash.
   *
   * @see Database#edit(Path)
   */
  public ObjectEditingSession edit(Path file) {
    return new ObjectEditingSession(database.edit(file, ObjectEditingSession::references));
  }

  /**
   * Opens a design alternative for writing, or starts one. Saving merges it.
   *
   * @see Database#alternative(String)
   */
  public ObjectEditingSession alternative(String name) {
    return new ObjectEditingSession(database.alternative(name, ObjectEditingSession::references));
  }

  /** The edits that an alternative has now, in a session that cannot change them. */
  public ObjectEditingSession viewAlternative(String name) {
    return new ObjectEditingSession(database.viewAlternative(name));
  }

  /** All design alternatives, sorted by name. */
  public List<Alternative> alternatives() {
    return database.alternatives();
  }

  /** Deletes an alternative that no other name has open, and tells whether there was one. */
  public boolean dropAlternative(String name) {
    return database.dropAlternative(name);
  }

  /**
   * Pins a snapshot of the whole database, with every commit acknowledged so far, until closed.
   *
   * @see Database#snapshot
   */
  public ObjectSnapshot snapshot() {
    return new ObjectSnapshot(database.snapshot());
  }

  /**
   * A consistent, possibly old snapshot of the cache that needs no server and has no commit.
   * Reading what is not cached throws {@link UnavailableException}.
   *
   * @see Database#offline
   */
  public ObjectView offline() {
    return new ObjectView(database.offline());
  }

  /** Whether the client has a session with a node just now. Without one it keeps trying. */
  public boolean isOnline() {
    return database.isOnline();
  }

  /**
   * Checks objects out, all or none, so that no other client can change them.
   *
   * @throws LockedException if another client holds one of them
   * @see Database#lock
   */
  public Checkout lock(Collection<? extends Ref<?>> refs) {
    return database.lock(ObjectView.ids(refs));
  }

  /** Like {@link #lock(Collection)}. */
  public Checkout lock(Ref<?>... refs) {
    return lock(List.of(refs));
  }

  /**
   * Checks objects out to this client's name, all or none, until the claim is released, broken or
   * expired. It outlives this connection: any client with the name may change them, and no other.
   * An earlier claim with the same name is replaced, which is how to renew, widen or narrow one.
   *
   * @throws LockedException if one of them is in another claim, or locked under another name
   * @see Database#claim(String, Duration, long...)
   */
  public Claim claim(String name, Duration life, Collection<? extends Ref<?>> refs) {
    return database.claim(name, life, ObjectView.ids(refs));
  }

  /** Takes a claim for 72 hours. */
  public Claim claim(String name, Collection<? extends Ref<?>> refs) {
    return claim(name, Claim.DEFAULT_LIFE, refs);
  }

  /** Takes a claim for 72 hours. */
  public Claim claim(String name, Ref<?>... refs) {
    return claim(name, List.of(refs));
  }

  /** Ends this client's name's claim, standing or broken. Does nothing if there is none. */
  public void releaseClaim(String name) {
    database.releaseClaim(name);
  }

  /** Everyone's claims, broken ones included, oldest first. */
  public List<Claim> claims() {
    return database.claims();
  }

  /** Those {@link #claims} that belong to this client's name, except those of its alternatives. */
  public List<Claim> ownClaims() {
    return database.ownClaims();
  }

  /** The claim that stands on an object, if any. */
  public Optional<Claim> claimOn(Ref<?> ref) {
    return database.claimOn(ref.id());
  }

  /** A claim's objects as this type, which is checked when each is read. None if it has ended. */
  public <T> List<Ref<T>> claimedObjects(Claim claim, Class<T> type) {
    return Arrays.stream(database.claimedObjects(claim.number()))
        .mapToObj(id -> Ref.of(type, id))
        .toList();
  }

  /** The name of the client that has locked this object, if any. */
  public Optional<String> lockHolder(Ref<?> ref) {
    return database.lockHolder(ref.id());
  }

  /**
   * Tells the listener of each change to these objects after this call, coalesced and in commit
   * order, also across reconnections. The listener runs on a thread of the watch.
   *
   * @see Database#watch
   */
  public <T> Watch watch(Collection<Ref<T>> refs, Consumer<List<Change<T>>> listener) {
    Map<Long, Ref<T>> byId = new HashMap<>();
    refs.forEach(ref -> byId.put(ref.id(), ref));
    return database.watch(
        ObjectView.ids(refs),
        new ReadsAlong() {
          private WatchedTables tables = new WatchedTables();

          @Override
          public void readAlong(View view, List<Watch.Change> changes) {
            tables = new WatchedTables();
            tables.readFor(view, changes);
          }

          @Override
          public void accept(List<Watch.Change> changes) {
            listener.accept(changes.stream().map(this::typed).toList());
          }

          private Change<T> typed(Watch.Change change) {
            Ref<T> ref = Objects.requireNonNull(byId.get(change.id()));
            return tables.change(ref, change.version(), change.isDenied() ? null : change.value());
          }
        });
  }

  /** Like {@link #watch(Collection, Consumer)} for one object. */
  public <T> Watch watch(Ref<T> ref, Consumer<Change<T>> listener) {
    return watch(List.of(ref), changes -> changes.forEach(listener));
  }

  /**
   * Follows a query, such as a range or a box of a {@link Table}. The listener is given the whole
   * answer before this returns. On a thread of the watch it then learns how the answer changes,
   * coalesced and in commit order, also across reconnections.
   */
  public <T> Watch follow(
      Function<ObjectView, Stream<Ref<T>>> query, Consumer<Matches<T>> listener) {
    return new QueryWatch<>(database, query, listener).start();
  }

  /**
   * Adds an index to a table of any size while others use it, unless it has that. It returns once
   * queries can use the index. If it is cut short, call it again.
   *
   * @throws dev.keelson.client.ConstraintException if the members break it. It is then not added
   * @throws IllegalArgumentException if the record's constructor changes a member's stored key.
   *     Call {@code modify} on that member first
   * @throws dev.keelson.client.DatabaseReplacedException if the database is restored meanwhile. So
   *     do {@link #dropIndex}, {@link #copy} and {@link #discardCopy}
   */
  public <T> void addIndex(Table<T> table, TableIndex<T> index) {
    IndexBuilder.add(database, table.id(), index.spec, table.members()::asRead);
  }

  /**
   * Declares a table for the records of {@code T} too. A table takes members only from a program
   * whose type has one of the records that it was created or declared for. One from release 0.6.0
   * or earlier takes any until this is first called, and one of format 1 always does.
   */
  public <T> void addMemberTypes(Table<T> table) {
    TableDefinition.addRecords(database, table.id(), table.members().recordNames());
  }

  /** Drops an index, and tells whether the table had it. If it is cut short, call it again. */
  public <T> boolean dropIndex(Table<T> table, TableIndex<T> index) {
    return Dropper.dropIndex(database, table.id(), index.spec);
  }

  /**
   * Deletes a table with its indexes.
   *
   * @throws IllegalStateException if it has members
   */
  public void dropTable(Table<?> table) {
    Dropper.dropTable(database, table.id());
  }

  /**
   * Copies an object and all that it leads to, as of one commit, and gives the copy a name that is
   * free. It may be of any size. Nothing leads to the copy until it is complete. If it is cut
   * short, call {@link #discardCopy}.
   *
   * <p>Tables, indexes, sets and sums are copied too. Ids in plain bytes, text or numbers are not
   * changed.
   */
  public <H extends Handle> H copy(H original, Root<H> name, Shared shared) {
    return name.handle(Copier.copy(database, original.id(), name.name(), shared.stored));
  }

  /** The names that copies were to get which are still running, or were cut short. */
  public List<String> unfinishedCopies() {
    return database.read(CopyJournal::names);
  }

  /** Stops an unfinished copy, deletes what it has stored, and tells whether there was one. */
  public boolean discardCopy(String name) {
    return Copier.discard(database, name);
  }

  /**
   * Settles a commit that ended in {@link InDoubtException}, from this process or another.
   *
   * @see Database#resolve
   */
  public Outcome resolve(String transactionId) {
    return database.resolve(transactionId);
  }

  /** Who changed what, the database as it was, and undo. */
  public ObjectHistory history() {
    return new ObjectHistory(database.history());
  }

  /** Counters since this client connected. */
  public ClientStats stats() {
    return database.stats();
  }

  /** The same connection and cache, as ids and bytes. */
  public Database raw() {
    return database;
  }

  /**
   * Waits until the commit would survive the loss of the main site.
   *
   * @see Database#awaitSecondSite
   */
  public void awaitSecondSite(long commit) {
    database.awaitSecondSite(commit);
  }

  /**
   * Tells the listener when a take-over has lost commits of this workstation.
   *
   * @see Database#onLostCommits
   */
  public void onLostCommits(Consumer<LostCommits> listener) {
    database.onLostCommits(listener);
  }

  /**
   * Releases locks, saves the cache file if there is one, and disconnects.
   *
   * @see Database#close
   */
  @Override
  public void close() {
    database.close();
  }
}
