package dev.keelson.client.internal.txn;

import dev.keelson.client.AccessDeniedException;
import dev.keelson.client.KeelsonException;
import dev.keelson.client.Transaction;
import dev.keelson.client.internal.cache.PageMasks;
import dev.keelson.protocol.Areas;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Rights;
import dev.keelson.protocol.Write;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the area of each new object of one transaction: its neighbour's, or else the one that the
 * client has named, or else the one that the transaction changes.
 *
 * <p>That last is known only when the body ends, and an id is needed at once. So the choice is
 * provisional, and {@link #check} refuses a wrong one.
 *
 * <p>The cluster hands out pages by the name of an area. An id that was kept from earlier says
 * nothing of its area, so whoever stores an object under one asks {@link #liesIn} first.
 */
public final class AreaChoice {
  /** As a neighbour, this puts an object outside all areas. */
  public static final long OUTSIDE = Ids.of(Ids.ROOT_PAGE, 0);

  /** New objects have ids of the wrong area. An update or an edit runs again with the right one. */
  @SuppressWarnings("serial")
  public static final class MisplacedException extends KeelsonException {
    public final String area;

    MisplacedException(String area) {
      super(
          "Nothing was written. A new object was given an id before it was clear that it belongs "
              + describe(area)
              + ADVICE);
      this.area = area;
    }
  }

  private static final String ADVICE =
      ". Create it near an object of its area, or name the area with ClientOptions.withArea.";

  private final Tx tx;

  /** The objects that are placed provisionally. */
  private final PageMasks unsure = new PageMasks();

  private final PageMasks structures = new PageMasks();

  /** The area of the provisional objects, once one is chosen. */
  private @Nullable String provisional;

  /** A group's rights, each time that they narrowed a choice. */
  private final Set<Rights> narrowedBy = new LinkedHashSet<>();

  AreaChoice(Tx tx) {
    this.tx = tx;
  }

  /** As a neighbour, this stands for the area of an object, but for no page of it. */
  public static long anywhereBeside(long id) {
    return -id;
  }

  /** Whether an object under this id would be in the area that it is meant for. */
  public static boolean liesIn(Rights rights, long id, String meant) {
    return rights.areaOf(Ids.shard(id)).equals(meant);
  }

  /** An area's place in a sentence. */
  public static String describe(String area) {
    return area.isEmpty() ? "outside all areas" : "in the area " + area;
  }

  /** Notes a change to an index, a set, a sum or a root, which is written only later. */
  public static void onChanging(Transaction transaction, long structure) {
    if (transaction instanceof Tx tx && !tx.cache.knownRights().areas().isEmpty()) {
      tx.areas().structures.add(structure);
    }
  }

  /** Passes on what an earlier attempt has shown. */
  public void expect(@Nullable String area) {
    provisional = area;
  }

  /** The area for an object with this neighbour, which may be 0. */
  public String areaNear(long neighbour) {
    Rights known = rights();
    if (decides(neighbour)) {
      return rights().areaOf(Ids.shard(Math.abs(neighbour)));
    } else if (known.isRestricted() && (neighbour != 0 || tx.shared.area.isEmpty())) {
      narrowedBy.add(known);
    }
    if (!isOpenQuestion()) {
      return tx.shared.homeArea(tx.cache);
    } else if (provisional == null) {
      provisional = likelyArea();
    }
    return provisional;
  }

  /** Precedes the creation of an object under a spare id, or one that an earlier run gave it. */
  public void onReusing(long id, long neighbour) {
    if (isOpenQuestion() && provisional == null && !decides(neighbour)) {
      provisional = rights().areaOf(Ids.shard(id));
    }
    if (!isUnsure(neighbour) && !liesIn(rights(), id, areaNear(neighbour))) {
      throw new MisplacedException(areaNear(neighbour));
    }
    onCreated(id, neighbour);
  }

  void onCreated(long id, long neighbour) {
    if (isUnsure(neighbour)) {
      unsure.add(id);
    }
  }

  /** Throws if the body, which has ended, has left new objects in the wrong area. */
  void check() {
    narrowedBy.forEach(this::checkAllowedBy);
    if (Arrays.stream(unsure.toSet().toArray()).allMatch(this::isDeleted)) {
      return;
    }
    Set<String> changed = changedAreas();
    if (changed.size() > 1 || (changed.isEmpty() && rights().isRestricted())) {
      throw new KeelsonException(
          "Nothing was written, because a new object could belong to several areas" + ADVICE);
    }
    String wanted = changed.stream().findFirst().orElse(Rights.NO_AREA);
    for (int i = 0; i < unsure.pageCount(); i++) {
      if (!liesIn(rights(), Ids.of(unsure.page(i), 0), wanted)) {
        throw new MisplacedException(wanted);
      }
    }
    unsure.clear();
  }

  /**
   * A new object was kept out of the areas that the group could not write. If the body changes one,
   * it may belong there, and a later grant must not let it be stored elsewhere.
   */
  private void checkAllowedBy(Rights earlier) {
    PageMasks changed = changed();
    for (int i = 0; i < changed.pageCount(); i++) {
      long page = changed.page(i);
      if (earlier.mayWrite(page)) {
        continue;
      } else if (!rights().mayWrite(page) && !tx.isOffline()) {
        tx.waitingFor(() -> tx.fetcher.readIndex(tx.cache, tx.deadline())); // For a new grant.
      }
      long id = Ids.of(page, Long.numberOfTrailingZeros(changed.maskOf(page)));
      throw rights().mayWrite(page)
          ? new MisplacedException(rights().areaOf(Ids.shard(id)))
          : new AccessDeniedException(rights().denial(id, Areas.Right.WRITE).message());
    }
  }

  private boolean isUnsure(long neighbour) {
    return isOpenQuestion() && (!decides(neighbour) || unsure.contains(Math.abs(neighbour)));
  }

  private boolean isDeleted(long id) {
    return tx.writes.get(id) instanceof Write write && write.kind() == Write.Kind.DELETE;
  }

  private Rights rights() {
    return tx.cache.knownRights();
  }

  private boolean decides(long neighbour) {
    long id = Math.abs(neighbour);
    return Ids.isValid(id) && rights().mayWrite(Ids.page(id));
  }

  private boolean isOpenQuestion() {
    return !rights().areas().isEmpty()
        && tx.shared.area.isEmpty()
        && (!rights().isRestricted() || rights().writableAreas().size() > 1);
  }

  private PageMasks changed() {
    PageMasks written = new PageMasks();
    written.addAll(tx.writes.ids());
    written.addAll(structures);
    return written;
  }

  private Set<String> changedAreas() {
    Set<String> areas = new TreeSet<>();
    PageMasks written = changed();
    for (int i = 0; i < written.pageCount(); i++) {
      long page = written.page(i);
      if ((written.maskOf(page) & ~unsure.maskOf(page)) != 0) {
        areas.add(rights().areaOf(Ids.shardOfPage(page)));
      }
    }
    return areas;
  }

  /** One that it has changed, or else the one that it has read most of, or has spare ids of. */
  private String likelyArea() {
    List<String> changed = List.copyOf(changedAreas());
    if (!changed.isEmpty()) {
      return changed.getFirst();
    } else if (tx.isOffline() && !rights().isRestricted()) {
      return tx.shared.homeArea(tx.cache);
    }
    Map<String, Integer> pages = new TreeMap<>();
    PageMasks seen = tx.objectsSeen();
    for (int i = 0; i < seen.pageCount(); i++) {
      if (seen.page(i) != Ids.ROOT_PAGE && rights().mayWrite(seen.page(i))) {
        pages.merge(rights().areaOf(Ids.shardOfPage(seen.page(i))), 1, Integer::sum);
      }
    }
    return pages.entrySet().stream()
        .max(Comparator.comparing(Map.Entry::getValue))
        .map(Map.Entry::getKey)
        .orElseGet(() -> tx.shared.homeArea(tx.cache));
  }
}
