package dev.keelson.server.ledger;

import dev.keelson.protocol.ObjectSet;
import dev.keelson.server.wire.Claim;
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
  private final Map<String, Holder> holders = new HashMap<>();

  /** The standing claims' objects, by claim number. */
  private final LockedSlots slots;

  private long lastNumber;
  private int pages;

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

  public @Nullable Claim named(String holder, String name) {
    return holders.get(holder) instanceof Holder known ? known.byName.get(name) : null;
  }

  /** The claim that stands on an object. */
  public @Nullable Claim on(long id) {
    long number = slots.holderOf(id);
    return number == 0 ? null : byNumber.get(number);
  }

  /** In order, the claims with higher numbers: one holder's, or everyone's if that is null. */
  public Collection<Claim> after(long number, @Nullable String holder) {
    if (holder == null) {
      return byNumber.tailMap(number, false).values();
    }
    return holders.get(holder) instanceof Holder known
        ? known.byNumber.tailMap(number, false).values()
        : List.of();
  }

  public Collection<Claim> brokenOf(String holder) {
    return holders.get(holder) instanceof Holder known ? known.broken.values() : List.of();
  }

  public int count() {
    return byNumber.size();
  }

  public int countOf(String holder) {
    return holders.get(holder) instanceof Holder known ? known.byName.size() : 0;
  }

  /** The pages that all claims cover. A page counts once for each claim on it. */
  public int pages() {
    return pages;
  }

  public int pagesOf(String holder) {
    return holders.get(holder) instanceof Holder known ? known.pages : 0;
  }

  /** Adds a claim, in place of its holder's with the same name. */
  void put(Claim claim) {
    if (named(claim.holder(), claim.name()) instanceof Claim replaced) {
      remove(replaced.number());
    }
    Holder holder = holders.computeIfAbsent(claim.holder(), _ -> new Holder());
    holder.byName.put(claim.name(), claim);
    holder.byNumber.put(claim.number(), claim);
    holder.pages += claim.objects().pageCount();
    pages += claim.objects().pageCount();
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
    Holder holder = Objects.requireNonNull(holders.get(claim.holder()));
    holder.byName.remove(claim.name());
    holder.byNumber.remove(number);
    holder.broken.remove(number);
    holder.pages -= claim.objects().pageCount();
    pages -= claim.objects().pageCount();
    if (holder.byName.isEmpty()) {
      holders.remove(claim.holder());
    }
    return claim;
  }

  void breakOne(long number, String admin) {
    Claim old = Objects.requireNonNull(byNumber.get(number));
    put(new Claim(number, old.holder(), old.name(), old.expiryMillis(), old.objects(), admin));
  }

  void removeAllOf(String holder) {
    List.copyOf(after(0, holder)).forEach(claim -> remove(claim.number()));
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
