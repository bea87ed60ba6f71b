package dev.keelson.server.ledger;

import dev.keelson.protocol.Areas.Right;
import dev.keelson.protocol.FormatVersion;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.ObjectSet;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import dev.keelson.protocol.Rights;
import dev.keelson.protocol.Since;
import dev.keelson.server.wire.Command;
import dev.keelson.server.wire.Owner;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Explicit locks. A client's locks expire together, on the log's clock, when it falls silent.
 *
 * <p>After a fail-over, live clients may take longer than a lease to reconnect. So locks whose
 * lease runs out in a {@linkplain Command.LockGrace grace period} only <i>lapse</i>: they keep
 * nobody out, and their next renewal restores them. Invariant: nobody else has written, locked or
 * claimed an object of a lapsed lock, since that ends all of its holder's locks.
 */
public final class Locks {
  private static final long SWEEP_MILLIS = 250;
  private static final int TIDIED_PAGES = 10_000;

  /** A client's locks, and when it was last heard from. */
  public record Image(
      long client,
      long heardMillis,
      List<Command.Lock> locks,
      @Since(FormatVersion.V0_5) long graceMillis) {
    Image sorted() {
      return new Image(
          client,
          heardMillis,
          locks.stream().sorted(Comparator.comparingLong(Command.Lock::lock)).toList(),
          graceMillis);
    }
  }

  /** A client, from its first lock until it has none. */
  private static final class Holder {
    final long number;
    final long client;
    final Owner owner;
    final Long2ObjectLinkedOpenHashMap<Command.Lock> locks;

    /** By object, how many of its locks cover it besides the first. */
    final Long2IntOpenHashMap overlaps;

    long highestLock;

    /** When it is last known to have been alive. It is never after the log's time. */
    long heardMillis;

    /** The end of its last grace period, on the log's clock, or 0. */
    long graceMillis;

    int objects;
    int pages;

    Holder(long number, long client, Owner owner) {
      this.number = number;
      this.client = client;
      this.owner = owner;
      locks = new Long2ObjectLinkedOpenHashMap<>(1);
      overlaps = new Long2IntOpenHashMap(0);
    }

    Holder(Holder other) {
      number = other.number;
      client = other.client;
      owner = other.owner;
      locks = other.locks.clone();
      overlaps = other.overlaps.clone();
      highestLock = other.highestLock;
      heardMillis = other.heardMillis;
      graceMillis = other.graceMillis;
      objects = other.objects;
      pages = other.pages;
    }
  }

  private final NavigableMap<Long, Holder> holders = new TreeMap<>();
  private final Long2ObjectOpenHashMap<Holder> byNumber = new Long2ObjectOpenHashMap<>();

  /** By the name of those in no group, or by group, the pages that locks cover. No value is 0. */
  private final Map<Owner, Integer> pagesByAccount = new HashMap<>();

  private final LockedSlots slots;
  private final ClientOutcomes clients;
  private long lastNumber;
  private int pages;
  private int pagesOfGroups;
  private long nowMillis;

  Locks(List<Image> images, ClientOutcomes clients, long nowMillis) {
    this.nowMillis = nowMillis;
    this.clients = clients;
    slots = new LockedSlots();
    for (Image image : images) {
      image.locks.forEach(lock -> add(lock, image.heardMillis));
      if (holders.get(image.client) instanceof Holder holder) {
        holder.graceMillis = image.graceMillis;
      }
    }
  }

  Locks(Locks other, ClientOutcomes clients) {
    this.clients = clients;
    slots = new LockedSlots(other.slots);
    holders.putAll(other.holders);
    holders.replaceAll((_, holder) -> new Holder(holder));
    holders.values().forEach(holder -> byNumber.put(holder.number, holder));
    pagesByAccount.putAll(other.pagesByAccount);
    lastNumber = other.lastNumber;
    pages = other.pages;
    pagesOfGroups = other.pagesOfGroups;
    nowMillis = other.nowMillis;
  }

  /** The name of the client that has locked the object, unless that is nobody or this client. */
  public @Nullable String holderAgainst(long client, long id) {
    Holder holder = byNumber.get(slots.holderOf(id));
    return holder == null || holder.client == client || hasLapsed(holder)
        ? null
        : holder.owner.name();
  }

  /** The client that has locked the object, or 0. */
  public long clientOn(long id) {
    Holder holder = byNumber.get(slots.holderOf(id));
    return holder == null || hasLapsed(holder) ? 0 : holder.client;
  }

  public boolean isEmpty() {
    return holders.isEmpty();
  }

  /** Whether the client has locks that keep nobody out until they are renewed. */
  public boolean haveLapsed(long client) {
    return holders.get(client) instanceof Holder holder && hasLapsed(holder);
  }

  public boolean anyHaveLapsed() {
    return holders.values().stream().anyMatch(this::hasLapsed);
  }

  /** The part of {@link #pages} that is under lapsed locks of such owners. */
  public int lapsedPages(Predicate<Owner> owners) {
    return holders.values().stream()
        .filter(holder -> hasLapsed(holder) && owners.test(holder.owner))
        .mapToInt(holder -> holder.pages)
        .sum();
  }

  /** Whether the lock has excluded all others since it was granted. It may have lapsed. */
  public boolean stands(long client, long lock) {
    return holders.get(client) instanceof Holder holder && holder.locks.containsKey(lock);
  }

  /** The time on the log's clock from which the client's lease runs, if it has locks. */
  public OptionalLong leaseFromMillis(long client) {
    return holders.get(client) instanceof Holder holder
        ? OptionalLong.of(holder.heardMillis)
        : OptionalLong.empty();
  }

  /** Why the client cannot begin to hold locks now, or null. */
  public Reply.@Nullable Refused checkRoomForHolder(long client) {
    return clients.checkRoomForHolder(client);
  }

  public int objectsHeldBy(long client) {
    return holders.get(client) instanceof Holder holder ? holder.objects : 0;
  }

  /** The pages that all locks cover. A page counts once for each lock on it. */
  public int pages() {
    return pages;
  }

  /**
   * The part of {@link #pages} that all groups' members hold, if this is one, or else all others.
   */
  public int pagesBeside(Owner owner) {
    return owner.isInGroup() ? pagesOfGroups : pages - pagesOfGroups;
  }

  /** The part of {@link #pages} that counts against this owner. */
  public int pagesHeldBy(Owner owner) {
    return pagesByAccount.getOrDefault(accountOf(owner), 0);
  }

  /** The members of a group share their room for locks. */
  public static Owner accountOf(Owner owner) {
    return owner.isInGroup() ? new Owner("", owner.group()) : owner;
  }

  /** Ends each lock on an object that its holder's group may not change. */
  void keepWithin(Function<String, Rights> rightsOf) {
    for (Holder holder : List.copyOf(holders.values())) {
      if (holder.owner.isInGroup()) {
        RequestRights rights = new RequestRights(rightsOf.apply(holder.owner.group()));
        holder.locks.values().stream()
            .filter(lock -> rights.check(lock.objects(), Right.WRITE) != null)
            .toList()
            .forEach(lock -> remove(holder.client, lock.lock()));
      }
    }
  }

  void add(Command.Lock lock, long timeMillis) {
    Holder holder = holders.computeIfAbsent(lock.client(), this::begin);
    holder.heardMillis = timeMillis;
    holder.locks.put(lock.lock(), lock);
    holder.highestLock = Math.max(holder.highestLock, lock.lock());
    ObjectSet objects = lock.objects();
    slots.tidy(objects.pageCount());
    for (int i = 0; i < objects.pageCount(); i++) {
      long again = slots.add(holder.number, objects.page(i), objects.mask(i));
      for (; again != 0; again &= again - 1) {
        holder.overlaps.addTo(Ids.of(objects.page(i), Long.numberOfTrailingZeros(again)), 1);
      }
    }
    account(holder, objects.size(), objects.pageCount());
  }

  void remove(long client, long number) {
    clients.onLockEnded(client, number);
    if (number == Request.Unlock.ALL && holders.containsKey(client)) {
      end(client);
    } else if (holders.get(client) instanceof Holder holder
        && holder.locks.remove(number) instanceof Command.Lock lock) {
      ObjectSet objects = lock.objects();
      for (int i = 0; i < objects.pageCount(); i++) {
        slots.remove(
            holder.number, objects.page(i), release(holder, objects.page(i), objects.mask(i)));
      }
      account(holder, -objects.size(), -objects.pageCount());
      if (holder.locks.isEmpty()) {
        end(client);
      }
    }
  }

  void renew(long client, long timeMillis) {
    if (holders.get(client) instanceof Holder holder) {
      holder.heardMillis = timeMillis;
    }
  }

  /** Locks that have lapsed already get no more time, so that a dead client's do end. */
  void setGrace(long untilMillis) {
    for (Holder holder : holders.values()) {
      holder.graceMillis =
          isLeaseOver(holder) ? Math.min(holder.graceMillis, untilMillis) : untilMillis;
    }
    expire();
  }

  /** Ends the lapsed locks of others on objects that this client writes or locks. */
  void onUsed(long client, long[] ids) {
    for (long id : ids) {
      if (lapsedHolderOf(id) instanceof Holder holder && holder.client != client) {
        end(holder.client);
      }
    }
  }

  /** The same for a claim, which may share objects with the locks of its own holder. */
  void onClaimed(LongPredicate isOwnClient, long[] ids) {
    for (long id : ids) {
      if (lapsedHolderOf(id) instanceof Holder holder && !isOwnClient.test(holder.client)) {
        end(holder.client);
      }
    }
  }

  void advanceTo(long millis) {
    boolean sweeps = nowMillis / SWEEP_MILLIS != millis / SWEEP_MILLIS;
    nowMillis = millis;
    if (sweeps) {
      expire();
      slots.tidy(TIDIED_PAGES);
    }
  }

  List<Image> image() {
    return holders.values().stream()
        .map(
            holder ->
                new Image(
                    holder.client,
                    holder.heardMillis,
                    List.copyOf(holder.locks.values()),
                    holder.graceMillis))
        .toList();
  }

  private @Nullable Holder lapsedHolderOf(long id) {
    return byNumber.get(slots.holderOf(id)) instanceof Holder holder && hasLapsed(holder)
        ? holder
        : null;
  }

  private boolean isLeaseOver(Holder holder) {
    return holder.heardMillis + Limits.LOCK_LEASE_MILLIS < nowMillis;
  }

  private boolean hasLapsed(Holder holder) {
    return holder.graceMillis != 0 && isLeaseOver(holder);
  }

  private void expire() {
    holders.values().stream()
        .filter(holder -> isLeaseOver(holder) && holder.graceMillis < nowMillis)
        .toList()
        .forEach(holder -> end(holder.client));
  }

  private Holder begin(long client) {
    Holder holder = new Holder(++lastNumber, client, clients.ownerOf(client));
    byNumber.put(holder.number, holder);
    clients.setHoldsLocks(client, true);
    return holder;
  }

  private void end(long client) {
    Holder holder = Objects.requireNonNull(holders.remove(client));
    byNumber.remove(holder.number);
    if (!holder.locks.isEmpty()) {
      Collection<Command.Lock> locks = holder.locks.values();
      slots.end(holder.number, () -> locks.stream().map(Command.Lock::objects).iterator());
    }
    account(holder, -holder.objects, -holder.pages);
    clients.onLockEnded(client, holder.highestLock);
    clients.setHoldsLocks(client, false);
  }

  /** Takes one lock off each of these slots, and returns those that have none left. */
  private static long release(Holder holder, long page, long slots) {
    long freed = slots;
    for (long rest = holder.overlaps.isEmpty() ? 0 : slots; rest != 0; rest &= rest - 1) {
      long id = Ids.of(page, Long.numberOfTrailingZeros(rest));
      int others = holder.overlaps.remove(id);
      freed &= others == 0 ? -1 : ~Ids.bit(id);
      if (others > 1) {
        holder.overlaps.put(id, others - 1);
      }
    }
    return freed;
  }

  private void account(Holder holder, int objects, int added) {
    holder.objects += objects;
    holder.pages += added;
    pages += added;
    pagesOfGroups += holder.owner.isInGroup() ? added : 0;
    pagesByAccount.compute(
        accountOf(holder.owner),
        (_, held) -> {
          int sum = added + (held == null ? 0 : held);
          return sum == 0 ? null : sum;
        });
  }
}
