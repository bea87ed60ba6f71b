package dev.keelson.client.internal.cache;

import dev.keelson.protocol.Ids;
import dev.keelson.protocol.PageImage;
import dev.keelson.protocol.Version;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;

/**
 * Decides, page by page, between having changes pushed and pulling them. A pushed page costs its
 * changes, whether or not they are read. A pulled page costs nothing until it is read, and then a
 * fetch of what has changed, after which it is pushed again.
 *
 * <p>A page is pulled once its changes since its last read cost enough: soon if it is <i>busy</i>,
 * and after a long time if it is merely <i>cold</i>. One that its gateway calls busy is pulled as
 * soon as no transaction uses it, before it has cost anything. Nothing here bears on what a read
 * returns.
 *
 * <p>Time is the cache's clock, which counts transactions. Guarded by the client's lock.
 */
public final class PullPolicy {
  /** What a change costs beside its value, in bytes and in the work at both ends. */
  private static final int CHANGE_BYTES = 32;

  /** A page is busy if its changes come to its own weight in this many transactions. */
  private static final int BUSY_TRANSACTIONS = 64;

  /** It shows that by changes of this share of its weight, from this many commits, at the least. */
  private static final int BUSY_SHARE = 8;

  private static final int BUSY_COMMITS = 3;

  /** Two commits are enough if they come soon, and change this many objects each. */
  private static final int SWEEPING_SLOTS = 4;

  /** So few hot objects make no page busy, since their values are pulled one by one already. */
  private static final int FEW_OBJECTS = 2;

  /** Less than this is not worth a fetch, however small the page. */
  private static final int BUSY_BYTES = 1024;

  /**
   * A page's patience rises each time that pushing proves right, and falls with each pull that
   * does. Each step doubles the bytes that make it busy, and adds {@link #PATIENT_COMMITS}.
   */
  private static final int MAX_PATIENCE = 3;

  private static final int PATIENT_COMMITS = 3;

  static final int COLD_TRANSACTIONS = 128;

  /**
   * A cold page is pulled after this many answers with changes. One that many hold is likelier to
   * be read again and cheaper to follow, so it stays until its changes come to its weight.
   */
  private static final int COLD_ANSWERS = 8;

  private static final int MAX_REMEMBERED = 512;

  /** What has been pushed for one page since it was last read or fetched. */
  static final class Unread {
    private long since = Long.MIN_VALUE;
    private long lastAnswer;
    private long bytes;
    private long changedSlots;

    /** Bit {@code number % 64} is set for each commit. */
    private long commits;

    private int answers;
    private boolean hasHotObject;
    private int patience;

    /** Whether a change has come as a difference, which shows that many hold the page. */
    private boolean isShared;

    /** A page that has been read again before its first change begins with some patience. */
    private Unread(Page page) {
      addPatience(page.uses - 1);
    }

    private void addPatience(int steps) {
      patience = Math.clamp(patience + steps, 0, MAX_PATIENCE);
    }

    long changedSlots() {
      return changedSlots;
    }

    private void restart(long clock) {
      since = clock;
      bytes = 0;
      changedSlots = 0;
      commits = 0;
      answers = 0;
      hasHotObject = false;
    }
  }

  /** A transaction, whose pages stay pushed while it commits and between its attempts. */
  public final class Use implements AutoCloseable {
    private final long clock;

    private Use(long clock) {
      this.clock = clock;
    }

    /** Needs no lock, and does nothing the second time. */
    @Override
    public void close() {
      synchronized (uses) {
        uses.remove(this);
      }
    }
  }

  private record Pulled(long page, long lastRead) {}

  /** The pages that have lately become pulled, the oldest first. */
  private final ArrayDeque<Pulled> remembered = new ArrayDeque<>();

  /** The pushed pages that were busy when they came, with the clock then. */
  private final Map<Long, Long> knownBusy = new LinkedHashMap<>();

  /** The calls of {@code read} and {@code update} that are under way. Guarded by itself. */
  private final List<Use> uses = new ArrayList<>();

  /** Tells when to pull a changed page whatever its changes cost. */
  final BooleanSupplier isForced;

  PullPolicy(BooleanSupplier isForced) {
    this.isForced = isForced;
  }

  /** Begins a transaction whose first attempt will have at least this clock. Needs no lock. */
  Use beginUse(long clock) {
    Use use = new Use(clock);
    synchronized (uses) {
      uses.removeIf(other -> isLong(other.clock, clock));
      uses.add(use);
    }
    return use;
  }

  /** Whether a transaction or view that is not long may have fetched or read the page. */
  boolean isInUse(Page page, long clock, Collection<Cache.Reader> readers) {
    long usedAt = Math.max(page.lastUsed, knownBusy.getOrDefault(page.id, 0L));
    for (Cache.Reader reader : readers) {
      if (reader.clock() <= usedAt && !isLong(reader.clock(), clock)) {
        return true;
      }
    }
    synchronized (uses) {
      for (Use use : uses) {
        if (use.clock <= usedAt && !isLong(use.clock, clock)) {
          return !isForced.getAsBoolean();
        }
      }
    }
    return false;
  }

  private static boolean isLong(long beganAt, long clock) {
    return clock - beganAt > COLD_TRANSACTIONS;
  }

  /** Offers each page that is known to be busy, until the taker says that it is done with it. */
  void offerBusyPages(LongPredicate isDone) {
    if (!knownBusy.isEmpty()) {
      knownBusy.keySet().removeIf(isDone::test);
    }
  }

  /** Tells of the pages that were last read together with this pulled one, and then pulled too. */
  public void forEachReadWith(Page page, LongConsumer told) {
    for (Pulled own : remembered.reversed()) {
      if (own.page == page.id) {
        for (Pulled other : remembered) {
          if (other.lastRead == own.lastRead && other.page != page.id) {
            told.accept(other.page);
          }
        }
        return;
      }
    }
  }

  /** Counts a change that came with the answer which moves the cache to this number. */
  void onPushed(Page page, Version version, boolean isHot, long through) {
    if (page.unread == null) {
      page.unread = new Unread(page);
    }
    Unread unread = page.unread;
    if (page.lastUsed > unread.since) {
      unread.addPatience(unread.commits == 0 ? 0 : 1);
      unread.restart(page.lastUsed);
    }
    // A value that did not come costs a fetch, as a pull would.
    boolean isOwed = version.kind() == Version.Kind.WITHHELD;
    unread.bytes +=
        CHANGE_BYTES
            + (isOwed ? bytesOf(page) / Long.bitCount(page.known()) : version.bytes().length);
    unread.changedSlots |= Ids.bit(version.id());
    unread.commits |= 1L << version.number();
    unread.hasHotObject |= isHot;
    unread.answers += unread.lastAnswer == through ? 0 : 1;
    unread.lastAnswer = through;
    unread.isShared |= version.kind() == Version.Kind.DELTA;
  }

  boolean shouldPull(Page page, long clock) {
    if (!(page.unread instanceof Unread unread)) {
      return false;
    } else if (isForced.getAsBoolean()) {
      return true;
    }
    long age = clock - Math.max(unread.since, page.lastUsed);
    if (age > COLD_TRANSACTIONS) {
      return unread.isShared ? unread.bytes >= bytesOf(page) : unread.answers >= COLD_ANSWERS;
    }
    // One that every transaction reads stays, unless the client has done nothing for long.
    if (age <= 0 && unread.answers < 2 * COLD_ANSWERS) {
      return false;
    }
    int commits = Long.bitCount(unread.commits);
    if (commits > 1
        && age <= BUSY_TRANSACTIONS / BUSY_SHARE
        && Long.bitCount(unread.changedSlots) >= Math.min(SWEEPING_SLOTS * commits, Ids.SLOTS / 2)
        && unread.bytes >= BUSY_BYTES) {
      return true;
    }
    return commits >= BUSY_COMMITS + PATIENT_COMMITS * unread.patience
        && !(unread.hasHotObject && Long.bitCount(unread.changedSlots) <= FEW_OBJECTS)
        && unread.bytes >= Math.max(BUSY_BYTES, bytesOf(page) / BUSY_SHARE) << unread.patience
        && unread.bytes >= bytesOf(page) * age / BUSY_TRANSACTIONS;
  }

  /** The client's own changes cost nothing. */
  void onWritten(Page page) {
    if (page.unread instanceof Unread unread) {
      unread.restart(unread.since);
    }
  }

  void onPulled(Page page) {
    remembered.add(new Pulled(page.id, page.lastUsed));
    if (remembered.size() > MAX_REMEMBERED) {
      remembered.removeFirst();
    }
  }

  /** A fetch has had the page tracked. It still counts as pulled if it was. */
  void onTracked(Page page, PageImage image, long clock) {
    int changed = image.versions().size();
    if (page.pulled && page.unread instanceof Unread unread) {
      boolean saved = 2 * changed > Long.bitCount(unread.changedSlots);
      unread.addPatience(saved ? -1 : 1);
      unread.restart(clock);
    }
    // A pull that brings little shows that the page is read about as often as it changes.
    if (image.busy()
        && changed * BUSY_SHARE >= Long.bitCount(page.known())
        && knownBusy.size() < MAX_REMEMBERED) {
      knownBusy.put(page.id, clock);
    }
  }

  private static long bytesOf(Page page) {
    return page.weight() - page.decodedBytes();
  }
}
