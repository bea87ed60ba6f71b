package dev.keelson.client.internal.cachefile;

import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Input;
import dev.keelson.protocol.MalformedException;
import dev.keelson.protocol.Tag;
import dev.keelson.protocol.Version;
import java.util.List;
import java.util.OptionalLong;

/** A record of the cache file, with the place at which the cache stood when it was written. */
public sealed interface SavedPages {
  int INDEX_TAG = 2;
  int DIRECTORY_TAG = 4;
  int CHECKPOINT_TAG = 7;
  int INCREMENT_TAG = 9;

  /** Begins a record that holds one large value. See {@link PageRecords}. */
  int VALUE_TAG = 8;

  /** Enough of a record for {@link #pageOf}: a tag and four numbers. */
  int START_BYTES = 41;

  long identity();

  long epoch();

  long through();

  /** Changes whenever a page's heads do. For a whole page it is their highest number. */
  static long fingerprint(long known, long newest) {
    long mixed = ~known * 0x9E3779B97F4A7C15L;
    return newest + (mixed ^ mixed >>> 32) * 0x9E3779B97F4A7C15L;
  }

  /** The page of the record that starts so. Empty for other kinds. Damage may give any answer. */
  static OptionalLong pageOf(byte[] start) {
    try {
      Input in = new Input(start, 0, start.length);
      int tag = in.readByte();
      if (tag == INDEX_TAG
          || tag == DIRECTORY_TAG
          || tag == CHECKPOINT_TAG
          || tag == INCREMENT_TAG
          || tag == VALUE_TAG) {
        return OptionalLong.empty();
      }
      in.readVarLong(); // The identity, the epoch and the number come first.
      in.readVarLong();
      in.readVarLong();
      return OptionalLong.of(in.readVarLong());
    } catch (MalformedException damaged) {
      return OptionalLong.empty();
    }
  }

  static Heads of(
      PageLog.Stamp at, long page, long verified, long known, long lost, List<Version> versions) {
    if (lost != 0) {
      return new Lacking(
          at.identity(), at.epoch(), at.through(), page, verified, known, lost, versions);
    }
    return known == Ids.ALL_SLOTS
        ? new One(at.identity(), at.epoch(), at.through(), page, verified, versions)
        : new Part(at.identity(), at.epoch(), at.through(), page, verified, known, versions);
  }

  /** The heads of a page's known slots as of its verified number. */
  sealed interface Heads extends SavedPages {
    long page();

    long verified();

    long known();

    /** Those of the known slots that were ever used. */
    List<Version> versions();

    /** The slots that are wanted offline and have no value here. They need not be known. */
    default long lost() {
      return 0;
    }

    /** Where the values lie of those withheld versions that have records of their own. */
    default List<Place> large() {
      return List.of();
    }
  }

  /** Where the record with an object's value lies. */
  record Place(long id, long position, int bytes) {}

  /** The children that a node of an index had up to a commit. */
  record Branch(long id, long[] children, long until) {
    /**
     * In place of an id, since format 5: the children are pages of unread nodes, which go first.
     */
    static final long SURPLUS = Long.MAX_VALUE;

    /** Likewise: the children are the nodes that have given queries their candidates. */
    static final long CANDIDATES = Long.MAX_VALUE - 1;
  }

  /** A whole page. Format 1 had no other kind. */
  @Tag(1)
  record One(
      long identity, long epoch, long through, long page, long verified, List<Version> versions)
      implements Heads {
    @Override
    public long known() {
      return Ids.ALL_SLOTS;
    }
  }

  /** Some slots of a page. */
  @Tag(3)
  record Part(
      long identity,
      long epoch,
      long through,
      long page,
      long verified,
      long known,
      List<Version> versions)
      implements Heads {}

  /** Slots of a page, of which some have lost their values. */
  @Tag(5)
  record Lacking(
      long identity,
      long epoch,
      long through,
      long page,
      long verified,
      long known,
      long lost,
      List<Version> versions)
      implements Heads {}

  /** Slots of a page, of which some have large values in earlier records. Since format 4. */
  @Tag(6)
  record Parted(
      long identity,
      long epoch,
      long through,
      long page,
      long verified,
      long known,
      long lost,
      List<Version> versions,
      List<Place> large)
      implements Heads {}

  /**
   * The pages that were cached, the most recently used first. One whose {@link #fingerprint} is
   * still the one given here is verified up to the number given here, without being written again.
   * Since format 5 that may be {@link Long#MAX_VALUE}, for a page that the gateway tracked. It
   * stands for the {@code through} of the last checkpoint or {@link Increment}.
   */
  @Tag(INDEX_TAG)
  record Index(
      long identity, long epoch, long through, long[] pages, long[] fingerprints, long[] verified)
      implements SavedPages {}

  /**
   * An index that also says where each page lies. Format 3 wrote it by itself.
   *
   * @param trailer the room for {@link RecordFile#appendFindable}
   */
  @Tag(DIRECTORY_TAG)
  record Directory(
      long identity,
      long epoch,
      long through,
      long[] pages,
      long[] fingerprints,
      long[] verified,
      long[] positions,
      long[] lengths,
      byte[] trailer)
      implements SavedPages {}

  /**
   * Ends a save that lists every page, since format 4.
   *
   * @param picture the commit as of which the pages were saved
   * @param earliestView no offline view may show an earlier commit, which would hide the client's
   *     own
   * @param branches those whose keys have moved to nodes that may not have come yet
   */
  @Tag(CHECKPOINT_TAG)
  record Checkpoint(long picture, long earliestView, List<Branch> branches, Directory directory)
      implements SavedPages {
    @Override
    public long identity() {
      return directory.identity();
    }

    @Override
    public long epoch() {
      return directory.epoch();
    }

    @Override
    public long through() {
      return directory.through();
    }
  }

  /**
   * Ends a save that lists only the pages which differ from the save before. Since format 5.
   *
   * @param previous the position of the checkpoint or increment that ended that save
   * @param removed pages that the file no longer has
   */
  @Tag(INCREMENT_TAG)
  record Increment(long previous, long[] removed, Checkpoint changes) implements SavedPages {
    @Override
    public long identity() {
      return changes.identity();
    }

    @Override
    public long epoch() {
      return changes.epoch();
    }

    @Override
    public long through() {
      return changes.through();
    }
  }
}
