package dev.keelson.server.support;

import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Version;
import dev.keelson.server.host.Agent;
import dev.keelson.server.host.Checkpoint;
import dev.keelson.server.host.DiskSpace;
import dev.keelson.server.host.Host;
import dev.keelson.server.host.Mailbox;
import dev.keelson.server.host.NodeLogic;
import dev.keelson.server.host.ObjectVisitor;
import dev.keelson.server.host.Recovered;
import dev.keelson.server.host.StoredObjects;
import dev.keelson.server.host.VoterNote;
import dev.keelson.server.wire.PeerMessage;
import dev.keelson.server.wire.WalRecord;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A machine of a {@link ScriptedNetwork}. Its disk is instant unless the script stalls it. */
public final class ScriptedNode<L extends NodeLogic> implements Host {
  /** Starts a node's logic on what its disk holds. */
  public interface Program<L extends NodeLogic> {
    L start(ScriptedNode<L> host, Recovered disk);
  }

  public final int id;

  /** While set, the log's fsync does not return. */
  public boolean logStalled;

  /** While set, a checkpoint that has started is not stored. */
  public boolean checkpointsStalled;

  /** While set, work that was handed to other threads does not run. */
  public boolean workersStalled;

  public boolean diskFull;
  public boolean diskOverfull;
  public boolean diskOverdrawn;

  /**
   * The disk also seems overdrawn this many more times. A real one's state may change in a step.
   */
  public int overdrawnLooks;

  public long workingBytes = Long.MAX_VALUE;
  public long marginBytes = 1 << 30;

  /** What it says that each shard takes. */
  public long storedBytes;

  /** Outlives the disk, unless the script loses it too. */
  public VoterNote voterNote = VoterNote.NONE;

  /** While set, the node takes no steps, and its messages wait. */
  public boolean paused;

  /** How long commits gather for an entry while it leads. */
  public long syncIntervalMicros;

  public boolean quarantined;

  public boolean measuresCopies;

  private final ScriptedNetwork<L> network;
  private final Program<L> program;
  private final SplittableRandom random;
  private final ArrayDeque<Runnable> work = new ArrayDeque<>();
  private final ArrayDeque<Runnable> mail = new ArrayDeque<>();
  private final List<WalRecord> unsynced = new ArrayList<>();
  private final List<WalRecord> log = new ArrayList<>();
  private final NavigableMap<Long, Version> store = new TreeMap<>();
  private byte @Nullable [] state;
  private @Nullable Runnable checkpointing;
  private @Nullable L logic;
  private long ticket;

  ScriptedNode(int id, ScriptedNetwork<L> network, Program<L> program) {
    this.id = id;
    this.network = network;
    this.program = program;
    this.random = new SplittableRandom(id);
  }

  public L logic() {
    return Objects.requireNonNull(logic, "the node is down");
  }

  public boolean isUp() {
    return logic != null;
  }

  /** The durable records since the last checkpoint. A script may edit them while it is down. */
  public List<WalRecord> log() {
    return log;
  }

  public boolean isCheckpointing() {
    return checkpointing != null;
  }

  /** The ids in the store, as of the last checkpoint. */
  public List<Long> storedIds() {
    return List.copyOf(store.keySet());
  }

  public void start() {
    ticket = 0;
    logic = program.start(this, new Recovered(state, snapshot(), List.copyOf(log)));
  }

  /** Loses everything that is not durable. The other nodes get no sign of it. */
  public void crash() {
    logic = null;
    checkpointing = null;
    unsynced.clear();
    work.clear();
    mail.clear();
  }

  public void restart() {
    crash();
    start();
  }

  /** Crashes, and loses the whole disk. */
  public void wipe() {
    crash();
    log.clear();
    store.clear();
    state = null;
  }

  /** Makes the log durable, except for this many records at its end. */
  public void syncAllBut(int records) {
    List<WalRecord> synced = unsynced.subList(0, unsynced.size() - records);
    log.addAll(synced);
    synced.clear();
    logic().onDurable(ticket - records);
  }

  /** Takes a step, lets the disk and the workers finish, and says whether they had work. */
  boolean step() {
    boolean again = false;
    do {
      deliverMail();
      logic().gateways().forEach(Agent::step);
      logic().sequencer().step();
      again |= logic().step() <= nowMicros();
    } while (!mail.isEmpty());
    if (!logStalled && !unsynced.isEmpty()) {
      syncAllBut(0);
      again = true;
    }
    if (!checkpointsStalled && unsynced.isEmpty() && checkpointing instanceof Runnable finish) {
      checkpointing = null;
      finish.run();
      again = true;
    }
    while (!workersStalled && !work.isEmpty()) {
      work.remove().run();
      again = true;
    }
    return again;
  }

  @Override
  public long nowMicros() {
    return network.nowMicros();
  }

  @Override
  public RandomGenerator random() {
    return random;
  }

  @Override
  public void send(int node, PeerMessage message) {
    network.send(id, node, message);
  }

  @Override
  public <T> Mailbox<T> mailbox(int agent, Consumer<T> receiver) {
    return new Mailbox<>() {
      @Override
      public void send(T message) {
        mail.add(() -> receiver.accept(message));
      }

      @Override
      public boolean isFull() {
        return false;
      }
    };
  }

  @Override
  public VoterNote voterNote() {
    return voterNote;
  }

  @Override
  public void keep(VoterNote note) {
    voterNote = note;
  }

  @Override
  public void quarantine(String why) {
    quarantined = true;
  }

  @Override
  public void locate(int node, String address) {}

  @Override
  public long append(WalRecord record) {
    unsynced.add(WalRecord.CODEC.decode(WalRecord.CODEC.encode(record)));
    return ++ticket;
  }

  @Override
  public long syncIntervalMicros() {
    return syncIntervalMicros;
  }

  @Override
  public long logBacklogBytes() {
    return 0;
  }

  @Override
  public void checkpoint(Checkpoint checkpoint, Consumer<StoredObjects> done) {
    if (checkpointing != null) {
      throw new AssertionError("A checkpoint started while another was running");
    }
    int cut = log.size() + unsynced.size();
    // The host may remove dropped shards even if the checkpoint is never stored.
    store.keySet().removeIf(stored -> checkpoint.droppedShards().contains(Ids.shard(stored)));
    checkpointing =
        () -> {
          checkpoint.contents().forEach(this::store);
          state = checkpoint.state().get();
          log.subList(0, cut).clear();
          done.accept(snapshot());
        };
  }

  @Override
  public <T> void read(Supplier<T> task, Consumer<T> then) {
    work.add(() -> then.accept(task.get()));
  }

  @Override
  public boolean diskIsFull() {
    return diskFull || diskOverfull;
  }

  @Override
  public DiskSpace diskSpace() {
    boolean overdrawn = diskOverdrawn || overdrawnLooks > 0;
    overdrawnLooks = Math.max(0, overdrawnLooks - 1);
    DiskSpace space = diskOverfull ? DiskSpace.OVERFULL : Host.super.diskSpace();
    return (overdrawn ? new DiskSpace(DiskSpace.State.CLEARING, true) : space)
        .withReserve(workingBytes, marginBytes);
  }

  @Override
  public void measureCopies(boolean exactly) {
    measuresCopies = exactly;
  }

  @Override
  public long storedBytes(int shard) {
    return storedBytes;
  }

  private void deliverMail() {
    while (!mail.isEmpty()) {
      mail.remove().run();
    }
  }

  private boolean store(long object, long number, byte[] bytes, int offset, int length) {
    store.put(
        object,
        length == ObjectVisitor.DELETED
            ? Version.deleted(object, number)
            : Version.value(object, number, Arrays.copyOfRange(bytes, offset, offset + length)));
    return true;
  }

  private StoredObjects snapshot() {
    NavigableMap<Long, Version> objects = new TreeMap<>(store);
    return new StoredObjects() {
      @Override
      public void scan(long fromId, long toId, ObjectVisitor visitor) {
        for (Version version : objects.subMap(fromId, toId).values()) {
          boolean deleted = version.kind() == Version.Kind.DELETED;
          int length = deleted ? ObjectVisitor.DELETED : version.bytes().length;
          if (!visitor.visit(version.id(), version.number(), version.bytes(), 0, length)) {
            return;
          }
        }
      }

      @Override
      public void release() {
        objects.clear();
      }
    };
  }
}
