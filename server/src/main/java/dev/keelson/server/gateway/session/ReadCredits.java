package dev.keelson.server.gateway.session;

import dev.keelson.protocol.Limits;
import dev.keelson.protocol.PageQuery;
import dev.keelson.protocol.Reply;
import dev.keelson.server.flow.Credits;
import dev.keelson.server.flow.Credits.Claim;
import dev.keelson.server.limits.GatewayLimits;
import dev.keelson.server.support.AgentContext;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The flow control of fetches and scans. An answer leaves only under credit for its size, which is
 * held until the socket has taken it. So a session's reads go at the pace of its connection.
 *
 * <p>Nobody knows an answer's size before the shards are read. A read that looks small starts at
 * once, and a larger one waits for credit for its likely size. If it then proves larger than its
 * credit, what it has is dropped, and it waits for the true size and starts again.
 */
public final class ReadCredits {

  /** A read that takes longer may be waiting for a dead shard, so its credit goes to others. */
  private static final long EXPIRY_MICROS = 250_000;

  private static final int LIKELY_OBJECT_BYTES = 2 << 10;

  public interface Answerer {
    void answer(Session session, long call, Reply reply);
  }

  /** One session's credit. */
  static final class Account {
    private final Credits.Account credit;
    private int waiting;

    /** The credit of its bulk answers, some of which the socket has taken by now. */
    private final List<Claim> answered = new ArrayList<>(0);

    private Account(Credits.Account credit) {
      this.credit = credit;
    }

    private long unsentBytes() {
      answered.removeIf(claim -> !claim.isHeld());
      return answered.stream().mapToLong(Claim::bytes).sum();
    }
  }

  private final AgentContext context;
  private final Answerer answerer;
  private final Credits credits;

  /** The bulk reads that have started, until the step after they end or expire. */
  private final List<Read> window = new ArrayList<>();

  private long windowBytes;
  private int waiting;

  public ReadCredits(AgentContext context, Answerer answerer) {
    this.context = context;
    this.answerer = answerer;
    long bytes = context.tuning().stagedBytes() / 2;
    credits =
        new Credits(
            new Credits.Limit(bytes / 4, GatewayLimits.READ_CREDIT_BYTES_PER_SESSION / 4),
            new Credits.Limit(bytes, GatewayLimits.READ_CREDIT_BYTES_PER_SESSION));
  }

  /** A generous guess at the values that answer these queries. */
  public static long likelyBytes(List<PageQuery> queries) {
    long bytes = 0;
    for (PageQuery query : queries) {
      long objects = query.since() == 0 ? Long.bitCount(query.mask()) : 1;
      bytes += Math.min(objects * LIKELY_OBJECT_BYTES, Limits.PAGE_FILL_BYTES);
    }
    return bytes;
  }

  /** Whether another session's read is waiting for credit. */
  public boolean holdsUpOthersThan(Session session) {
    int own = session.readCredit == null ? 0 : session.readCredit.waiting;
    return windowBytes >= GatewayLimits.READ_WINDOW_BYTES && waiting > own;
  }

  public void step() {
    if (!window.isEmpty()) {
      window.removeIf(Read::leavesWindow);
    }
    credits.grant(() -> windowBytes < GatewayLimits.READ_WINDOW_BYTES);
    if (credits.isContended() && window.stream().anyMatch(read -> read.credit == null)) {
      context.wakeBy(context.now());
    }
  }

  /** The credit of one call, which must end in {@link #answer}. */
  public final class Read {
    private final Session session;
    private final long call;
    private final Account account;
    private @Nullable Claim credit;

    /** What it was last granted. That stands even if the credit has expired. */
    private long grantedBytes;

    private boolean isAnswered;
    private long placeBytes;
    private long startMicros;

    public Read(Session session, long call) {
      this.session = session;
      this.call = call;
      if (session.readCredit == null) {
        session.readCredit = new Account(credits.newAccount());
      }
      account = session.readCredit;
    }

    /** The most bytes of values that a replica may send. A page can be a little over full. */
    public long limitBytes() {
      return Limits.isBulk(grantedBytes) ? grantedBytes * 5 / 4 : Limits.BULK_BYTES;
    }

    public boolean isAnswered() {
      return isAnswered;
    }

    /** Runs the work now if it is small or has its credit, and otherwise when that comes. */
    public void start(long likelyBytes, Runnable work) {
      if (grantedBytes > 0 || !Limits.isBulk(likelyBytes)) {
        work.run();
      } else {
        startAgain(likelyBytes, work);
      }
    }

    /** Gives up any credit, and runs the work once there is credit for this much. */
    public void startAgain(long bytes, Runnable work) {
      release();
      if (account.waiting >= GatewayLimits.MAX_WAITING_READS_PER_SESSION) {
        answer(
            new Reply.Refused(Reply.Reason.OVERLOADED, "This client has too many reads waiting"));
        return;
      }
      account.waiting++;
      waiting++;
      grantedBytes = Math.clamp(bytes, 1, GatewayLimits.MAX_READ_ANSWER_BYTES);
      credit = account.credit.await(grantedBytes, () -> onGranted(work));
    }

    /** Whether an answer with this much in values may leave. If not, the read must start again. */
    public boolean covers(long valueBytes) {
      long bytes = Math.min(valueBytes, GatewayLimits.MAX_READ_ANSWER_BYTES);
      // A read whose credit has expired must not add to what its client has yet to take.
      boolean expired = grantedBytes > 0 && credit == null;
      if (bytes > limitBytes()
          || (expired && account.unsentBytes() >= GatewayLimits.READ_CREDIT_BYTES_PER_SESSION)) {
        return false;
      }
      release();
      credit = grantedBytes > 0 ? account.credit.take(bytes) : account.credit.tryTake(bytes);
      return credit != null;
    }

    public void answer(Reply reply) {
      isAnswered = true;
      answerer.answer(session, call, reply);
      if (credit != null) {
        session.link.releaseWhenSent(credit);
        if (credit.isHeld() && Limits.isBulk(credit.bytes())) {
          account.answered.removeIf(claim -> !claim.isHeld());
          account.answered.add(credit);
        }
        credit = null;
      }
    }

    private void onGranted(Runnable work) {
      account.waiting--;
      waiting--;
      if (session.closed) {
        release();
        return;
      } else if (Limits.isBulk(grantedBytes)) {
        if (placeBytes == 0) {
          window.add(this);
        }
        windowBytes += grantedBytes;
        placeBytes += grantedBytes;
        startMicros = context.now();
      }
      work.run();
    }

    private boolean leavesWindow() {
      if (credit != null && credit.isHeld()) {
        if (context.now() < startMicros + EXPIRY_MICROS) {
          return false;
        }
        release();
      }
      windowBytes -= placeBytes;
      placeBytes = 0;
      return true;
    }

    private void release() {
      if (credit != null) {
        credit.release();
        credit = null;
      }
    }
  }
}
