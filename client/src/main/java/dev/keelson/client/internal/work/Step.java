package dev.keelson.client.internal.work;

import dev.keelson.protocol.FormatVersion;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.ObjectSet;
import dev.keelson.protocol.Since;
import dev.keelson.protocol.Write;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One change of a stored session, which is stored whole or not at all. A session is the sum of its
 * steps. A change to any of these records needs a new format in {@link StepCodec}.
 *
 * @param basis the commits that the database's history must contain for the edits to fit it
 * @param origin the identity of the earliest database that restores have led from to that one, or 0
 *     if it is not known
 * @param clears whether all earlier edits are gone
 * @param dropped the serial numbers of edits that are gone
 * @param edits each replaces the one with its serial number, or else comes last
 * @param abandoned further objects that will never exist
 * @param sparePage the first page that has never been used for a seal, up to {@code spareEnd}.
 *     Earlier releases took the ids of objects from these pages too.
 * @param saving the save that may have been sent, if any
 */
@SuppressWarnings("ArrayRecordComponent") // They are never compared.
public record Step(
    List<Position> basis,
    @Since(FormatVersion.V0_6) long origin,
    boolean clears,
    long[] dropped,
    List<Edit> edits,
    ObjectSet abandoned,
    long sparePage,
    long spareEnd,
    @Nullable Saving saving,
    Shown shown) {
  static final StepCodec CODEC = new StepCodec();

  /** A commit in one history of one database (I10). */
  public record Position(long identity, long epoch, long number) {}

  /**
   * A save whose outcome is not stored yet.
   *
   * @param page holds the receipt of this save, and the mark that cancels it
   * @param after if it commits, its number is higher than this
   */
  public record Saving(long page, long after) {}

  /** How an edit came about. */
  public enum Origin {
    MADE,
    REDONE,
    RESOLVED
  }

  /**
   * An edit without its body. {@code RecordedEdit} and {@code Footprint} explain the fields.
   *
   * @param replaced a number for each write, and then the positions of the derived writes. Release
   *     0.7.0 ignores those, whereas a new field would keep it from opening a shared alternative
   */
  public record Edit(
      long serial,
      String label,
      String message,
      Origin origin,
      long snapshot,
      long newestRead,
      List<Write> writes,
      long[] replaced,
      @Since(FormatVersion.V0_6) long[] madeFrom,
      ObjectSet created,
      long[] readIds,
      long[] readVersions,
      ObjectSet readUnsaved,
      ObjectSet nodes,
      long[] restsOn,
      List<IndexUse> indexes,
      long[] sums,
      long[] amounts,
      long[] sumsRead,
      @Since(FormatVersion.V0_6) List<long[]> partsOfSums,
      @Since(FormatVersion.V0_6) Growth growth,
      Evidence evidence) {
    /** Whether its n-th write replaces a later version than the display had shown. */
    public boolean replacesUnseen(int n) {
      return IntStream.range(0, readIds.length)
          .anyMatch(i -> readIds[i] == writes.get(n).id() && readVersions[i] < replaced[n]);
    }

    /**
     * An edit of format 1 with only the writes at these positions, and the use of one more index.
     */
    public Edit with(List<Integer> kept, IndexUse use) {
      return new Edit(
          serial,
          label,
          message,
          origin,
          snapshot,
          newestRead,
          kept.stream().map(writes::get).toList(),
          kept.stream().mapToLong(i -> replaced[i]).toArray(),
          madeFrom,
          created,
          readIds,
          readVersions,
          readUnsaved,
          nodes,
          restsOn,
          Stream.concat(indexes.stream(), Stream.of(use)).toList(),
          sums,
          amounts,
          sumsRead,
          partsOfSums,
          growth,
          evidence);
    }
  }

  /** The entries that an edit will add to the indexes of tables. */
  public record Growth(int entries, long keyBytes) {
    public static final Growth NONE = new Growth(0, 0);
  }

  /**
   * What an edit needs to outlast its process or its history.
   *
   * @param seal the object in which a save records this edit, from whichever copy of the file; or 0
   * @param run a random number that a session chooses anew after its opening and after each save; 0
   *     in release 0.5.0
   * @param bases the committed values that it is the first to replace, in order of id
   * @param digests one for the value of each object that was read. A file of 0.5.0 has none.
   * @param areas those of the objects that it read or wrote, when it was made. An alternative needs
   *     none, since it never leaves the history of its ids
   */
  public record Evidence(
      long seal,
      @Since(FormatVersion.V0_6) long run,
      List<Write> bases,
      long[] digests,
      @Since(FormatVersion.V0_8) List<Place> areas) {
    public Evidence(long seal, long run, List<Write> bases, long[] digests) {
      this(seal, run, bases, digests, List.of());
    }

    /** Null if the object was outside all areas, or nothing was recorded. */
    public @Nullable String areaOf(long id) {
      for (Place place : areas) {
        if (place.shard == Ids.shard(id)) {
          return place.area;
        }
      }
      return null;
    }
  }

  /** An edit's objects on this shard are meant for this area, whoever has that number now. */
  public record Place(int shard, String area) {}

  /** What an edit read and changed of one index. */
  public record IndexUse(
      long root,
      String type,
      Entries looked,
      List<Range> scanned,
      Entries unseen,
      long[] unseenAsOf,
      Entries changed,
      long[] leaves,
      long[] leafBytes) {}

  /** Encoded keys, each with an id. */
  public record Entries(byte[] keys, long[] ids) {}

  /** A range of an index and the entries in it. An open end has no bytes. */
  public record Range(byte[] from, boolean fromAbove, byte[] to, boolean toAbove, Entries found) {}

  /** What the display has shown since the step before. */
  public record Shown(Versions objects, List<ShownRange> ranges) {
    public static final Shown NOTHING =
        new Shown(new Versions(new long[0], new long[0], Long.MAX_VALUE, false), List.of());
  }

  /**
   * See {@code ShownVersions}.
   *
   * @param numbers a version for each id, and then perhaps a digest for each. Release 0.7.0 ignores
   *     those, whereas a new field would keep it from opening the file
   */
  public record Versions(long[] ids, long[] numbers, long earliest, boolean hasForgotten) {
    public static Versions of(
        long[] ids, long[] versions, long[] digests, long earliest, boolean hasForgotten) {
      long[] numbers = Arrays.copyOf(versions, versions.length + digests.length);
      System.arraycopy(digests, 0, numbers, versions.length, digests.length);
      return new Versions(ids, numbers, earliest, hasForgotten);
    }

    public long[] digests() {
      return Arrays.copyOfRange(numbers, ids.length, numbers.length);
    }

    /** That of the n-th id's value, or 0. */
    public long digest(int n) {
      return ids.length + n < numbers.length ? numbers[ids.length + n] : 0;
    }
  }

  /** See {@code ShownEntries}. */
  public record ShownRange(
      long root,
      String type,
      Range range,
      long asOf,
      boolean isForgotten,
      @Since(FormatVersion.V0_6) @Nullable Range occupied) {}

  /** Changes a session's edits, which are in order and by serial number, as this step does. */
  public <T> void applyTo(Map<Long, T> session, Function<Edit, T> convert) {
    if (clears) {
      session.clear();
    }
    Arrays.stream(dropped).forEach(session::remove);
    edits.forEach(edit -> session.put(edit.serial, convert.apply(edit)));
  }

  /** One that holds just these edits, with version numbers that count for nothing. */
  static Step of(List<Edit> edits) {
    return new Step(
            List.of(), 0, true, new long[0], edits, ObjectSet.EMPTY, 0, 0, null, Shown.NOTHING)
        .ofNoDatabase();
  }

  /** One of the same database that only adds these edits. */
  Step adding(List<Edit> added) {
    return new Step(
        basis,
        origin,
        false,
        new long[0],
        added,
        ObjectSet.EMPTY,
        sparePage,
        spareEnd,
        saving,
        Shown.NOTHING);
  }

  /** The same, but it leaves the edits as they are. */
  Step withoutEdits() {
    return new Step(
        basis,
        origin,
        false,
        new long[0],
        List.of(),
        abandoned,
        sparePage,
        spareEnd,
        saving,
        shown);
  }

  /** The same, with version numbers that count for nothing in any database. */
  Step ofNoDatabase() {
    List<Position> nowhere = List.of(new Position(0, 0, 0));
    return new Step(
        nowhere, origin, clears, dropped, edits, abandoned, sparePage, spareEnd, saving, shown);
  }
}
