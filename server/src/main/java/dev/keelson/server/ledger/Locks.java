package dev.keelson.server.ledger;

import dev.keelson.protocol.Limits;
import dev.keelson.protocol.Reply;
import dev.keelson.server.wire.Command;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Explicit locks. A client's locks expire together, on the log's clock, when it falls silent. */
public final class Locks {
  private static final long SWEEP_MILLIS = 250;

  /** A client's locks, and when it was last heard from. */
  public record Image(long client, long heardMillis, List<Command.Lock> locks) {}

  private static final class Holder {
    final String name;
    final Map<Long, Command.Lock> locks = new TreeMap<>();
    long heardMillis;
    int objects;

    Holder(String name) {
      this.name = name;
    }
  }

  private final Map<Long, Holder> holders = new TreeMap<>();
  private final LockedSlots slots = new LockedSlots();
  private final Map<String, Integer> pagesByName = new HashMap<>();
  private final Clients clients;
  private int pages;

  Locks(List<Image> images, Clients clients) {
    this.clients = clients;
    images.forEach(image -> image.locks.forEach(lock -> add(lock, image.heardMillis)));
  }

  /** The name of the client that has locked the object, unless that is nobody or this client. */
  public @Nullable String holderAgainst(long client, long id) {
    long holder = slots.holderOf(id);
    return holder == 0 || holder == client
        ? null
        : Objects.requireNonNull(holders.get(holder)).name;
  }

  public boolean stands(long client, long lock) {
    return holders.get(client) instanceof Holder holder && holder.locks.containsKey(lock);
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
    Holder holder =
        holders.computeIfAbsent(
            lock.client(),
            client -> new Holder(Objects.requireNonNullElse(clients.nameOf(client), "")));
    clients.setHoldsLocks(lock.client(), true);
    holder.heardMillis = timeMillis;
    holder.locks.put(lock.lock(), lock);
    slots.add(lock.client(), lock.objects());
    account(holder, lock, 1);
  }

  void remove(long client, long number) {
    clients.onLockEnded(client, number);
    if (holders.get(client) instanceof Holder holder
        && holder.locks.remove(number) instanceof Command.Lock lock) {
      slots.remove(client, lock.objects());
      account(holder, lock, -1);
      if (holder.locks.isEmpty()) {
        holders.remove(client);
        clients.setHoldsLocks(client, false);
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
      holders.values().stream()
          .filter(holder -> holder.heardMillis + Limits.LOCK_LEASE_MILLIS < toMillis)
          .flatMap(holder -> holder.locks.values().stream())
          .toList()
          .forEach(lock -> remove(lock.client(), lock.lock()));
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

  private void account(Holder holder, Command.Lock lock, int sign) {
    int added = sign * lock.objects().pageCount();
    holder.objects += sign * lock.objects().size();
    pages += added;
    pagesByName.merge(holder.name, added, (held, more) -> held + more == 0 ? null : held + more);
  }
}
