package dev.keelson.cli.backup;

import dev.keelson.protocol.Areas;
import dev.keelson.protocol.Codec;
import dev.keelson.protocol.Credentials;
import dev.keelson.protocol.FormatVersion;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Tag;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * A piece of a backup file. The file is {@link #MAGIC}, four bytes of {@link #FORMAT}, one {@link
 * Header}, one {@link Revocations}, one {@link Origin}, one {@link Members}, one {@link Part}, one
 * {@link Past}, one {@link Access}, one {@link Serials}, any number of {@link Changes}, which
 * {@link Stage} sections may divide, and one {@link End}. Each section is its length, the CRC-32C
 * of its bytes, and those bytes. Numbers outside sections are big-endian.
 */
public sealed interface Section {
  String MAGIC = "Keelson backup\n";
  int FORMAT = 6;

  /**
   * Added to the format of an unfinished file that was begun at the newest commit. Only such a file
   * can stand for the present when it is finished later.
   */
  int BEGUN_AT_NEWEST = 1 << 30;

  /** The format of 0.7.0, which a database whose grants have no serials still gets. */
  int FORMAT_5 = 5;

  /** The format of 0.5.0 and 0.6.0, which a database without areas still gets. */
  int FORMAT_4 = 4;

  /** The format of 0.4.0, which has no parts. */
  int FORMAT_3 = 3;

  /** The format of 0.2.0 and 0.3.0, which has no members. */
  int FORMAT_2 = 2;

  /** The first release's format, which has {@link Batch} sections, and no revocations or origin. */
  int RELEASED_FORMAT = 1;

  /** What later releases add to the protocol's records needs a section of its own. */
  Codec<Section> CODEC = Codec.of(Section.class).at(FormatVersion.V0_7);

  /**
   * Says which snapshot of which database follows.
   *
   * @param nextPages by shard, the first page that was never handed out. A restore keeps these, so
   *     that a reference to a deleted object never comes to name a new one.
   */
  @Tag(1)
  record Header(long database, long commitNumber, long takenAtMillis, List<Long> nextPages)
      implements Section {}

  /** The names whose certificates the database had shut out. */
  @Tag(4)
  record Revocations(List<String> names) implements Section {}

  /**
   * Where the snapshot lies in its database's history.
   *
   * @param epoch a leader's term in which its commit had been made, or 0 if that is not known. A
   *     part names the first such term.
   * @param since for an incremental backup, the commit of the backup that it builds on; else -1
   */
  @Tag(5)
  record Origin(long epoch, long since) implements Section {
    static final Origin UNKNOWN = new Origin(0, -1);

    public boolean isIncremental() {
      return since >= 0;
    }
  }

  /**
   * The database's nodes: their numbers, and the addresses at which they served.
   *
   * @param authority names the one that certified them, or is empty if that is not known
   * @param source what the database was itself restored from, or empty. See {@link Original}.
   */
  @Tag(7)
  record Members(List<Integer> nodes, List<String> addresses, String authority, String source)
      implements Section {
    public static final Members UNKNOWN = new Members(List.of(), List.of(), "", "");

    static String authorityOf(@Nullable Path credentials) throws IOException {
      return credentials == null
          ? "none"
          : Credentials.idOf(Credentials.load(credentials).authorities().getFirst());
    }
  }

  /**
   * Which share of its backup a file holds. Shards are dealt out to the parts in turn, and every
   * part has all the roots.
   *
   * @param number from 1 to the count
   */
  @Tag(8)
  record Part(int number, int count) implements Section {
    public static final Part WHOLE = new Part(1, 1);
    public static final int MAX_COUNT = 1000;

    static int numberFor(int shard, int count) {
      return shard % count + 1;
    }

    public boolean isValid() {
      return number >= 1 && number <= count && count <= MAX_COUNT;
    }

    boolean holds(int shard) {
      return numberFor(shard, count) == number;
    }
  }

  /**
   * What the database kept of its past.
   *
   * @param epochs its leaders' terms, which tell a backup of its past from one of a lost history
   * @param baselines those that a restore which ends with this backup keeps
   */
  @Tag(9)
  record Past(List<Reply.Described.Epoch> epochs, List<Baseline> baselines) implements Section {
    static final Past UNKNOWN = new Past(List.of(), List.of());
  }

  /** The database's areas, with the rights to them. */
  @Tag(11)
  record Access(Areas areas) implements Section {}

  /** For each area of the {@link Access} in turn, its last serial and then those of its grants. */
  @Tag(12)
  record Serials(List<Long> numbers) implements Section {
    static Serials of(Areas areas) {
      List<Long> numbers = new ArrayList<>();
      for (Areas.Area area : areas.all()) {
        numbers.add(area.lastSerial());
        area.grants().forEach(grant -> numbers.add(grant.serial()));
      }
      return new Serials(numbers);
    }

    boolean fit(Areas areas) {
      return numbers.size() == of(areas).numbers.size();
    }

    Areas addTo(Areas areas) {
      Iterator<Long> next = numbers.iterator();
      List<Areas.Area> all = new ArrayList<>();
      for (Areas.Area area : areas.all()) {
        long last = next.next();
        List<Areas.Grant> grants = new ArrayList<>();
        area.grants()
            .forEach(one -> grants.add(new Areas.Grant(one.group(), one.right(), next.next())));
        all.add(new Areas.Area(area.name(), area.opened(), grants, last));
      }
      return new Areas(all);
    }
  }

  /**
   * A baseline, as in {@link Reply.Baselines.Entry}.
   *
   * @param inherited whether its stage is in the backups that this one builds on
   */
  record Baseline(
      long serial,
      String name,
      long commit,
      String author,
      long millis,
      long rank,
      boolean inherited) {}

  /**
   * Begins the changes that lead from the stage before, or from the backup before, to a baseline's
   * commit. Commits ascend, and end with {@link #LAST}. A file with no stages has only that one.
   *
   * @param number counts from 1, so that a missing section shows
   */
  @Tag(10)
  record Stage(int number, long commit, List<Root> roots) implements Section {
    /** Stands for the backup's own commit, whose roots are in the {@link End}. */
    static final long LAST = Long.MAX_VALUE;
  }

  /** Objects and deletions. Each shard's ids ascend through a stage. */
  @Tag(6)
  record Changes(List<Item> items, long[] deleted) implements Section {
    /** All its ids. Those of its items are in their own order unless there are deletions. */
    long[] ids() {
      LongStream written = items.stream().mapToLong(Item::id);
      return (deleted.length == 0
              ? written
              : LongStream.concat(written, Arrays.stream(deleted)).sorted())
          .toArray();
    }
  }

  /** Objects, as the first release wrote them. */
  @Tag(2)
  record Batch(List<Item> items) implements Section {}

  /** Ends the file with the roots, and with totals that show a missing section. */
  @Tag(3)
  record End(long objects, long bytes, List<Root> roots) implements Section {}

  record Item(long id, byte[] value) {}

  record Root(String name, long id) {
    static List<Root> listOf(Map<String, Long> roots) {
      return roots.entrySet().stream()
          .map(root -> new Root(root.getKey(), root.getValue()))
          .toList();
    }
  }
}
