package dev.keelson.protocol;

import dev.keelson.protocol.Areas.Area;
import dev.keelson.protocol.Areas.Right;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * What one group may do with each page, and which area each shard is in. A client that has no group
 * is not restricted. No group may change the roots.
 */
public final class Rights {
  /** As an area's name, this stands for the shards that are in none. */
  public static final String NO_AREA = "";

  /** Those of a client that has not been told any. */
  public static final Rights FULL = new Rights("", Areas.NONE, false);

  private final String group;
  private final Areas areas;
  private final Map<Integer, Area> areaByShard = new HashMap<>();
  private final BitSet readable = new BitSet();
  private final BitSet writable = new BitSet();

  private final boolean hasOwnRoots;
  private final List<Long> rootPages;

  /**
   * @param group empty for a client that has none
   * @param groupsHaveOwnRoots whether the cluster's version gives groups their areas' roots only
   */
  public Rights(String group, Areas all, boolean groupsHaveOwnRoots) {
    this.group = group;
    this.areas = group.isEmpty() ? all : all.seenBy(group);
    this.hasOwnRoots = groupsHaveOwnRoots && isRestricted();
    this.rootPages =
        hasOwnRoots
            ? areas.all().stream().map(RootBuckets::pageOf).toList()
            : List.of(Ids.ROOT_PAGE);
    for (Area area : areas.all()) {
      boolean writes = area.rightOf(group) == Right.WRITE;
      for (int shard : area.shards()) {
        areaByShard.put(shard, area);
        readable.set(shard);
        writable.set(shard, writes);
      }
    }
  }

  public String group() {
    return group;
  }

  public boolean isRestricted() {
    return !group.isEmpty();
  }

  /** Those that the group may know of. */
  public Areas areas() {
    return areas;
  }

  /**
   * Whether it reads {@linkplain RootBuckets its areas' pages of roots}, and not the stored one.
   */
  public boolean hasOwnRoots() {
    return hasOwnRoots;
  }

  /** The pages in which it looks for roots. */
  public List<Long> rootPages() {
    return rootPages;
  }

  /**
   * The page itself, or for a page of roots that it has lost, one that it has. All of them have the
   * same versions, so a lookup that has passed the one can be validated on the other.
   */
  public long pageWithVersionsOf(long page) {
    return Ids.isRootPage(page) && !mayRead(page) && !rootPages.isEmpty()
        ? rootPages.getFirst()
        : page;
  }

  public boolean mayRead(long page) {
    return !isRestricted() || (page == Ids.ROOT_PAGE ? !hasOwnRoots : isIn(readable, page));
  }

  public boolean mayWrite(long page) {
    return !isRestricted() || (isIn(writable, page) && !Ids.isRootPage(page));
  }

  /** A baseline belongs to no area, so the firm shares one by naming it "AREA/...". */
  public boolean mayKnowBaseline(String name) {
    return !isRestricted()
        || areas.all().stream().anyMatch(area -> name.startsWith(area.name() + "/"));
  }

  public boolean mayEveryoneRead(int shard) {
    return areas.named(areaOf(shard)).stream()
        .anyMatch(area -> area.ownRightOf(Areas.EVERYONE) != Right.NONE);
  }

  /** The areas that it may create objects in. */
  public List<String> writableAreas() {
    return areas.all().stream()
        .filter(area -> !isRestricted() || area.rightOf(group) == Right.WRITE)
        .map(Area::name)
        .toList();
  }

  /** The name of a shard's area, or {@link #NO_AREA} if it has none that the group knows of. */
  public String areaOf(int shard) {
    Area area = areaByShard.get(shard);
    return area == null ? NO_AREA : area.name();
  }

  /** The page of roots of a shard's area, or the stored one if it has none. */
  long rootPageOf(int shard) {
    Area area = areaByShard.get(shard);
    return area == null ? Ids.ROOT_PAGE : RootBuckets.pageOf(area);
  }

  /** The first shard from this one on that a restricted group may read, or -1. */
  public int nextReadable(int shard) {
    return readable.nextSetBit(shard);
  }

  public boolean readsAllOf(Rights other) {
    return !isRestricted() || (other.isRestricted() && covers(readable, other.readable));
  }

  public boolean includes(Rights other) {
    return readsAllOf(other) && (!isRestricted() || covers(writable, other.writable));
  }

  /** The refusal to use an object. It does not say whether there is one. */
  public Reply.Refused denial(long id, Right needed) {
    String what = Ids.isRootPage(Ids.page(id)) ? "the roots" : "object " + id;
    return new Reply.Refused(
        Reply.Reason.DENIED,
        "The group %s may not %s %s"
            .formatted(group, needed == Right.WRITE ? "change" : "read", what));
  }

  /** The refusal of a query for a page that the group may not read. */
  public Reply.Refused denialOf(PageQuery query) {
    long first = Ids.of(query.page(), 0);
    return query.wantsOneSlot() || Ids.isRootPage(query.page())
        ? denial(first + Long.numberOfTrailingZeros(query.mask()), Right.READ)
        : new Reply.Refused(
            Reply.Reason.DENIED,
            "The group %s may not read the objects %d to %d"
                .formatted(group, first, first + Ids.SLOTS - 1));
  }

  private static boolean isIn(BitSet shards, long page) {
    return Ids.isValidPage(page) && shards.get(Ids.shardOfPage(page));
  }

  private static boolean covers(BitSet shards, BitSet others) {
    return others.stream().allMatch(shards::get);
  }
}
