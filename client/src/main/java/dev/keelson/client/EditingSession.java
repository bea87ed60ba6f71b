package dev.keelson.client;

import dev.keelson.client.internal.editing.log.EditRevision;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A person's unsaved work. It is a list of edits, each with what it read and wrote, that {@link
 * #save} commits as one transaction. What is only displayed, through {@link #read}, never makes the
 * save fail. But a {@code modify} {@linkplain #clashes clashes} if a colleague has changed the
 * object since the session last showed it, and a plain {@code put} or a deletion since it first
 * did.
 *
 * <p>A session lives in the client's memory, in a file, or as an {@link Alternative} in the
 * database. It outlasts any time offline. Threads may share it: reads never wait for an edit or a
 * save.
 *
 * <p>A session in memory holds nothing at the servers, and needs no closing. After a restore or a
 * rollback, its next call that needs the cluster carries the edits over, as {@linkplain
 * Database#edit(java.nio.file.Path) reopening a file} does. Clashes must then be listed anew, and a
 * merge may have no base. A display that would have to wait for this throws {@link
 * DatabaseReplacedException}. So do all calls that need the cluster if the database is an unrelated
 * one, or if a save was in doubt, since the backup may have that save.
 */
public interface EditingSession extends AutoCloseable {
  /** One unsaved step. */
  interface Edit {
    /** What the application called it. */
    String label();

    /**
     * The objects that it created, replaced or deleted, in ascending order. Changes to indexes,
     * sets and sums are not among them.
     */
    long[] written();

    /** A copy of the value that it gave an object, or null if it deleted or did not write it. */
    byte @Nullable [] value(long id);
  }

  /**
   * Another commit has changed something that an edit rests on: an object, an entry of an index or
   * a set, or a root.
   *
   * @param id the object, index or set
   * @param type its stored type, such as {@code Pipe}, {@code Index<String>} or {@code Roots}. It
   *     is empty for plain bytes, and if it can no longer be told.
   * @param versionRead the version that the edit read or, for a plain put or a deletion, the one
   *     that the session showed. For an entry, the commit at which that was so. It is negative if
   *     the edit is from before a take-over, a restore or an import.
   * @param currentVersion the commit that made the change. For an entry without an author, it may
   *     be a later one.
   * @param author who made that commit. It is empty if the history no longer has it. It is also
   *     empty if the call's timeout passed before it was found, or if nobody changed the object and
   *     a take-over or a restore lost the version that was read.
   * @param index the table and its index, if the entry is in one and that can still be told
   */
  record Clash(
      Edit edit,
      long id,
      String type,
      Optional<EntryChange> entry,
      long versionRead,
      long currentVersion,
      Optional<String> author,
      Optional<IndexOfTable> index) {
    /** The type of a clash for which {@link #isSavedCopy} holds. */
    public static final String SAVED_COPY = "Saved copy";

    /**
     * The type of a clash over a new object's id, which a copy of the session's file has also given
     * out offline, and saved. That takes a cloned disk, or a file of release 0.6.0 or earlier.
     *
     * <p>The id then names two objects. So until the session is reopened, it throws {@link
     * KeelsonException} from each call that would run the program's code: reads, edits, redos,
     * merges and a save with a body.
     *
     * <p>Opening the file online, {@link #keepMine}, or discarding an edit that the copy has saved
     * gives all such objects other ids, and changes the references in the edits. Look the objects
     * up again. An edit whose plain bytes may hold such an id then clashes as {@link #UNVERIFIED}.
     * The clash stays if the last edit that mentions the id, or a display before it, may have seen
     * the copy's save, or if the history is too short to tell. Discard that edit.
     */
    public static final String TAKEN_ID = "Taken id";

    /**
     * The type of a clash that only the user can judge. Either release 0.5.0 made the edit before a
     * restore, and the backup may have it already. Or it was imported, and its query, as of part of
     * a set, may have another result now. Discard those that are not wanted, and then give the
     * others to {@link #keepMine}, which accepts several together. Such a query may not be checked
     * again, so do that just before the save.
     *
     * <p>An edit also clashes so if it created or read an object that had to get another id after a
     * restore. The ids and references that the program still holds do not equal the new ones, so
     * look those objects up again: {@link Edit#written} has the new ids. Ids in plain bytes are not
     * changed, so each later edit that wrote plain bytes clashes too, and a further edit can
     * correct them. Each further restore asks again.
     */
    public static final String UNVERIFIED = "Unverified";

    /** One that is about no table. */
    public Clash(
        Edit edit,
        long id,
        String type,
        Optional<EntryChange> entry,
        long versionRead,
        long currentVersion,
        Optional<String> author) {
      this(edit, id, type, entry, versionRead, currentVersion, author, Optional.empty());
    }

    /**
     * Whether a copy of the session's file has saved the edit. Discard it: that keeps the unsaved
     * edits that rest on it.
     */
    public boolean isSavedCopy() {
      return type.equals(SAVED_COPY);
    }

    /**
     * The key, if it is about an entry. That of a set is the member's id, and that of a root its
     * name.
     */
    public Optional<Object> key() {
      return entry.map(EntryChange::key);
    }

    /** A sentence for the user. */
    @Override
    public String toString() {
      if (isSavedCopy()) {
        return "\"%s\" is in a file of which %s has saved a copy"
            .formatted(edit.label(), ConflictException.commit(currentVersion, author));
      } else if (type.equals(TAKEN_ID)) {
        return "\"%s\" creates object %d, and a copy of its file has used that id"
            .formatted(edit.label(), id);
      } else if (type.equals(UNVERIFIED)) {
        return "\"%s\" is from before a restore, an import or a change of ids. Check that it is still wanted, look up its objects again, and check any ids that it stored in plain bytes"
            .formatted(edit.label());
      } else if (versionRead == EditRevision.LOST) {
        return "\"%s\" rests on a change to %s that a take-over or a restore has lost"
            .formatted(edit.label(), ConflictException.subject(id, type, index, key()));
      }
      return "\"%s\" rests on %s, which %s has changed"
          .formatted(
              edit.label(),
              ConflictException.subject(id, type, index, key()),
              ConflictException.commit(currentVersion, author));
    }
  }

  /**
   * What has become of a key.
   *
   * @param readId the object that it led to for the edit or the display: 0 if there was no entry,
   *     and -1 if that is no longer known
   * @param currentId the object that it leads to now, or 0
   */
  record EntryChange(Object key, long readId, long currentId) {}

  /** Decides a clash by value. Null stands for an object or an entry that does not exist. */
  @FunctionalInterface
  interface Merge<T> {
    /**
     * The value to save.
     *
     * @param base what the session's value was made from. It is null if that is not known, or if
     *     the value may come from several versions that differ. If the function needs that base,
     *     the call throws {@link KeelsonException} and changes nothing. Where null would equal an
     *     absent side, theirs stands in for such a base, and the call throws if the function
     *     returns mine.
     * @param mine what the session shows. If it has only read the object or key, that is theirs.
     * @param theirs what the database holds
     */
    @Nullable T apply(@Nullable T base, @Nullable T mine, @Nullable T theirs);
  }

  /** Finds the ids in an object's bytes, so that a session knows which edits need which. */
  @FunctionalInterface
  interface References {
    void forEach(byte[] value, LongConsumer id);
  }

  /**
   * Makes an edit. The body runs once, on the present database with the earlier edits laid over it.
   * If it throws, the session stays as it was. While no node can be reached, it runs on what {@link
   * #offline} shows, except in an alternative.
   *
   * <p>In a database with areas, a run that turns out to have given a new object an id of the wrong
   * area is dropped, and the body runs once more. So take new ids from its result.
   *
   * <p>If the result is not null, the objects that the edit read or wrote count as shown.
   *
   * <p>The first edit of an outage waits about 3 s for a node. Offline, an edit throws {@link
   * UnavailableException} if it needs something that is not cached, including the leaf for a new
   * key or member, or a sum that it adds to. It does the same without an id for a new object. A
   * client that has opened a session's file online has at least 16,000 ids for all its files. It
   * keeps them beside its cache file, and each opening of a file uses up to 64. A copy has none. A
   * session in memory has only those that its client happens to hold.
   *
   * <p>Towards a transaction's limits, each index leaf that the edits change counts twice, because
   * it may split. Each entry that an edit reads takes about 60 bytes of the {@linkplain
   * ClientOptions#withCacheBytes heap for edits}, and more for a text key. As bytes, the objects of
   * indexes, sets and sums appear without the unsaved changes.
   *
   * @throws LimitExceededException if the session would outgrow one transaction
   * @throws InDoubtException if a save was in doubt, and {@link #resolve} has not returned since
   */
  <T extends @Nullable Object> T update(String label, Function<Transaction, T> body);

  /** Like {@link #update} for a body without a result. */
  Edit write(String label, Consumer<Transaction> body);

  /**
   * Like {@link #update}, on what {@link #readRecent} shows, so that it need not wait for the
   * cluster. The save validates all that it read: the edit clashes if any of that had already
   * changed, just as if it changes afterwards. What the body throws may come of the old snapshot.
   *
   * <p>It still waits for objects that are not cached, for the client's first new ids, for a save
   * that is under way, and for the session's file and the cache file to be synced. In an
   * alternative, it waits for its commit. Without a snapshot that is young enough, it is an {@link
   * #update}, offline too. With one, an edit that finds no node goes on offline at that snapshot.
   */
  <T extends @Nullable Object> T updateRecent(
      Duration maxAge, String label, Function<Transaction, T> body);

  /** Like {@link #updateRecent} for a body without a result. */
  Edit writeRecent(Duration maxAge, String label, Consumer<Transaction> body);

  /**
   * Like {@link Database#read}, with the edits laid over the present database. An edit that clashes
   * is still shown.
   *
   * @throws ConflictException in place of {@link NoSuchObjectException} while there is a clash,
   *     since such an edit may refer to what a colleague has deleted.
   */
  <T extends @Nullable Object> T read(Function<View, T> body);

  /**
   * Like {@link #read}, over the snapshot of {@link Database#readRecent}. That is never older than
   * what this session has shown, or than the versions that its edits have read.
   */
  <T extends @Nullable Object> T readRecent(Duration maxAge, Function<View, T> body);

  /** Like {@link Database#offline}, with the edits laid over it. */
  View offline();

  /** The unsaved edits, oldest first. */
  List<Edit> edits();

  /**
   * Asks the cluster for everything that would make a save conflict now.
   *
   * <p>An edit clashes if another commit has:
   *
   * <ul>
   *   <li>changed or deleted an object that the edit read or replaced;
   *   <li>changed an index key that it looked up, put or removed;
   *   <li>changed the entries of a range, a set or a table query, as far as the edit consumed the
   *       stream, or dropped the query's index;
   *   <li>added to a sum that it read, or deleted a sum, set or table that it changed;
   *   <li>changed a root that it read, set or removed, or any root if it listed them.
   * </ul>
   *
   * <p>A plain {@code put} is refused unless the same body has read or created the object, also in
   * {@link #save(Consumer)}. It may still store a value from any display. So it also clashes if
   * another commit has changed the object since the session <em>first</em> showed it, and so does a
   * deletion. That holds for the life of the session, or of its file: a redraw, a discard, a redo,
   * a merge and a save do not end it. An alternative forgets its displays when it is closed.
   *
   * <p>{@link Transaction#modify} is made from what it is given, but may set a field whose change
   * the user has not seen. So it clashes if another commit has changed the object since the session
   * <em>last</em> showed it. A redraw before the edit avoids that, and a redo or a merge ends it.
   *
   * <p>Reads, offline views and {@code resolve} show objects. So do an edit that returns a value
   * and a read that throws, but for a {@code modify} those are not the last display, and nor is a
   * redraw of an edit that clashes. The body of {@link #save(Consumer)} is no edit, and is not
   * checked against displays.
   *
   * <p>A session remembers up to three million objects, in a 32nd of the heap at most. Past that,
   * any object that it does not remember counts as shown by its first display.
   *
   * <p>A key or a root clashes if it has changed since it was last shown. A session remembers about
   * the last 200,000 entries that it displayed. Changing another key of those indexes may then
   * clash if it has changed since the forgotten ones were shown, or if the history cannot tell,
   * because it has expired or the leaf has had over 100 commits.
   */
  List<Clash> clashes();

  /**
   * Takes back an edit, and the later ones that read, changed or refer to what it wrote. An edit
   * that has been redone stands for the one that has taken its place.
   *
   * @return all that were taken back, oldest first
   */
  List<Edit> discard(Edit edit);

  /** Like {@link #redo(List)} for what {@link #clashes} last returned. */
  List<Edit> redo();

  /**
   * Runs the bodies of the edits that clash again, on the present database, and those of the later
   * edits that this affects. After any exception the session is as it was. The constraints of
   * tables are checked by the save. A body that now replaces something else, which has changed
   * since it was displayed, clashes anew.
   *
   * <p>An object that is created under a {@linkplain Transaction#keyed key} gets the id that its
   * key had. An edit that has created an object without a key cannot be redone.
   *
   * @param accepted the clashes that the user has been shown. Those of edits that have since been
   *     redone, saved or discarded accept nothing.
   * @return the edits that have taken their places
   * @throws ConflictException if an edit clashes with a version that is neither in that list nor
   *     has been displayed
   * @throws NoSuchObjectException if one of those edits has created an object without a key. Merge
   *     its clashes, or discard it and make it again. Also if a later edit changes or refers to an
   *     object whose key is no longer used, or would miss one that a new key may stand for.
   * @throws KeelsonException if one of those edits has no body, since it was reopened or resolves a
   *     clash. Also if its plain {@code put} would now replace another value, unless the body reads
   *     that object and the session had never shown it. Merge or discard such an edit.
   */
  List<Edit> redo(List<Clash> accepted);

  /**
   * Commits all the edits in one transaction, and returns its number, or {@link Commit#NONE} if
   * they write nothing. The session is then empty, and can be used again. After any exception it
   * keeps its edits. The commit's message has each distinct message of the edits, one a line, and
   * {@link Commit#edits} has their labels.
   *
   * <p>If the last save was made by this method and was in doubt, this call resolves it. It returns
   * that commit's number if there is one, and otherwise saves.
   *
   * @throws ConflictException if there is a {@linkplain #clashes clash}
   * @throws InDoubtException if the outcome is not known: see {@link #resolve}
   */
  long save();

  /**
   * Like {@link #save()}, and runs a body after the edits, as {@link Database#write} does. Every
   * call is new work: if it returns, it has run this body.
   */
  long save(Consumer<Transaction> last);

  /**
   * Ends the doubt about the last save that threw {@link InDoubtException}, and returns its
   * outcome. Until then, edits and saves throw that exception and do nothing.
   *
   * @return {@link Outcome.Committed} if the edits and the body are saved, which leaves the session
   *     empty. {@link Outcome.Aborted} if neither is, and the session keeps its edits. {@link
   *     Outcome.Unknown} if nobody can tell any more, and the edits can only be discarded. Further
   *     calls return the same.
   * @throws UnavailableException if the cluster cannot be asked. The doubt then stands.
   * @throws IllegalStateException if no save of this session has been in doubt
   */
  Outcome resolve();

  /**
   * Resolves a clash over an object by value, for all the edits so far. Whatever else they computed
   * from the object stays as it is.
   *
   * <p>A session in memory takes the merge's base value from the history.
   *
   * @return a new edit that holds the merged value. Discarding it brings the clash back.
   * @throws ConflictException if the object has changed again since the clash was listed
   * @throws KeelsonException if both sides made the same change, and the result has just that
   *     value: each may have taken one from a count. {@link #keepMine} accepts it.
   */
  Edit resolve(Clash clash, Merge<byte[]> merge);

  /** The same for a clash over an entry or a root, whose values are ids. */
  Edit resolveEntry(Clash clash, Merge<Long> merge);

  /** Resolves a clash of either kind in favour of what the session shows. */
  Edit keepMine(Clash clash);

  /**
   * Lets go of the session's file or alternative, which keeps its edits. Closing the client does
   * the same. It does nothing to a session in memory.
   */
  @Override
  void close();
}
