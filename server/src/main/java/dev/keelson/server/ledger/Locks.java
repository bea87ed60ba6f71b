package dev.keelson.server.ledger;

import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.ObjectSet;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import dev.keelson.server.wire.Command;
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
import org.jspecify.annotations.Nullable;

/** Explicit locks. A client's locks expire together, on the log's clock, when it falls silent. */
public final class Locks {
  private static final long SWEEP_MILLIS = 250;
  private static final int TIDIED_PAGES = 10_000;

  /** A client's locks, and when it was last heard from. */
  public record Image(long client, long heardMillis, List<Command.Lock> locks) {
    Image sorted() {
      return new Image(
          client,
          heardMillis,
          locks.stream().sorted(Comparator.comparingLong(Command.Lock::lock)).toList());
    }
  }

  /** A client, from its first lock until it has none. */
  private static final class Holder {
    final long number;
    final String name;
    final Long2ObjectLinkedOpenHashMap<Command.Lock> locks;

    /** By object, how many of its locks cover it besides the first. */
    final Long2IntOpenHashMap overlaps;

    long highestLock;

    /** When it is last known to have been alive. It is never after the log's time. */
    long heardMillis;

    int objects;
    int pages;

    Holder(long number, String name) {
      this.number = number;
      this.name = name;
      locks = new Long2ObjectLinkedOpenHashMap<>(1);
      overlaps = new Long2IntOpenHashMap(0);
    }

    Holder(Holder other) {
      number = other.number;
      name = other.name;
      locks = other.locks.clone();
      overlaps = other.overlaps.clone();
      highestLock = other.highestLock;
      heardMillis = other.heardMillis;
      objects = other.objects;
      pages = other.pages;
    }
  }

  private final NavigableMap<Long, Holder> holders = new TreeMap<>();
  private final Long2ObjectOpenHashMap<Holder> byNumber = new Long2ObjectOpenHashMap<>();
  private final Map<String, Integer> pagesByName = new HashMap<>();
  private final LockedSlots slots;
  private final ClientOutcomes clients;
  private long lastNumber;
  private int pages;

  Locks(List<Image> images, ClientOutcomes clients) {
    this.clients = clients;
    slots = new LockedSlots();
    images.forEach(image -> image.locks.forEach(lock -> add(lock, image.heardMillis)));
  }

  Locks(Locks other, ClientOutcomes clients) {
    this.clients = clients;
    slots = new LockedSlots(other.slots);
    holders.putAll(other.holders);
    holders.replaceAll((_, holder) -> new Holder(holder));
    holders.values().forEach(holder -> byNumber.put(holder.number, holder));
    pagesByName.putAll(other.pagesByName);
    lastNumber = other.lastNumber;
    pages = other.pages;
  }

  /** The name of the client that has locked the object, unless that is nobody or this client. */
  public @Nullable String holderAgainst(long client, long id) {
    Holder holder = byNumber.get(slots.holderOf(id));
    return holder == null || holder.equals(holders.get(client)) ? null : holder.name;
  }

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

  /** The part of {@link #pages} that the clients with this name hold. */
  public int pagesHeldBy(String name) {
    return pagesByName.getOrDefault(name, 0);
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

  void onTimePassed(long fromMillis, long toMillis) {
    if (fromMillis / SWEEP_MILLIS != toMillis / SWEEP_MILLIS) {
      holders.entrySet().stream()
          .filter(entry -> entry.getValue().heardMillis + Limits.LOCK_LEASE_MILLIS < toMillis)
          .map(Map.Entry::getKey)
          .toList()
          .forEach(this::end);
      slots.tidy(TIDIED_PAGES);
    }
  }

  List<Image> image() {
    return holders.entrySet().stream()
        .map(
            e ->
                new Image(
                    e.getKey(), e.getValue().heardMillis, List.copyOf(e.getValue().locks.values())))
        .toList();
  }

  private Holder begin(long client) {
    Holder holder =
        new Holder(++lastNumber, Objects.requireNonNullElse(clients.nameOf(client), ""));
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
    pagesByName.compute(
        holder.name,
        (_, held) -> {
          int sum = added + (held == null ? 0 : held);
          return sum == 0 ? null : sum;
        });
  }
}
