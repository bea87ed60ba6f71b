package dev.keelson.server.wire;

import static dev.keelson.protocol.FormatVersion.V0_5;
import static dev.keelson.protocol.FormatVersion.V0_6;
import static dev.keelson.protocol.FormatVersion.V0_7;
import static dev.keelson.protocol.FormatVersion.V0_8;

import dev.keelson.protocol.Areas;
import dev.keelson.protocol.ObjectSet;
import dev.keelson.protocol.ReleaseNumber;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Since;
import dev.keelson.protocol.SiteAddress;
import dev.keelson.protocol.Tag;
import dev.keelson.protocol.TxId;
import dev.keelson.protocol.Undoes;
import dev.keelson.protocol.Write;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A decision of the sequencer. Every node applies the same ones in the same order. */
public sealed interface Command {
  /**
   * Commits a transaction with the next commit number. Both id arrays ascend.
   *
   * @param kibibytes the weight of what was staged, which tells a replica how long to wait for it
   * @param lockOwner the incarnation that holds its client's locks, or 0 if that is the id's
   * @param wholes see {@link dev.keelson.protocol.Request.Commit}
   */
  @Tag(1)
  record Commit(
      TxId id,
      long stageKey,
      int kibibytes,
      long[] written,
      long[] deleted,
      @Since(V0_6) long lockOwner,
      @Since(V0_6) long[] wholes)
      implements Command {
    public Commit(TxId id, long stageKey, int kibibytes, long[] written, long[] deleted) {
      this(id, stageKey, kibibytes, written, deleted, 0, new long[0]);
    }

    /** How many ids it lists, which is what its size in the log depends on. */
    public int idCount() {
      return written.length + deleted.length + wholes.length;
    }
  }

  /**
   * The writes of the commit that comes next, in place of staged ones.
   *
   * @param kept whether they stay in the log until their shards have checkpointed them. They need
   *     not if the voters are the replicas, a majority of which then has them.
   */
  @Tag(20)
  record Writes(List<Write> writes, boolean kept) implements Command {}

  /**
   * Makes a transaction certain to commit. Its {@link Commit} follows in a later batch, or at the
   * start of the next term.
   *
   * @param writes empty if they are staged
   */
  @Tag(21)
  record Defer(
      Commit commit,
      List<Write> writes,
      String message,
      @Since(V0_7) List<String> edits,
      @Since(V0_8) @Nullable Undoes undoes)
      implements Command {}

  /** This transaction, and those before it in its lane, will never commit. */
  @Tag(2)
  record Fence(TxId id) implements Command {}

  @Tag(3)
  record Register(long client, String name, @Since(V0_7) String group, @Since(V0_7) String key)
      implements Command {
    public Register(long client, String name) {
      this(client, name, "", "");
    }
  }

  /** Replaces all areas. */
  @Tag(230)
  @Since(V0_7)
  record SetAreas(Areas areas) implements Command {}

  /** Opens a leader's term with a random name for the history that follows. */
  @Tag(4)
  record Epoch(long epoch) implements Command {}

  /** The shard's pages below this number are in use. */
  @Tag(5)
  record Allocate(int shard, long nextPage) implements Command {}

  @Tag(6)
  record Lock(long client, long lock, ObjectSet objects) implements Command {}

  @Tag(7)
  record Unlock(long client, long lock) implements Command {}

  /** These clients' leases run from this batch's time. Only releases up to 0.4.0 logged it. */
  @Tag(8)
  record Renew(long[] clients) implements Command {}

  /** Each client's lease runs from that time on the log's clock. One follows every {@link Lock}. */
  @Tag(47)
  @Since(V0_5)
  record Lease(long[] clients, long[] fromMillis) implements Command {}

  /**
   * Present locks whose leases run out before this time on the log's clock lapse, and end only then
   * or when somebody else uses their objects. A time of 0 ends all that have lapsed.
   */
  @Tag(48)
  @Since(V0_5)
  record LockGrace(long untilMillis) implements Command {}

  /** By shard, a number up to which a majority has checkpointed, and its size. */
  @Tag(9)
  record Settle(long[] floors, long[] bytes) implements Command {}

  /** Sets a shard's replay window: the decisions that are kept even below its floor. */
  @Tag(171)
  @Since(V0_6)
  record KeepDecisions(int shard, long after, long through) implements Command {}

  @Tag(10)
  record Rearrange(Topology topology) implements Command {}

  /** The operator has asked for this many copies of each shard, so they do not rise. */
  @Tag(90)
  record FixCopies() implements Command {}

  /** Raises the cluster version to the one with this format. No command shares its batch. */
  @Tag(110)
  @Since(V0_5)
  record Upgrade(int folderFormat) implements Command {}

  /** Clients of earlier releases are turned away. */
  @Tag(111)
  @Since(V0_5)
  record OldestClient(ReleaseNumber release) implements Command {}

  @Tag(11)
  record Revoke(String name) implements Command {}

  /** Adds a site node, in place of any with its name. */
  @Tag(150)
  @Since(V0_5)
  record AddSite(SiteAddress site) implements Command {}

  /** Whether the database serves only operators, because a restore is awaited or under way. */
  @Tag(15)
  record Restoring(boolean restoring) implements Command {}

  /** The database is a copy of this backup, and so a rehearsal until it is promoted. */
  @Tag(76)
  record RestoreFrom(String source) implements Command {}

  /** An operator has said that this restored database replaces its original. */
  @Tag(77)
  record Promote() implements Command {}

  /** Leaves the commit and claim numbers up to this one unused. No commit shares its batch. */
  @Tag(42)
  record SkipTo(long commitNumber) implements Command {}

  /**
   * The second site goes on without the main one, from a far later commit number. Deferred commits
   * are dropped, since it lacks their values. No commit shares its batch.
   */
  @Tag(210)
  @Since(V0_7)
  record TakeOver(long era, long millis) implements Command {}

  /** Takes a claim, in place of its holder's with the same name. */
  @Tag(60)
  record TakeClaim(Claim claim) implements Command {}

  @Tag(61)
  record ReleaseClaim(long claim) implements Command {}

  @Tag(62)
  record BreakClaim(long claim, String admin) implements Command {}

  /** When the commits of this batch were made, by most clocks. */
  @Tag(40)
  record Timestamp(long millis) implements Command {}

  /**
   * In place of a {@link Timestamp}: too few clocks agreed, so this batch's commits have no time.
   */
  @Tag(46)
  @Since(V0_5)
  record Undated() implements Command {}

  /**
   * A time that has passed was asked for, for the first time. The rest is the present then, whose
   * times may be {@link dev.keelson.protocol.CommitRecord#UNDATED}.
   *
   * @param epochStart the commit after which the epoch had begun, at {@code epochMillis}
   */
  @Tag(43)
  record TimeAsked(long askedMillis, long millis, long number, long epochStart, long epochMillis)
      implements Command {}

  /** No leader has heard from this node since this time on the log's clock. */
  @Tag(44)
  record Silent(int node, long sinceMillis) implements Command {}

  /** A silent node has been heard again. */
  @Tag(45)
  record Heard(int node) implements Command {}

  /** Whether a shard's replicas have the disk space for it to grow. */
  enum Growth {
    ALLOWED,
    /** Only transactions that delete may write there. */
    STOPPED,
    /** The same, and it has no majority until its failed replicas fetch what they lack. */
    STRANDED
  }

  @Tag(130)
  @Since(V0_5)
  record SetGrowth(int shard, Growth growth) implements Command {}

  /** What its author said of the commit in this batch that has this stage key. */
  @Tag(41)
  record Message(
      long stageKey,
      String text,
      @Since(V0_7) List<String> edits,
      @Since(V0_8) @Nullable Undoes undoes)
      implements Command {}

  /** A change to what is kept of the past. */
  sealed interface OfHistory extends Command {}

  /** The history begins at this commit, which had been made by this time on the log's clock. */
  @Tag(120)
  @Since(V0_5)
  record Horizon(long commit, long reachedMillis) implements OfHistory {}

  /** Replaces all that its holder has pinned, and shows that the holder is alive. */
  @Tag(121)
  @Since(V0_5)
  record Pin(PinHold hold) implements OfHistory {}

  /** Adds a baseline, or confirms the one that has this name. */
  @Tag(122)
  @Since(V0_5)
  record KeepBaseline(Reply.Baselines.Entry baseline) implements OfHistory {}

  @Tag(123)
  @Since(V0_5)
  record DropBaseline(String name) implements OfHistory {}
}
