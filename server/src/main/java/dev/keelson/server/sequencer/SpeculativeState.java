package dev.keelson.server.sequencer;

import static dev.keelson.protocol.CommitRecord.UNDATED;
import static dev.keelson.server.support.AgentContext.check;

import dev.keelson.protocol.FormatVersion;
import dev.keelson.protocol.ObjectSet;
import dev.keelson.protocol.Output;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import dev.keelson.protocol.Undoes;
import dev.keelson.server.ledger.ChangeLog;
import dev.keelson.server.ledger.Ledger;
import dev.keelson.server.limits.SequencerLimits;
import dev.keelson.server.support.Counter;
import dev.keelson.server.wire.Batch;
import dev.keelson.server.wire.Command;
import dev.keelson.server.wire.PeerMessage.CommitResult;
import dev.keelson.server.wire.Staged;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The end of the log in one leader's term: a ledger that also holds what is proposed and not yet
 * durable, and the batch being filled. A commit result reached against it leaves only once what it
 * rests on is committed, which is usually everything before it, and not at all if the term ends
 * first.
 */
final class SpeculativeState {
  private static final Logger LOG = LoggerFactory.getLogger(SpeculativeState.class);

  private static final long IDLE_ENTRY_MICROS = 500_000;
  private static final long LONGEST_TIME_STEP_MICROS = 1_000_000;

  /** A log that has committed nothing for this long is not slow but stopped, as by hung disks. */
  private static final long STOPPED_MICROS = 30_000_000;

  /** An entry, the commit number that it ends at, and the later answers that wait for it. */
  private record Proposed(long batch, int bytes, long number, List<Runnable> waiters) {}

  private final SequencerContext context;
  private final LogLink log;
  private final Ledger ledger;
  private final ChangeLog changes;
  private final CommitStamps stamps;

  private final ArrayDeque<Proposed> proposed = new ArrayDeque<>();
  private final List<Command> commands = new ArrayList<>();
  private final Output scratch = new Output();
  private final EntryPace pace = new EntryPace();

  /** The answers that leave once the batch being filled is committed. */
  private List<LogRequest.Answer> answers = new ArrayList<>();

  /** How many more wait for that batch, and will find their answers in it. */
  private int answeredByFeed;

  /** The tasks that are run once that batch is committed. */
  private List<Runnable> waiters = new ArrayList<>();

  /** The core's applied index, as last heard. */
  private long appliedIndex;

  /** The sum of the sizes of the entries in {@link #proposed}. */
  private long backlogBytes;

  /** The last commit number that is durable. {@code committedNumber <= ledger.commitNumber()}. */
  private long committedNumber;

  /** The last committed batch, or 0. {@code committedBatch + proposed.size() + 1 == batch}. */
  private long committedBatch;

  /** When a batch was last committed, on the monotonic clock. */
  private long committedMicros;

  /** The number of the batch being filled. */
  private long batch = 1;

  /** Whether that batch will be an entry of the log. {@code open || commands.isEmpty()}. */
  private boolean open;

  /** Whether the open batch holds more than plain commits, and so leaves with this step. */
  private boolean isUrgent;

  // What is among its commands.
  private boolean hasCommit;
  private boolean hasTimestamp;

  /** Whether the open batch was begun in an earlier step. */
  private boolean hasGathered;

  /** The written objects, and the locked or claimed pages, that it names. */
  private int batchIds;

  /** The size of its writes and messages. */
  private long batchBytes;

  /** The time on the monotonic clock up to which the log's clock has been advanced. */
  private long clockMicros;

  /** The last batch with writes that are safe only if the present voters commit it, or 0. */
  private long batchForTheseVoters;

  /** The voters last asked for, which may not be in force yet. */
  private List<Integer> wantedVoters;

  /** Whether this term has logged its first epoch. */
  private boolean hasEpoch;

  /** Whether the last word to the operator was that commits are undated. */
  private boolean announcedUndated;

  SpeculativeState(
      SequencerContext context, LogLink log, LogEvent.Established start, ClusterClock clock) {
    this.context = context;
    this.log = log;
    this.ledger = start.ledger();
    this.changes = start.changes();
    this.stamps = new CommitStamps(clock, ledger.times().lastMillis(), context.now());
    this.wantedVoters = log.voters();
    this.appliedIndex = start.appliedIndex();
    this.committedNumber = ledger.commitNumber();
    this.committedMicros = context.now();
    this.clockMicros = context.now();
    open();
    if (commands.isEmpty()) { // Unless its first time has begun one, the term needs an epoch.
      beginEpoch();
    }
    if (ledger.releases().isOutdated()) {
      log(new Command.Upgrade(FormatVersion.OLDEST_WRITTEN.folderFormat()));
    }
  }

  /** A term's epochs count up from a random one, so that the ledger can remember them as one. */
  private void beginEpoch() {
    long epoch = hasEpoch ? ledger.epoch() + 1 : context.randomId();
    hasEpoch = true;
    log(new Command.Epoch(epoch));
  }

  Ledger ledger() {
    return ledger;
  }

  /** The changes of this term, proposed ones included. */
  ChangeLog changes() {
    return changes;
  }

  /**
   * Makes sure that an entry follows, and moves the ledger to its time. Call it before a check that
   * a command depends on. It also proves that this node still led when it gave the next commit
   * result.
   */
  void open() {
    if (!open) {
      open = true;
      long now = context.now();
      // Leases and the wait for a silent node must not run while the cluster itself stands still.
      boolean runs = log.hearsMajority() && now < committedMicros + STOPPED_MICROS;
      clockMicros = runs ? Math.max(clockMicros, now - LONGEST_TIME_STEP_MICROS) : now;
      long millis = (now - clockMicros) / 1000;
      clockMicros += millis * 1000;
      ledger.advanceTo(ledger.timeMillis() + millis);
      if (stamps.advance(now)) {
        beginEpoch();
      }
      announceDating();
    }
  }

  private void announceDating() {
    if (announcedUndated != (stamps.millis() == UNDATED)) {
      announcedUndated = !announcedUndated;
      if (announcedUndated) {
        LOG.warn("Commits are undated, since most nodes' clocks are not heard to agree within 1 s");
      } else {
        LOG.info("Commits are dated again");
      }
    }
  }

  /**
   * The time of day and the last commit. No later commit of this epoch has an earlier time. A time
   * that has been asked for since it passed gets the answer of then.
   */
  Reply.Now now(Request.Now request) {
    open();
    logTime(); // So that the next leader goes on from it.
    Command.TimeAsked first = ledger.times().firstAsked(request.millis());
    long doubtfulFrom = first == null ? stamps.doubtfulFromMillis() : Long.MAX_VALUE;
    Command.TimeAsked then =
        first != null
            ? first
            : new Command.TimeAsked(
                request.millis(),
                stamps.millis(),
                ledger.commitNumber(),
                ledger.epochs().getLast().startNumber(),
                stamps.epochMillis());
    boolean hasPassed =
        stamps.millis() == UNDATED
            ? request.millis() <= ledger.times().lastDatedCommitMillis()
            : request.millis() < stamps.millis();
    if (first == null && hasPassed && request.millis() <= doubtfulFrom) {
      log(then);
    }
    long[] epochStarts =
        ledger.epochs().stream()
            .mapToLong(Ledger.Epoch::startNumber)
            .filter(start -> start <= then.epochStart())
            .distinct()
            .toArray();
    return new Reply.Now(
        then.millis(),
        then.number(),
        epochStarts,
        then.epochMillis(),
        doubtfulFrom,
        ledger.times().datesBefore(then.epochStart()),
        ledger.times().setBackAt(),
        stamps.millis());
  }

  void log(Command command) {
    open();
    commands.add(command);
    ledger.apply(command);
    isUrgent |=
        !(command instanceof Command.Commit
            || command instanceof Command.Writes
            || command instanceof Command.Message);
    hasTimestamp |= command instanceof Command.Timestamp;
    if (command instanceof Command.Commit commit) {
      hasCommit = true;
      changes.add(commit, ledger.commitNumber());
      context.count(Counter.COMMITS_UNDATED, stamps.millis() == UNDATED ? 1 : 0);
      batchIds += commit.idCount();
    } else if (command instanceof Command.Writes writes) {
      batchBytes += Staged.weightOf(writes.writes());
      batchForTheseVoters = writes.kept() ? batchForTheseVoters : batch;
    } else if (command instanceof Command.Defer defer) {
      batchBytes += Staged.weightOf(defer.writes());
    } else if (command instanceof Command.Message message) {
      batchBytes +=
          message.text().length() + message.edits().stream().mapToInt(String::length).sum();
      batchIds += message.undoes() instanceof Undoes undoes ? undoes.commits().length : 0;
    } else if (command instanceof Command.Lock lock) {
      batchIds += lock.objects().pageCount();
    } else if (command instanceof Command.TakeClaim take) {
      batchIds += take.claim().objects().pageCount();
    }
  }

  /**
   * Asks for these voters, and must be called again until they are in force. A change also governs
   * the entries before it that are not yet committed. So it waits for those whose writes are
   * durable only because the voters are the replicas, and no more of them are logged meanwhile.
   */
  void wantVoters(List<Integer> voters) {

    if (!voters.equals(log.voters()) && batchForTheseVoters <= committedBatch) {
      check(!log.awaitsChange(), "the next voters are chosen from the present ones");
      log.changeVoters(voters);
    }
    wantedVoters = voters;
  }

  /** Whether what is logged now will be committed by a majority of exactly these nodes. */
  boolean isCommittedBy(List<Integer> nodes) {
    List<Integer> voters = log.voters();
    return voters.equals(wantedVoters)
        && nodes.size() == voters.size()
        && nodes.containsAll(voters);
  }

  /** Which of this term's batches is being filled, from 1. */
  long batch() {
    return batch;
  }

  /** In a batch of its own, since a batch has one version, and numbers its commits by counting. */
  void logAlone(Command command) {
    propose();
    log(command);
    propose();
  }

  /** The weight of the writes in the batch that is being filled. */
  long unproposedBytes() {
    return batchBytes;
  }

  /** The size of the entries that are proposed and not known to be committed. */
  long backlogBytes() {
    return backlogBytes;
  }

  void answer(int to, long call, Reply reply) {
    answer(new LogRequest.Answer(to, call, reply, /* mayBeKept= */ false));
  }

  /** Has the answer sent once all that has been logged is committed. */
  void answer(LogRequest.Answer answer) {
    answers.add(answer);
    proposeIfFull();
  }

  /** Ends the logging of a commit whose gateway takes the entry itself for the answer. */
  void answerByFeed() {
    answeredByFeed++;
    proposeIfFull();
  }

  private void proposeIfFull() {
    if (batchIds > SequencerLimits.BATCH_IDS || batchBytes > SequencerLimits.BATCH_BYTES) {
      propose();
    }
  }

  /**
   * Gives a commit result that rests only on how these objects last changed. Most often that is
   * committed already, and the commit result is spared a durable round.
   *
   * @param restsOn a batch that must be committed too, or 0
   * @param replyAt makes the reply from a number since which none of the objects has changed
   * @return whether it waits for the batch that is being filled
   */
  boolean answerAbout(
      List<ObjectSet> objects, long restsOn, int to, long call, LongFunction<Reply> replyAt) {
    long number = 0;
    for (ObjectSet set : objects) {
      number = Math.max(number, changes.lastChange(set, committedNumber));
    }
    Reply reply = replyAt.apply(number);
    Runnable send = () -> context.send(to, new CommitResult(call, appliedIndex, reply));
    if (number <= committedNumber && restsOn <= committedBatch) {
      send.run();
      return false;
    }
    if (entryThrough(number, restsOn) instanceof Proposed entry) {
      entry.waiters.add(send);
      return false;
    }
    answer(to, call, reply);
    return true;
  }

  /** Tells whether one of these objects has an uncommitted change, and runs the task after that. */
  boolean awaitChangesOf(ObjectSet objects, Runnable task) {
    long number = changes.lastChange(objects, committedNumber);
    if (number <= committedNumber) {
      return false;
    } else if (entryThrough(number, 0) instanceof Proposed entry) {
      entry.waiters.add(task);
    } else {
      onceCommitted(task);
      hurry();
    }
    return true;
  }

  /** Runs the task once the batch that is being filled is committed. */
  void onceCommitted(Runnable task) {
    waiters.add(task);
  }

  /** The first proposal that reaches this commit number and this batch, or null. */
  private @Nullable Proposed entryThrough(long number, long batch) {
    for (Proposed entry : proposed) {
      if (entry.number >= number && entry.batch >= batch) {
        return entry;
      }
    }
    return null;
  }

  void step() {
    if (context.now() >= clockMicros + IDLE_ENTRY_MICROS) {
      open();
    }
    if (isUrgent || !open || context.now() >= pace.dueMicros()) {
      flush();
    } else {
      hasGathered = true;
      context.wakeBy(pace.dueMicros());
    }
  }

  /** Has the batch leave with this step, since others queue behind something in it. */
  void hurry() {
    isUrgent = true;
  }

  /**
   * Like {@link #open}, for a request that may depend on the time. A batch that has been gathering
   * has an earlier one, and leaves first.
   */
  void openNow() {
    if (hasGathered) {
      flush();
    }
    open();
    hurry();
  }

  /** Proposes what has gathered, if anything. */
  void flush() {
    if (open || !answers.isEmpty()) {
      propose();
    }
    isUrgent = false;
  }

  void onCommitted(LogEvent.Committed news) {
    appliedIndex = news.appliedIndex();
    committedMicros = context.now();
    while (committedBatch < news.batch()) {
      Proposed committed = proposed.removeFirst();
      check(committed.number >= committedNumber, "entries commit in order of number");
      committedNumber = committed.number;
      committedBatch = committed.batch;
      backlogBytes -= committed.bytes;
      committed.waiters.forEach(Runnable::run);
    }
  }

  private void logTime() {
    log(
        stamps.millis() == UNDATED
            ? new Command.Undated()
            : new Command.Timestamp(stamps.millis()));
  }

  private void propose() {
    check(open || commands.isEmpty(), "every command that was applied here is proposed (I2)");
    if (hasCommit) {
      // Some were sent after the batch was opened. But a time that a client is told must stand.
      if (!hasTimestamp) {
        stamps.catchUp(context.now());
      }
      logTime();
    }
    byte[] entry =
        open
            ? Batch.CODEC.encode(
                new Batch(ledger.timeMillis(), commands), ledger.version(), scratch)
            : null;
    int bytes = entry == null ? 0 : entry.length;
    if (open) {
      pace.onProposed(answers.size() + answeredByFeed, log.syncMicros(), context.now());
    }
    log.propose(batch, entry, ledger.topology(), answers);
    proposed.add(new Proposed(batch++, bytes, ledger.commitNumber(), waiters));
    waiters = new ArrayList<>();
    backlogBytes += bytes;
    answers = new ArrayList<>();
    answeredByFeed = 0;
    commands.clear();
    hasCommit = false;
    hasTimestamp = false;
    batchIds = 0;
    batchBytes = 0;
    open = false;
    hasGathered = false;
  }
}
