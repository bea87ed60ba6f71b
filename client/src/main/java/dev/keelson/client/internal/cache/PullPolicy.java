package dev.keelson.client.internal.cache;

import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Version;
import java.util.ArrayDeque;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;

/**
 * Decides, page by page, between having changes pushed and pulling them. A pushed page costs its
 * changes, whether or not they are read. A pulled page costs nothing until it is read, and then a
 * fetch of what has changed, after which it is pushed again.
 *
 * <p>A page is pulled once its changes since its last read cost enough: soon if it is <i>busy</i>,
 * and after a long time if it is merely <i>cold</i>. Nothing here bears on what a read returns.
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

  /** A transaction may need its pages for this many round trips after its last read. */
  private static final int TRIPS_IN_USE = 2;

  private static final double TRIP_WEIGHT = 1.0 / 16;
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

  private record Pulled(long page, long lastRead) {}

  /** The pages that have lately become pulled, the oldest first. */
  private final ArrayDeque<Pulled> remembered = new ArrayDeque<>();

  /** How many transactions begin during a round trip, on average. */
  private double transactionsATrip;

  /** Tells when to pull a changed page whatever its changes cost. */
  final BooleanSupplier isForced;

  PullPolicy(BooleanSupplier isForced) {
    this.isForced = isForced;
  }

  /** Is told how many transactions began during a call. A hint that needs no lock. */
  public void onRoundTrip(long transactions) {
    transactionsATrip += TRIP_WEIGHT * (transactions - transactionsATrip);
  }

  /** Tells of the pages that were last read together with this pulled one, and then pulled too. */
  public void forEachReadWith(Page page, LongConsumer told) {
    if (page.unread instanceof Unread unread) {
      for (Pulled other : remembered) {
        if (other.lastRead == unread.since && other.page != page.id) {
          told.accept(other.page);
        }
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
    // Its last reader may still be committing, unless the client has done nothing for long.
    if (age <= TRIPS_IN_USE * transactionsATrip && unread.answers < 2 * COLD_ANSWERS) {
      return false;
    }
    return Long.bitCount(unread.commits) >= BUSY_COMMITS + PATIENT_COMMITS * unread.patience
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
    if (page.unread instanceof Unread unread) {
      remembered.add(new Pulled(page.id, unread.since));
    }
    if (remembered.size() > MAX_REMEMBERED) {
      remembered.removeFirst();
    }
  }

  /** A pulled page is tracked again, after a fetch that found this many objects changed. */
  void onPushedAgain(Page page, int changed, long clock) {
    if (page.unread instanceof Unread unread) {
      boolean saved = 2 * changed > Long.bitCount(unread.changedSlots);
      unread.addPatience(saved ? -1 : 1);
      unread.restart(clock);
    }
  }

  private static long bytesOf(Page page) {
    return page.weight() - page.decodedBytes();
  }
}
