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
 * A connection to a Keelson cluster, with one cache that all threads share. Virtual threads that
 * compute or are pinned cannot freeze it.
 *
 * <p>The bodies given to {@link #read}, {@link #update} and {@link #write} may run more than once,
 * and a run that is thrown away may have seen an old (but consistent) snapshot. They should have no
 * effects outside the transaction. An exception from a body aborts it and reaches the caller only
 * if that run saw every commit acknowledged before the call.
 *
 * <p>Inside a body, {@link #update}, {@link #write}, {@link #begin}, {@link #lock}, {@link #claim},
 * {@link #releaseClaim}, {@link #watch}, {@link OpenTransaction#commit} and an editing session's
 * calls throw {@link IllegalStateException}, because a rerun would repeat them. A {@link #read}
 * inside an update sees committed data at the update's own snapshot, and the update commits only if
 * that is still current.
 *
 * <p>A {@link #snapshot} opened in a body is a separate view, on which the commit does not depend.
 *
 * <p>A call that a body hands to another thread is a side effect, which a rerun repeats. If the
 * body waits for such a call to write something that the body has read, every attempt conflicts,
 * and the update throws {@link ConflictException} after three or four. Give that thread the
 * transaction instead of the connection.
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
   *
   * <p>The client works through a node chosen at random, and dials others while that one does not
   * answer. If most nodes deny it access, it tries again after up to 30 s, or at its next call. A
   * cluster with TLS does not answer a client without credentials.
   *
   * <p>If several databases answer, as after a restore, it takes that of its cache file, or the one
   * at a majority of the addresses. With neither, it connects only if just one answers.
   */
  static Database connect(ClientOptions options) {
    return Client.connect(options);
  }

  /**
   * Runs a read-only transaction. It never conflicts; a stale first run is repeated once.
   *
   * <p>A run is also repeated if the servers no longer have its versions. Inside another body on
   * the same connection and thread, this call behaves as follows.
   *
   * <ul>
   *   <li>In an update, it sees only committed data, at the update's snapshot. If that run has
   *       already conflicted, it continues at its old snapshot, and its result or exception is
   *       discarded. Once such a run has taken 10 s, this call ends it with {@link
   *       ConflictException}, and the update runs again.
   *   <li>In an edit, it sees the current committed data, and the edit is saved only if that is
   *       still current. This can be ahead of the edit's own snapshot, if the edit already clashes
   *       or has asked for its {@code commitNumber}. If a clashing edit then throws, the caller
   *       gets {@link ConflictException} with that exception as its cause.
   *   <li>In a read, it is a separate transaction, which may see a later state.
   * </ul>
   */
  <T extends @Nullable Object> T read(Function<View, T> body);

  /**
   * Reads a consistent snapshot that may be slightly old, for a display. It is no transaction, and
   * waits for the cluster only if the body needs an object that is not cached, or if the client has
   * no snapshot that is young enough, as at the first call.
   *
   * <p>The snapshot has every commit that was acknowledged {@code maxAge} or more before the call.
   * It also has this client's own commits, those before its locks and claims, the changes that its
   * watches have reported, and all that earlier calls of this method saw. It may be older than what
   * {@link #read} has shown.
   *
   * <p>Until a minute after the last call, the client renews the snapshot eight times in {@code
   * maxAge}, between one and ten times a second. It first fetches the changes to what such calls
   * have read in the last 10 s, and the small objects that those changes add references to. So
   * allow an age of ten round trips, or as long an outage as the display should ride out.
   *
   * <p>The body runs again only if the servers no longer have the snapshot, or after a restore.
   *
   * @throws UnavailableException if it has to wait, and no node answers within the timeout
   * @throws IllegalStateException in the body of an update or edit, since nothing validates it
   */
  <T extends @Nullable Object> T readRecent(Duration maxAge, Function<View, T> body);

  /**
   * Runs a transaction, again after each conflict, until it commits or the timeout passes.
   *
   * <p>It reserves hot objects before it reads them, and after conflicts it reserves everything
   * that it needs. A body that computes for over 10 s reserves nothing, and throws {@link
   * ConflictException} after its second conflict.
   *
   * <p>A hot object changes fastest if each update of it writes under 128 KiB, reads the same
   * objects when it is rerun, and asks neither for that object's {@code version} nor for {@code
   * commitNumber}. Its changes then do not wait for updates that only read it. Give the client
   * several addresses, so that it can move to the node where they are quickest.
   *
   * <p>An update that reads a hot object must commit before that object's next change. From far
   * away, or with a long body, it therefore delays the acknowledgement of those changes, though not
   * their rate. Such updates are grouped in rounds, which take about a third of the time. Each runs
   * its body twice and takes two to five round trips, or about twice that if it conflicts in its
   * round. Other updates on cached objects take one round trip, plus one for each conflict.
   */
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
   * <p>Each discard, redo and resolution is also synced before it returns. If the file cannot be
   * written, the call throws and the session is unchanged. Its message says whether the file may
   * have the change until it is next written. The file also records what was displayed, so a plain
   * put {@linkplain EditingSession#clashes clashes} as it would have before. One session has the
   * file, and {@code NAME.lock} beside it, until the session or its client is closed.
   *
   * <ul>
   *   <li>If the program died during a save, opening asks the database. The session is then empty
   *       or has all its edits, and {@link EditingSession#resolve()} tells which. Offline, it
   *       accepts no edits until it can ask.
   *   <li>If the file was copied and one copy has been saved, the edits that the two share clash in
   *       the other, with {@link EditingSession.Clash#isSavedCopy}. {@code read} and {@code save}
   *       throw {@link ConflictException} until those edits are discarded, which needs the cluster.
   *       The others can then be saved, also if they rest on those. The ids for objects that are
   *       created offline are the client's, so copies do not share them.
   *   <li>A file that is empty or truncated counts as damaged. Only a last write that never
   *       returned is left out.
   *   <li>If the file is deleted while it is open, the next change or {@code close} writes it
   *       again. If it is replaced or overwritten, changes and saves throw until the other file is
   *       moved away. Closing in that state writes the edits to {@code NAME.kept-1}, and throws to
   *       say so.
   *   <li>On a full disk the file opens, but changes and saves throw until there is room for twice
   *       its size.
   *   <li>After a restore or a rollback, open the file again while online. An edit then clashes if
   *       an object that it read has another value, or was no longer cached when the edit ended. An
   *       object that was only displayed counts as changed since, for a plain put. For a file of
   *       release 0.5.0, see {@link EditingSession.Clash#UNVERIFIED}.
   *   <li>New objects keep their ids then, unless the database has no room for those, as when their
   *       shard came after the backup. They get others, as do the lost objects of such a shard that
   *       the edits read, and references in typed values follow. Such edits clash as {@link
   *       EditingSession.Clash#UNVERIFIED}.
   *   <li>If the database is a rehearsal or an unrelated one, the edits can only be listed and
   *       discarded. Other calls throw {@link DatabaseReplacedException}. A file without edits
   *       works with any database.
   * </ul>
   *
   * @throws KeelsonException if the file is in use, damaged, or not a session's. It is left as it
   *     is.
   */
  default EditingSession edit(Path file) {
    return edit(file, (value, id) -> {});
  }

  /**
   * Waits until the second site has this commit and all before it, so that a take-over keeps them.
   * It returns at once if one has kept them.
   *
   * @throws CommitLostException if a take-over has lost it
   * @throws SnapshotTooOldException if it is from before the database was restored
   * @throws UnavailableException if the second site has not confirmed it within the timeout. The
   *     commit stands at the main site all the same
   * @throws KeelsonException if the database has no second site
   */
  void awaitSecondSite(long commit);

  /**
   * Tells the listener, on a thread of its own, whenever the client finds that a take-over has lost
   * commits of its own. It is also told of losses that were found before this call. With a cache
   * file, those include the commits of the program's last run.
   */
  void onLostCommits(Consumer<LostCommits> listener);

  /** Like {@link #edit(Path)}, and finds out for itself which objects a value refers to. */
  EditingSession edit(Path file, EditingSession.References references);

  /**
   * Opens a design alternative for writing, or starts one. Each edit is committed to the
   * alternative, and {@link EditingSession#save} merges and ends it. An earlier session that a
   * client of this name has on it can no longer write.
   *
   * <p>The writer holds a claim until it closes the session while online, an operator breaks the
   * claim, or 30 days pass. An edit or discard that the cluster does not confirm throws {@link
   * InDoubtException}. The session goes on without it, and may repeat it. Until the session's next
   * change, whoever opens the alternative may find it. An edit must fit in one commit together with
   * the values that it replaces. A merge also deletes about one object for every 100 edits.
   *
   * <p>Alternatives are plain objects under the root {@code keelson.alternatives}, so backups
   * include them. After a restore or an import, an edit clashes if an object that it read has
   * another value. See also {@link EditingSession.Clash#UNVERIFIED} and {@link
   * Alternative#isImported}.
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

  /**
   * Pins a snapshot of the whole database, with every commit acknowledged so far, until closed.
   *
   * <p>It returns once the servers have logged the pin, and they keep it across their restarts. A
   * full disk can end it, and reads then throw {@link SnapshotTooOldException}.
   */
  Snapshot snapshot();

  /**
   * A consistent, possibly old snapshot of the cache that needs no server and has no commit.
   * Reading what is not cached throws {@link UnavailableException}.
   *
   * <p>When newer versions arrive, the cache keeps the view's versions in up to an eighth of its
   * space, until the view has been idle for ten minutes. Without a cache file, a page that others
   * keep changing falls behind between reads, and a view cannot combine it with newer changes or
   * with an edit that read them. With a cache file:
   *
   * <ul>
   *   <li>Everything that the client has read, prefetched or written, large objects included, can
   *       be read in one view until the cache overflows. Other objects on the same page may not be
   *       cached.
   *   <li>While online, even an idle client fetches changed values in the background, within a few
   *       seconds. A view shows the last commit for which they have all arrived.
   *   <li>A part of an index that was read stays readable as others split and merge its nodes,
   *       while the added nodes fit in the cache's free space. Each counts as full until it is
   *       deleted or evicted. Objects that new entries refer to are not fetched.
   *   <li>A view never hides the client's own commits or edits. It may be a few seconds older than
   *       what the client has read since. A transaction waits up to a second for the background
   *       fetches. So does an open snapshot or {@code begin} after each fetch and when it closes,
   *       and a watch before it calls its listener. If the fetches take longer, the view can lack
   *       those objects. A commit in doubt counts once it is resolved.
   *   <li>After a crash or a power cut, the view is that of the file's last successful save. Each
   *       commit and edit waits up to a second for a synced save. If the program ends while a
   *       commit's save is late or has failed, the view refuses what it wrote until the client has
   *       been online again, or every object if that is unknown. Only a disk that takes no write
   *       from the commit to the crash leaves that unnoticed.
   * </ul>
   *
   * <p>Keelson cannot detect other ways in which an old value reaches a write: one read before the
   * body, on another thread or connection, from a snapshot or the history, or offline while a
   * {@code begin} is open. If the write depends on it, read it again in the transaction.
   *
   * @throws IllegalStateException in the body of an update or edit, as do the view's reads there
   */
  View offline();

  /** Whether the client has a session with a node just now. Without one it keeps trying. */
  boolean isOnline();

  /**
   * Checks objects out, all or none, so that no other client can change them.
   *
   * <p>Here, as in a claim or a watch, the id of a sum, an index or a set stands for all of it. A
   * table's id does not stand for its members: they are ordinary objects, so give their own ids.
   *
   * <p>The lock belongs to the connection, and any thread may close it. If it expires, commits that
   * read or wrote one of its objects fail until it is closed: with {@link ConflictException} if the
   * object has changed, and otherwise with {@link LockedException}.
   *
   * <p>Past these limits it throws {@link LimitExceededException} at once. The cluster counts the
   * pages that locks touch, so objects that were created together cost least.
   *
   * <ul>
   *   <li>A client may hold 100,000 objects, or 1,000 while all locks together cover over 1,000,000
   *       pages.
   *   <li>Clients with one name may hold 1,200,000 pages, among 65,536 clients.
   *   <li>The cluster may hold 1,500,000 pages, among 131,072 clients. A client that has had over
   *       32 commits in flight counts once for each 32.
   *   <li>Groups' pages are counted apart from all others, and one group may hold 500,000.
   * </ul>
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
   * <p>A claim lasts up to 90 days, and an object is in at most one. One name may have 10,000
   * claims on 100,000 pages, and the cluster 100,000 claims on 1,000,000 pages. After a claim
   * expires, its holder is a writer like any other. For a broken one, see {@link Admin#breakClaim}.
   *
   * <p>If this or {@link #releaseClaim} throws {@link InDoubtException}, call it again. It may have
   * taken effect, and {@link #resolve} cannot tell.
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

  /** Those {@link #claims} that belong to this client's name, except those of its alternatives. */
  List<Claim> ownClaims();

  /** The claim that stands on an object, if any. */
  Optional<Claim> claimOn(long id);

  /** The objects of the claim with this number, in ascending order. None if it has ended. */
  long[] claimedObjects(long claim);

  /**
   * Tells the listener of each change to these objects after this call, coalesced and in commit
   * order, also across reconnections. The listener runs on a thread of the watch.
   *
   * <p>The listener's calls come one at a time, and may run transactions or close the watch.
   * Whatever it throws is logged, and the watch continues. A slow listener delays its own watch,
   * which then reports the newest values. A change costs only the watches of that object.
   *
   * <p>A change anywhere in a sum, an index or a set is told under its id. The objects that it
   * consists of are fetched, and count as watched.
   *
   * <p>Values held by listeners that have not returned may take a sixteenth of the heap. Past that,
   * all watches wait. One call gets at most a quarter of that, and a commit's changes are split
   * only if they alone exceed it.
   */
  Watch watch(long[] ids, Consumer<List<Watch.Change>> listener);

  /**
   * Settles a commit that ended in {@link InDoubtException}, from this process or another.
   *
   * <p>The caller must have the name of the client that made the commit, or be an admin.
   */
  Outcome resolve(String transactionId);

  /** Who changed what, the database as it was, and undo. */
  History history();

  /** Counters since this client connected. */
  ClientStats stats();

  /**
   * Releases locks and snapshots, disconnects, saves the cache file if there is one, and frees the
   * cache.
   *
   * <p>It waits up to a second for the locks, and as long for the snapshots. The client's views
   * then throw {@link IllegalStateException}.
   *
   * @throws KeelsonException if the cache file could not be saved. All the rest has been done
   */
  @Override
  void close();
}
