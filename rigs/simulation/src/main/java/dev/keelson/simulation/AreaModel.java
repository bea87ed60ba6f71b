package dev.keelson.simulation;

import dev.keelson.protocol.Areas;
import dev.keelson.protocol.Areas.Right;
import dev.keelson.protocol.Ids;
import dev.keelson.simulation.world.World;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Who may see and change what, going by the operator's commands alone. While a command or a
 * take-over is under way, a right is known only to lie between two bounds.
 *
 * <p>Every value, root name, message and label has the {@link #tag} of each area that it tells of.
 */
final class AreaModel {
  static final List<String> AREAS = List.of("barge", "ferry", "navy", "tug");
  static final List<String> GROUPS = List.of("yard", "fitters");
  static final List<String> GRANTEES = List.of("yard", "fitters", Areas.EVERYONE);

  /** In place of an area, for what lies in none. */
  static final String OUTSIDE = "outside";

  private static final Pattern TAG = Pattern.compile("<<([a-z]+)>>");

  /**
   * An area's first objects, which are never deleted.
   *
   * @param parts all may change these
   * @param berths by group, the one that it locks and claims
   */
  record Ship(String area, List<Long> parts, Map<String, Long> berths) {}

  /** The commits after one number and through another were made without the right. */
  private record Gap(Right right, long after, long through) {
    boolean isOpen() {
      return through == Long.MAX_VALUE;
    }
  }

  private static final class Grant {
    Right least = Right.NONE;
    Right most = Right.NONE;

    /** The least that a take-over must leave. */
    Right mirrored = Right.NONE;

    long changedMicros;
    final List<Gap> gaps =
        new ArrayList<>(
            List.of(
                new Gap(Right.READ, -1, Long.MAX_VALUE), new Gap(Right.WRITE, -1, Long.MAX_VALUE)));
  }

  private final World world;
  private final Map<List<String>, Grant> grants = new HashMap<>();
  private final Map<Integer, String> areaByShard = new HashMap<>();
  private final Map<String, Ship> ships = new TreeMap<>();
  private final Set<String> lostAreas = new HashSet<>();
  private long takenOverMicros;

  AreaModel(World world) {
    this.world = world;
  }

  static String tag(String area) {
    return "<<" + area + ">>";
  }

  static List<String> areasIn(String text) {
    return TAG.matcher(text).results().map(found -> found.group(1)).toList();
  }

  static List<String> areasIn(byte[] value) {
    return areasIn(new String(value, StandardCharsets.ISO_8859_1));
  }

  static byte[] value(String area, String text) {
    return (tag(area) + text).getBytes(StandardCharsets.UTF_8);
  }

  /** What lies outside is a ship too. */
  List<Ship> ships() {
    return List.copyOf(ships.values());
  }

  boolean hasShip(String area) {
    return ships.containsKey(area);
  }

  void add(Ship ship) {
    ships.put(ship.area, ship);
  }

  void remove(Ship ship) {
    ships.remove(ship.area);
    lostAreas.add(ship.area);
  }

  /** Whether a take-over has ever lost its ship, which may have been launched again. */
  boolean wasLost(String area) {
    return lostAreas.contains(area);
  }

  /** Takes only the shards from these, and no rights. */
  void setShards(Areas areas) {
    areaByShard.clear();
    areas.all().forEach(area -> area.shards().forEach(one -> areaByShard.put(one, area.name())));
  }

  String areaOf(long id) {
    return areaByShard.getOrDefault(Ids.shard(id), OUTSIDE);
  }

  /** The operator is about to ask for a right, after this commit. */
  void onAsking(String grantee, String area, Right right, long commit) {
    Grant grant = changing(grantee, area);
    grant.least = min(grant.least, right);
    grant.mirrored = min(grant.mirrored, right);
    grant.most = max(grant.most, right);
    grant.gaps.replaceAll(
        gap ->
            gap.isOpen() && includes(right, gap.right)
                ? new Gap(gap.right, gap.after, commit)
                : gap);
  }

  /** The right is in force, for all commits after this one at the latest. */
  void onSet(String grantee, String area, Right right, long commit) {
    limit(grantee, area, right, commit);
    grantOf(grantee, area).least = right;
  }

  /** No commit after this one has more than the right. */
  void limit(String grantee, String area, Right right, long commit) {
    Grant grant = changing(grantee, area);
    for (Right lost : Right.values()) {
      if (includes(grant.most, lost) && !includes(right, lost)) {
        grant.gaps.add(new Gap(lost, commit, Long.MAX_VALUE));
      }
    }
    grant.most = min(grant.most, right);
  }

  void onMirrored() {
    grants.values().forEach(grant -> grant.mirrored = grant.least);
  }

  void onMainSiteLost() {
    takenOverMicros = Long.MAX_VALUE;
    grants.values().forEach(grant -> grant.least = grant.mirrored);
  }

  void onTakenOver() {
    takenOverMicros = world.nowMicros();
  }

  boolean mayHaveLostCommitsSince(long micros) {
    return takenOverMicros >= micros;
  }

  /** Whether a grantee's own right may be this one now. */
  boolean allows(String grantee, String area, Right right) {
    Grant grant = grantOf(grantee, area);
    return includes(right, grant.least) && includes(grant.most, right);
  }

  /** Whether the group has surely had the right from that time until now. The firm's is empty. */
  boolean hasSince(long micros, String group, String area, Right right) {
    return group.isEmpty()
        || grantsFor(group, area)
            .anyMatch(grant -> grant.changedMicros < micros && includes(grant.least, right));
  }

  /** Whether it has surely lacked it from that time until now. */
  boolean lacksSince(long micros, String group, String area, Right right) {
    return !group.isEmpty()
        && grantsFor(group, area)
            .allMatch(grant -> grant.changedMicros < micros && !includes(grant.most, right));
  }

  /** Whether it surely lacked the right when this commit was made. */
  boolean lackedAt(long commit, String group, String area, Right right) {
    return grantsFor(group, area)
        .allMatch(
            grant ->
                grant.gaps.stream()
                    .anyMatch(
                        gap -> gap.right == right && gap.after < commit && commit <= gap.through));
  }

  /** Whether a node that has reached this commit must know that the group may not read the area. */
  boolean isHiddenFrom(long commit, String group, String area) {
    return grantsFor(group, area)
        .allMatch(
            grant ->
                grant.gaps.stream()
                    .anyMatch(
                        gap -> gap.right == Right.READ && gap.isOpen() && gap.after < commit));
  }

  private Stream<Grant> grantsFor(String group, String area) {
    return Stream.of(grantOf(group, area), grantOf(Areas.EVERYONE, area));
  }

  private Grant changing(String grantee, String area) {
    Grant grant = grantOf(grantee, area);
    grant.changedMicros = world.nowMicros();
    return grant;
  }

  private Grant grantOf(String grantee, String area) {
    return grants.computeIfAbsent(List.of(grantee, area), _ -> new Grant());
  }

  private static boolean includes(Right held, Right needed) {
    return held.compareTo(needed) >= 0;
  }

  private static Right min(Right one, Right other) {
    return includes(one, other) ? other : one;
  }

  private static Right max(Right one, Right other) {
    return includes(one, other) ? one : other;
  }
}
