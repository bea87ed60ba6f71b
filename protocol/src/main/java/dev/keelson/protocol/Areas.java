package dev.keelson.protocol;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * A database's areas, by name. An area is a set of shards, with the rights that groups have to it.
 * A shard never changes its area. One that is in none is closed to all groups.
 */
public record Areas(List<Area> all) {
  public static final Areas NONE = new Areas(List.of());

  /** As a group, this stands for all groups. */
  public static final String EVERYONE = "everyone";

  public static final int MAX_AREAS = 500;
  public static final int MAX_GRANTS_AN_AREA = 100;

  /** What the name of an area or a group may be, for messages. */
  public static final String NAME_RULE = "up to 40 lower-case letters, digits and hyphens";

  /** Each includes those before it. */
  public enum Right {
    NONE,
    READ,
    WRITE
  }

  /**
   * A group's right.
   *
   * @param serial says when a live database last raised it: above the area's earlier serials, and
   *     above the newest commit, so it rises through restores and take-overs too. 0 if unknown
   */
  public record Grant(
      String group, Right right, @Since(value = FormatVersion.V0_8, droppable = true) long serial) {
    public Grant(String group, Right right) {
      this(group, right, 0);
    }
  }

  /**
   * Taking a right away leaves a group's own grant in an area at this, at most.
   *
   * @param throughSerial a grant with a higher serial came later, and stands
   */
  public record Withdrawal(String area, Grant left, long throughSerial) {
    /** One that is made now. */
    public Withdrawal(String area, Grant left) {
      this(area, left, Long.MAX_VALUE);
    }

    public boolean lowers(String inArea, Grant grant) {
      return area.equals(inArea)
          && left.group.equals(grant.group)
          && grant.right.compareTo(left.right) > 0
          && grant.serial <= throughSerial;
    }
  }

  /** One of an area's shards, and the newest commit when it was opened. */
  public record Shard(int number, long openedAt) {}

  public record Area(
      String name,
      List<Shard> opened,
      List<Grant> grants,
      @Since(value = FormatVersion.V0_8, droppable = true) long lastSerial) {
    public Area(String name, List<Shard> opened, List<Grant> grants) {
      this(name, opened, grants, 0);
    }

    /** No grant so far has a higher serial, and all later ones do. */
    public long serialAt(long newestCommit) {
      return Math.max(lastSerial, newestCommit);
    }

    public List<Integer> shards() {
      return opened.stream().map(Shard::number).toList();
    }

    public Right rightOf(String group) {
      return grantsFor(group).map(Grant::right).max(Comparator.naturalOrder()).orElse(Right.NONE);
    }

    private Stream<Grant> grantsFor(String group) {
      return grants.stream()
          .filter(grant -> grant.group.equals(group) || grant.group.equals(EVERYONE));
    }

    /** What the group has been granted by name, whatever everyone has. */
    public Right ownRightOf(String group) {
      return ownGrantOf(group).right;
    }

    public Grant ownGrantOf(String group) {
      return grants.stream()
          .filter(grant -> grant.group.equals(group))
          .findAny()
          .orElse(new Grant(group, Right.NONE));
    }

    public Area withShard(Shard shard) {
      return new Area(
          name, Stream.concat(opened.stream(), Stream.of(shard)).toList(), grants, lastSerial);
    }

    /** With this grant in place of the group's last. */
    public Area with(Grant grant) {
      Stream<Grant> others = grants.stream().filter(other -> !other.group.equals(grant.group));
      return new Area(
          name,
          opened,
          Stream.concat(others, Stream.of(grant))
              .filter(one -> one.right != Right.NONE)
              .sorted(Comparator.comparing(Grant::group))
              .toList(),
          Math.max(lastSerial, grant.serial));
    }
  }

  public static boolean isValidName(String name) {
    return name.matches("[a-z0-9][a-z0-9-]{0,39}");
  }

  public boolean isEmpty() {
    return all.isEmpty();
  }

  public Optional<Area> named(String name) {
    return all.stream().filter(area -> area.name.equals(name)).findFirst();
  }

  /** Whether a group has more than this withdrawal leaves it. */
  public boolean lack(Withdrawal withdrawal) {
    return named(withdrawal.area)
        .filter(area -> withdrawal.lowers(area.name, area.ownGrantOf(withdrawal.left.group)))
        .isPresent();
  }

  /**
   * What would take away the rights that another database has lost. One that it never had is not
   * among them, as when it was restored from an earlier backup.
   *
   * @param widest that database's, as {@link #widenedBy} keeps them. Where it lacks an area, every
   *     difference counts
   */
  public List<Withdrawal> withdrawalsMadeIn(Areas other, Areas widest) {
    return withdrawalsDownTo(other).stream()
        .filter(
            one ->
                !(widest.named(one.area).orElse(null) instanceof Area most)
                    || widest.lack(one)
                    || lack(new Withdrawal(one.area, one.left, most.lastSerial)))
        .toList();
  }

  /**
   * With each right raised to the later one, if that is higher. An area keeps its last serial, and
   * so tells which grants came before this record began.
   */
  public Areas widenedBy(Areas later) {
    List<Area> widest = new ArrayList<>();
    for (Area area : later.all) {
      Area most = named(area.name).orElse(new Area(area.name, List.of(), List.of()));
      for (Grant grant : area.grants) {
        if (grant.right.compareTo(most.ownRightOf(grant.group)) > 0) {
          most = most.with(new Grant(grant.group, grant.right));
        }
      }
      widest.add(most);
    }
    return new Areas(widest);
  }

  /** What would leave no grant above the same one there, in the areas that both have. */
  public List<Withdrawal> withdrawalsDownTo(Areas other) {
    List<Withdrawal> found = new ArrayList<>();
    for (Area area : all) {
      if (other.named(area.name).orElse(null) instanceof Area there) {
        for (Grant grant : area.grants) {
          found.add(
              new Withdrawal(area.name, new Grant(grant.group, there.ownRightOf(grant.group))));
        }
      }
    }
    return found.stream().filter(this::lack).toList();
  }

  /**
   * What gives a rehearsal back the rights of its backup that its original has granted anew since,
   * or has without a serial to say when.
   */
  public List<Request.Admin.Grant> grantsAgain(Areas ofBackup, Areas ofOriginal) {
    List<Request.Admin.Grant> found = new ArrayList<>();
    for (Area backedUp : ofBackup.all) {
      if (named(backedUp.name).orElse(null) instanceof Area own
          && ofOriginal.named(backedUp.name).orElse(null) instanceof Area there) {
        for (Grant old : backedUp.grants) {
          Grant anew = there.ownGrantOf(old.group);
          Right right = Collections.min(List.of(old.right, anew.right));
          boolean mayBeLater = anew.serial == 0 || anew.serial > backedUp.lastSerial;
          if (mayBeLater && right.compareTo(own.ownRightOf(old.group)) > 0) {
            long serial = Math.max(old.serial, anew.serial);
            found.add(new Request.Admin.Grant(own.name, new Grant(old.group, right, serial)));
          }
        }
      }
    }
    return found;
  }

  /** Whether these have an area or a right that the others lack. */
  public boolean exceed(Areas other) {
    return all.stream().anyMatch(area -> other.named(area.name).isEmpty())
        || !withdrawalsDownTo(other).isEmpty();
  }

  /** With this area in place of any that has its name. */
  public Areas with(Area area) {
    Stream<Area> others = all.stream().filter(other -> !other.name.equals(area.name));
    return new Areas(
        Stream.concat(others, Stream.of(area)).sorted(Comparator.comparing(Area::name)).toList());
  }

  /** Only the areas that the group may read, each with only the grants that apply to it. */
  public Areas seenBy(String group) {
    return new Areas(
        all.stream()
            .filter(area -> area.rightOf(group) != Right.NONE)
            .map(
                area ->
                    new Area(
                        area.name,
                        area.opened,
                        area.grantsFor(group).map(one -> new Grant(one.group, one.right)).toList()))
            .toList());
  }
}
