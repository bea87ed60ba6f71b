package dev.keelson.server.flow;

import dev.keelson.protocol.Limits;
import dev.keelson.protocol.QueueOrder;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A budget of bytes that senders claim before they send. It belongs to one thread.
 *
 * <p>Small claims and bulk claims have separate budgets, so neither kind waits for the other.
 * Within each, an account may hold only its share, and accounts that wait take turns. One that has
 * just begun to ask is served ahead of those with a standing backlog, on every second turn, as in
 * FQ-CoDel. The claim whose turn it is keeps it until it fits, so no size starves. A claim larger
 * than a limit is granted when nothing else counts against that limit. Credits that have a clock
 * serve the newest first while senders give up waiting ({@link QueueOrder}).
 *
 * <p>Releasing a claim runs no callback. The owner calls {@link #grant} when it is ready for them.
 */
public final class Credits {
  /** The most bytes that all accounts may hold, and that one may. */
  public record Limit(long total, long share) {}

  /** An account counts as a newcomer until it has been granted this much without a pause. */
  private static final long NEWCOMER_BYTES = 4 << 20;

  private final Budget small;
  private final Budget bulk;

  public Credits(Limit small, Limit bulk) {
    this(small, bulk, () -> 0);
  }

  public Credits(Limit small, Limit bulk, LongSupplier clock) {
    this.small = new Budget(small, clock);
    this.bulk = new Budget(bulk, clock);
  }

  public Account newAccount() {
    return new Account();
  }

  public long usedBytes() {
    return small.used + bulk.used;
  }

  public int waitingClaims() {
    return small.waitingClaims + bulk.waitingClaims;
  }

  /** Whether claims wait for a budget as a whole, and not only for their accounts' shares. */
  public boolean isContended() {
    return small.hasQueue() || bulk.hasQueue();
  }

  /** Grants the waiting claims that now fit, and runs their callbacks. */
  public void grant() {
    grant(() -> true);
  }

  /** Like {@link #grant()}, but bulk claims are granted only while the condition holds. */
  public void grant(BooleanSupplier mayGrantBulk) {
    while (small.grantNext(_ -> true)
        || (mayGrantBulk.getAsBoolean() && bulk.grantNext(_ -> true))) {
      // A callback may release or claim in either budget.
    }
  }

  /** Grants bulk claims, and passes over the accounts that may not have a turn now. */
  public void grantBulkTo(Predicate<Account> mayHaveTurn) {
    while (bulk.grantNext(mayHaveTurn)) {
      // Each grant may change who else may.
    }
  }

  /** One sender's claims. */
  public final class Account {
    private final Holding smallHolding = new Holding(this, small);
    private final Holding bulkHolding = new Holding(this, bulk);

    public long heldBytes() {
      return smallHolding.held + bulkHolding.held;
    }

    /** The largest claim that is within the limits now, whoever waits. */
    public long room() {
      long bulkRoom = bulkHolding.room();
      return Limits.isBulk(bulkRoom) ? bulkRoom : Math.min(smallHolding.room(), Limits.BULK_BYTES);
    }

    /** Takes credit whether or not there is room, for bytes that are already here. */
    public Claim take(long bytes) {
      Claim claim = new Claim(holdingFor(bytes), bytes);
      claim.hold();
      return claim;
    }

    /** Takes credit if it fits and passes nobody who waits. */
    public @Nullable Claim tryTake(long bytes) {
      return holdingFor(bytes).hasSpare(bytes) ? take(bytes) : null;
    }

    /** Queues a claim, whose callback a later {@link #grant} runs. */
    public Claim await(long bytes, Runnable onGranted) {
      Claim claim = new Claim(holdingFor(bytes), bytes);
      claim.onGranted = onGranted;
      claim.askedAt = claim.holding.budget.clock.getAsLong();
      claim.holding.enqueue(claim);
      return claim;
    }

    private Holding holdingFor(long bytes) {
      return Limits.isBulk(bytes) ? bulkHolding : smallHolding;
    }
  }

  /** Credit that is awaited, then held, then released. */
  public static final class Claim {
    private final Holding holding;
    private final long bytes;
    private @Nullable Runnable onGranted;
    private long askedAt;
    private boolean held;

    private Claim(Holding holding, long bytes) {
      this.holding = holding;
      this.bytes = bytes;
    }

    public long bytes() {
      return bytes;
    }

    public boolean isHeld() {
      return held;
    }

    /** Like {@link Credits#isContended}, for the budget that this claim is in. */
    public boolean isContended() {
      return holding.budget.hasQueue();
    }

    /** Gives the credit back, or stops waiting for it. Doing so again has no effect. */
    public void release() {
      if (held) {
        held = false;
        holding.add(-bytes);
        holding.offerTurn();
      } else if (onGranted != null) {
        onGranted = null;
        holding.waiting.remove(this);
        holding.budget.waitingClaims--;
        holding.budget.order.onGaveUp(askedAt, holding.budget.clock.getAsLong());
        holding.offerTurn();
      }
    }

    private void hold() {
      held = true;
      onGranted = null;
      holding.add(bytes);
    }
  }

  /** One account's part in one budget. */
  private static final class Holding {
    final Account account;
    final Budget budget;
    final ArrayDeque<Claim> waiting = new ArrayDeque<>(0);
    long held;

    /** What it has been granted since it was last idle. */
    long served;

    boolean hasTurn;

    Holding(Account account, Budget budget) {
      this.account = account;
      this.budget = budget;
    }

    long room() {
      long free = budget.limit.total - budget.used;
      return held == 0 ? free : Math.min(free, budget.limit.share - held);
    }

    boolean hasSpare(long bytes) {
      return waiting.isEmpty() && !budget.hasQueue() && fits(bytes) && budget.fits(bytes);
    }

    void enqueue(Claim claim) {
      if (held == 0 && waiting.isEmpty()) {
        served = 0;
      }
      waiting.add(claim);
      budget.waitingClaims++;
      offerTurn();
    }

    void add(long bytes) {
      held += bytes;
      budget.used += bytes;
    }

    void offerTurn() {
      if (!hasTurn && wantsTurn()) {
        hasTurn = true;
        (served < NEWCOMER_BYTES ? budget.newcomers : budget.backlogged).add(this);
      }
    }

    boolean wantsTurn() {
      return !waiting.isEmpty() && fits(nextClaim().bytes);
    }

    Claim nextClaim() {
      return budget.isNewestFirst() ? waiting.getLast() : waiting.getFirst();
    }

    private boolean fits(long bytes) {
      return held == 0 || held + bytes <= budget.limit.share;
    }
  }

  private static final class Budget {
    final Limit limit;
    final LongSupplier clock;
    final QueueOrder order = new QueueOrder();
    final ArrayDeque<Holding> newcomers = new ArrayDeque<>();
    final ArrayDeque<Holding> backlogged = new ArrayDeque<>();
    long used;
    int waitingClaims;

    /** Whose turn it is, once that has been chosen. */
    private @Nullable Holding next;

    private boolean newcomerWasLast;

    Budget(Limit limit, LongSupplier clock) {
      this.limit = limit;
      this.clock = clock;
    }

    boolean isNewestFirst() {
      return order.isNewestFirst(clock.getAsLong());
    }

    boolean fits(long bytes) {
      return used == 0 || used + bytes <= limit.total;
    }

    boolean hasQueue() {
      return next != null || !newcomers.isEmpty() || !backlogged.isEmpty();
    }

    private @Nullable Holding take(ArrayDeque<Holding> queue, Predicate<Account> mayHaveTurn) {
      Iterator<Holding> each = isNewestFirst() ? queue.descendingIterator() : queue.iterator();
      while (each.hasNext()) {
        Holding holding = each.next();
        if (mayHaveTurn.test(holding.account)) {
          each.remove();
          return holding;
        }
      }
      return null;
    }

    /** Returns false if there is nothing more to do for now. */
    boolean grantNext(Predicate<Account> mayHaveTurn) {
      if (next == null && hasQueue()) {
        next = take(newcomerWasLast ? backlogged : newcomers, mayHaveTurn);
        if (next != null) {
          newcomerWasLast = !newcomerWasLast;
        } else {
          next = take(newcomerWasLast ? newcomers : backlogged, mayHaveTurn);
        }
      }
      Holding holding = next;
      if (holding == null) {
        return false;
      }
      Claim claim = holding.wantsTurn() ? holding.nextClaim() : null;
      if (claim != null && !fits(claim.bytes)) {
        return false;
      }
      next = null;
      holding.hasTurn = false;
      if (claim != null) {
        holding.waiting.remove(claim);
        Runnable onGranted = Objects.requireNonNull(claim.onGranted);
        waitingClaims--;
        claim.hold();
        holding.served += claim.bytes;
        holding.offerTurn();
        onGranted.run();
      }
      return true;
    }
  }
}
