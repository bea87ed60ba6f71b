package dev.keelson.server.ledger;

import dev.keelson.protocol.ObjectSet;
import dev.keelson.protocol.Rights;
import dev.keelson.server.wire.Claim;
import dev.keelson.server.wire.Owner;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The claims that stand or were broken. An object is in at most one that stands. */
public final class Claims {
  /** All claims, and the highest number that one has ever had. */
  public record Image(long lastNumber, List<Claim> claims) {
    public static final Image NONE = new Image(0, List.of());
  }

  private static final int TIDIED_PAGES = 10_000;

  private static final class Holder {
    final Map<String, Claim> byName = new HashMap<>();
    final NavigableMap<Long, Claim> byNumber = new TreeMap<>();
    final NavigableMap<Long, Claim> broken = new TreeMap<>();
    int pages;

    Holder copy() {
      Holder copy = new Holder();
      copy.byName.putAll(byName);
      copy.byNumber.putAll(byNumber);
      copy.broken.putAll(broken);
      copy.pages = pages;
      return copy;
    }
  }

  private final NavigableMap<Long, Claim> byNumber = new TreeMap<>();
  private final NavigableSet<Claim> byExpiry;
  private final Map<Owner, Holder> holders = new HashMap<>();

  /** The standing claims' objects, by claim number. */
  private final LockedSlots slots;

  private long lastNumber;
  private int pages;

  /** The part of all claims, and of their pages, that groups' members hold. */
  private int countOfGroups;

  private int pagesOfGroups;

  Claims(Image image) {
    byExpiry =
        new TreeSet<>(
            Comparator.comparingLong(Claim::expiryMillis).thenComparingLong(Claim::number));
    slots = new LockedSlots();
    lastNumber = image.lastNumber;
    image.claims.forEach(this::put);
  }

  Claims(Claims other) {
    byNumber.putAll(other.byNumber);
    byExpiry = new TreeSet<>(other.byExpiry);
    other.holders.forEach((name, holder) -> holders.put(name, holder.copy()));
    slots = new LockedSlots(other.slots);
    lastNumber = other.lastNumber;
    pages = other.pages;
    countOfGroups = other.countOfGroups;
    pagesOfGroups = other.pagesOfGroups;
  }

  public long nextNumber() {
    return lastNumber + 1;
  }

  /** Leaves the numbers up to this one unused. */
  void skipTo(long number) {
    lastNumber = Math.max(lastNumber, number);
  }

  public @Nullable Claim numbered(long number) {
    return byNumber.get(number);
  }

  public @Nullable Claim named(Owner holder, String name) {
    return holders.get(holder) instanceof Holder known ? known.byName.get(name) : null;
  }

  /** The claim that stands on an object. */
  public @Nullable Claim on(long id) {
    long number = slots.holderOf(id);
    return number == 0 ? null : byNumber.get(number);
  }

  /** In order, the claims with higher numbers: one holder's, or everyone's if that is null. */
  public Collection<Claim> after(long number, @Nullable Owner holder) {
    if (holder == null) {
      return byNumber.tailMap(number, false).values();
    }
    return holders.get(holder) instanceof Holder known
        ? known.byNumber.tailMap(number, false).values()
        : List.of();
  }

  public Collection<Claim> brokenOf(Owner holder) {
    return holders.get(holder) instanceof Holder known ? known.broken.values() : List.of();
  }

  public int count() {
    return byNumber.size();
  }

  public int countOf(Owner holder) {
    return holders.get(holder) instanceof Holder known ? known.byName.size() : 0;
  }

  /** How many claims all groups' members have, if this is one, or else all others. */
  public int countBeside(Owner owner) {
    return owner.isInGroup() ? countOfGroups : count() - countOfGroups;
  }

  /** The pages that those claims cover. A page counts once for each claim on it. */
  public int pagesBeside(Owner owner) {
    return owner.isInGroup() ? pagesOfGroups : pages - pagesOfGroups;
  }

  public int pagesOf(Owner holder) {
    return holders.get(holder) instanceof Holder known ? known.pages : 0;
  }

  /** Adds a claim, in place of its holder's with the same name. */
  void put(Claim claim) {
    if (named(claim.owner(), claim.name()) instanceof Claim replaced) {
      remove(replaced.number());
    }
    Holder holder = holders.computeIfAbsent(claim.owner(), _ -> new Holder());
    holder.byName.put(claim.name(), claim);
    holder.byNumber.put(claim.number(), claim);
    account(holder, claim, 1);
    byNumber.put(claim.number(), claim);
    byExpiry.add(claim);
    lastNumber = Math.max(lastNumber, claim.number());
    if (claim.stands()) {
      ObjectSet objects = claim.objects();
      slots.tidy(objects.pageCount());
      for (int i = 0; i < objects.pageCount(); i++) {
        slots.add(claim.number(), objects.page(i), objects.mask(i));
      }
    } else {
      holder.broken.put(claim.number(), claim);
    }
  }

  void remove(long number) {
    ObjectSet objects = forget(number).objects();
    for (int i = 0; i < objects.pageCount(); i++) {
      slots.remove(number, objects.page(i), objects.mask(i));
    }
  }

  private Claim forget(long number) {
    Claim claim = Objects.requireNonNull(byNumber.remove(number));
    byExpiry.remove(claim);
    Holder holder = Objects.requireNonNull(holders.get(claim.owner()));
    holder.byName.remove(claim.name());
    holder.byNumber.remove(number);
    holder.broken.remove(number);
    account(holder, claim, -1);
    if (holder.byName.isEmpty()) {
      holders.remove(claim.owner());
    }
    return claim;
  }

  private void account(Holder holder, Claim claim, int sign) {
    int added = sign * claim.objects().pageCount();
    holder.pages += added;
    pages += added;
    if (claim.owner().isInGroup()) {
      countOfGroups += sign;
      pagesOfGroups += added;
    }
  }

  void breakOne(long number, String admin) {
    Claim old = Objects.requireNonNull(byNumber.get(number));
    put(changed(old, old.objects(), admin, old.group()));
  }

  /** Those of this name, in any group. */
  void removeAllOf(String name) {
    byNumber.values().stream()
        .filter(claim -> claim.holder().equals(name))
        .toList()
        .forEach(claim -> remove(claim.number()));
  }

  /** Frees the objects that their holders' groups may not change. A claim keeps its others. */
  void keepWithin(Function<String, Rights> rightsOf) {
    for (Claim claim : List.copyOf(byNumber.values())) {
      if (claim.owner().isInGroup()) {
        Rights rights = rightsOf.apply(claim.group());
        ObjectSet all = claim.objects();
        long[] pages =
            IntStream.range(0, all.pageCount())
                .mapToLong(all::page)
                .filter(rights::mayWrite)
                .toArray();
        if (pages.length == 0) {
          remove(claim.number());
        } else if (pages.length < all.pageCount()) {
          put(
              changed(
                  claim, ObjectSet.ofPages(pages, all::maskOf), claim.brokenBy(), claim.group()));
        }
      }
    }
  }

  /** Gives a group to the claims that were taken under a name alone. */
  void assignGroups(Map<String, String> groupByName) {
    for (Claim claim : List.copyOf(byNumber.values())) {
      if (groupByName.get(claim.holder()) instanceof String group) {
        remove(claim.number());
        put(changed(claim, claim.objects(), claim.brokenBy(), group));
      }
    }
  }

  private static Claim changed(
      Claim old, ObjectSet objects, @Nullable String brokenBy, String group) {
    return new Claim(
        old.number(), old.holder(), old.name(), old.expiryMillis(), objects, brokenBy, group);
  }

  void expire(long timeMillis) {
    while (!byExpiry.isEmpty() && byExpiry.getFirst().expiryMillis() <= timeMillis) {
      Claim claim = forget(byExpiry.getFirst().number());
      slots.end(claim.number(), List.of(claim.objects()));
    }
    slots.tidy(TIDIED_PAGES);
  }

  Image image() {
    return new Image(lastNumber, List.copyOf(byNumber.values()));
  }
}
