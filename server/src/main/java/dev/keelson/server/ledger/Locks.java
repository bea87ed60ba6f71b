package dev.keelson.server.ledger;

import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Limits;
import dev.keelson.server.wire.Command;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Explicit locks. A client's locks lapse together, on the log's clock, when it falls silent. */
public final class Locks {
  private static final long SWEEP_MILLIS = 250;

  /** A client's locks, and when it was last heard from. */
  public record Image(long client, long heardMillis, List<Command.Lock> locks) {}

  private static final class Holder {
    final Map<Long, Command.Lock> locks = new TreeMap<>();
    long heardMillis;
    int objects;
  }

  private final Map<Long, Holder> holders = new TreeMap<>();
  private final Long2ObjectOpenHashMap<List<Command.Lock>> byPage = new Long2ObjectOpenHashMap<>();
  private final Clients clients;
  private int lockedPages;

  Locks(List<Image> images, Clients clients) {
    this.clients = clients;
    images.forEach(image -> image.locks.forEach(lock -> add(lock, image.heardMillis)));
  }

  /** A lock on this object that is not the given client's, or null. */
  public Command.@Nullable Lock heldAgainst(long client, long id) {
    List<Command.Lock> locks = byPage.isEmpty() ? null : byPage.get(Ids.page(id));
    if (locks != null) {
      for (Command.Lock lock : locks) {
        if (lock.client() != client && lock.objects().contains(id)) {
          return lock;
        }
      }
    }
    return null;
  }

  public boolean stands(long client, long lock) {
    return holders.get(client) instanceof Holder holder && holder.locks.containsKey(lock);
  }

  public int objectsHeldBy(long client) {
    return holders.get(client) instanceof Holder holder ? holder.objects : 0;
  }

  /** A page counts once for each lock on it. */
  public int lockedPages() {
    return lockedPages;
  }

  void add(Command.Lock lock, long timeMillis) {
    Holder holder = holders.computeIfAbsent(lock.client(), _ -> new Holder());
    holder.heardMillis = timeMillis;
    holder.locks.put(lock.lock(), lock);
    holder.objects += lock.objects().size();
    lockedPages += lock.objects().pageCount();
    for (int i = 0; i < lock.objects().pageCount(); i++) {
      byPage.computeIfAbsent(lock.objects().page(i), _ -> new ArrayList<>(1)).add(lock);
    }
  }

  void remove(long client, long number) {
    clients.onLockEnded(client, number);
    if (holders.get(client) instanceof Holder holder
        && holder.locks.remove(number) instanceof Command.Lock lock) {
      holder.objects -= lock.objects().size();
      lockedPages -= lock.objects().pageCount();
      if (holder.locks.isEmpty()) {
        holders.remove(client);
      }
      for (int i = 0; i < lock.objects().pageCount(); i++) {
        List<Command.Lock> locks = byPage.get(lock.objects().page(i));
        locks.remove(lock);
        if (locks.isEmpty()) {
          byPage.remove(lock.objects().page(i));
        }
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
}
