package dev.keelson.server.ledger;

import dev.keelson.protocol.FormatVersion;
import dev.keelson.protocol.Output;
import dev.keelson.protocol.Since;
import dev.keelson.server.host.Tuning;
import dev.keelson.server.replication.Raft;
import dev.keelson.server.replication.StateMachine;
import dev.keelson.server.support.CoreContext;
import dev.keelson.server.wire.Batch;
import dev.keelson.server.wire.Command;
import dev.keelson.server.wire.Staged;
import dev.keelson.server.wire.Topology;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The core's view of the ledger, built from the sequencer's log. It also keeps the decisions that
 * some shard has not yet checkpointed, and those in a shard's replay window.
 */
public final class Feed extends LedgerView implements StateMachine {
  public static final FeedCodec CODEC = new FeedCodec();

  /** The state in a snapshot of the log. */
  public record Image(
      Ledger.Image ledger,
      List<Unsettled> unsettled,
      @Since(FormatVersion.V0_4) long voterChanges,
      @Since(value = FormatVersion.V0_8, droppable = true) List<Elections.Term> terms) {
    public Image(Ledger.Image ledger, List<Unsettled> unsettled, long voterChanges) {
      this(ledger, unsettled, voterChanges, List.of());
    }
  }

  /** An encoded batch with the commit numbers after one and up to another, on these shards. */
  public record Unsettled(long afterNumber, long throughNumber, long[] shards, byte[] batch) {
    public List<Decision> decisions() {
      return Decision.allIn(Batch.CODEC.decode(batch), afterNumber);
    }

    boolean overlaps(long after, long through) {
      return throughNumber > after && afterNumber < through;
    }
  }

  /** The sequencer seldom looks further back than a second. */
  private static final int MAX_REMEMBERED_CHANGES = 1 << 20;

  /** A new leader decodes this much of the log, some 10,000 commits, while all others wait. */
  private static final int MAX_RECALLED_BYTES = 512 << 10;

  private final int rememberedChanges;
  private final Output scratch = new Output();
  private List<Unsettled> unsettled = new ArrayList<>();
  private long voterChanges;
  private Elections elections = new Elections(List.of());

  public Feed(Tuning tuning) {
    rememberedChanges = Math.min(MAX_REMEMBERED_CHANGES, tuning.rememberedChanges());
  }

  /** The topologies that an entry of the log would put in force. */
  public static Stream<Topology> topologiesIn(byte[] data) {
    return Batch.CODEC.decode(data).commands().stream()
        .flatMap(
            command ->
                command instanceof Command.Rearrange(Topology topology)
                    ? Stream.of(topology)
                    : Stream.empty());
  }

  /** The writes that an entry of the log holds. */
  public static Stream<Staged> writesIn(byte[] data) {
    return Decision.allIn(Batch.CODEC.decode(data), 0).stream()
        .flatMap(decision -> decision.loggedParts().stream());
  }

  /** A copy of the ledger as it would be after these entries. */
  public Ledger ledgerAfter(Stream<byte[]> entries) {
    Ledger later = ledger().copy();
    entries
        .map(Batch.CODEC::decode)
        .forEach(
            batch -> {
              later.advanceTo(batch.timeMillis());
              batch.commands().forEach(later::apply);
            });
    return later;
  }

  /**
   * The last changes, for a new leader to validate against (I2). They reach back as far as the
   * decisions are kept without a gap. It refuses a commit whose gateway was further behind.
   */
  public ChangeLog recallChanges() {
    long after = ledger().commitNumber();
    int first = unsettled.size();
    for (long bytes = 0; first > 0 && bytes < MAX_RECALLED_BYTES; first--) {
      Unsettled entry = unsettled.get(first - 1);
      if (entry.throughNumber != after) {
        break;
      }
      after = entry.afterNumber;
      bytes += entry.batch.length;
    }
    ChangeLog changes = new ChangeLog(rememberedChanges, after);
    for (Unsettled entry : unsettled.subList(first, unsettled.size())) {
      entry.decisions().forEach(decision -> changes.add(decision.commit(), decision.number()));
    }
    return changes;
  }

  public int unsettledBatches() {
    return unsettled.size();
  }

  /** A shard's decisions after a number, which must not be below the shard's floor. */
  public void replay(int shard, long after, Consumer<Decision> visitor) {
    CoreContext.check(
        after >= ledger().shard(shard).floor(), "settled decisions are not asked for");
    replay(shard, after, Long.MAX_VALUE, visitor);
  }

  /** Those after one number and up to another, as far as they are kept. */
  public void replay(int shard, long after, long through, Consumer<Decision> visitor) {
    for (Unsettled entry : unsettled) {
      if (entry.overlaps(after, through) && Arrays.binarySearch(entry.shards, shard) >= 0) {
        for (Decision decision : entry.decisions()) {
          if (decision.number() > after
              && decision.number() <= through
              && Arrays.binarySearch(decision.shards(), shard) >= 0) {
            visitor.accept(decision);
          }
        }
      }
    }
  }

  /** The decision with this number, or null if its shards have checkpointed it. */
  public @Nullable Decision unsettled(long number) {
    for (Unsettled entry : unsettled.reversed()) {
      if (entry.afterNumber < number) {
        return number > entry.throughNumber
            ? null
            : entry.decisions().get((int) (number - entry.afterNumber - 1));
      }
    }
    return null;
  }

  @Override
  public byte[] apply(byte[] data) {
    Batch batch = Batch.CODEC.decode(data);
    long before = ledger().commitNumber();
    long through = before;
    boolean settles = false;
    BitSet shards = new BitSet();
    List<Command> lasting = new ArrayList<>(batch.commands().size());
    for (Command command : batch.commands()) {
      if (!(command instanceof Command.Writes writes) || writes.kept()) {
        lasting.add(command);
      }
      if (command instanceof Command.Commit commit) {
        through++;
        for (int shard : Decision.shardsOf(commit)) {
          shards.set(shard);
        }
      }
      settles |= command instanceof Command.Settle || command instanceof Command.KeepDecisions;
    }
    byte[] kept =
        lasting.size() == batch.commands().size()
            ? data
            : Batch.CODEC.encode(
                new Batch(batch.timeMillis(), lasting), ledger().version(), scratch);
    // Before the batch is applied, since a replica that it places here replays its decisions.
    if (through > before) {
      unsettled.add(new Unsettled(before, through, ascending(shards), kept));
    }
    apply(batch);
    if (settles) {
      unsettled.removeIf(this::isSettled);
    }
    return kept;
  }

  @Override
  public void applyVoterChanges(long changes) {
    voterChanges = changes;
  }

  @Override
  public void applyTerm(long term, boolean isData) {
    elections.add(term, isData);
  }

  @Override
  public long epoch() {
    return ledger().epoch();
  }

  @Override
  public boolean hasPassedThrough(long epoch) {
    return ledger().descendsFrom(epoch, 0);
  }

  @Override
  public long voterChanges() {
    return voterChanges;
  }

  @Override
  public Supplier<byte[]> capture() {
    Image image =
        new Image(ledger().image(), List.copyOf(unsettled), voterChanges, elections.image());
    return () -> CODEC.encode(image);
  }

  @Override
  public void restore(byte[] state) {
    Image image = CODEC.decode(state);
    Ledger later = new Ledger(image.ledger);
    CoreContext.check(mayLeadTo(ledger(), later), Raft.DIVERGED);
    unsettled = new ArrayList<>(image.unsettled);
    voterChanges = image.voterChanges;
    elections = new Elections(image.terms);
    skipTo(later);
  }

  @Override
  public boolean isLostIn(byte[] state, Stream<byte[]> entries) {
    return !mayLeadTo(ledgerAfter(entries), new Ledger(CODEC.decode(state).ledger));
  }

  private static boolean mayLeadTo(Ledger old, Ledger later) {
    return old.identity() == 0 || later.mayDescendFrom(old.epoch(), old.commitNumber());
  }

  private static long[] ascending(BitSet shards) {
    long[] numbers = new long[shards.cardinality()];
    for (int i = 0, shard = -1; i < numbers.length; i++) {
      shard = shards.nextSetBit(shard + 1);
      numbers[i] = shard;
    }
    return numbers;
  }

  private boolean isSettled(Unsettled entry) {
    for (long shard : entry.shards) {
      Ledger.ShardNotes notes = ledger().shard((int) shard);
      if (notes.floor() < entry.throughNumber
          || entry.overlaps(notes.replayAfter(), notes.replayThrough())) {
        return false;
      }
    }
    return true;
  }
}
