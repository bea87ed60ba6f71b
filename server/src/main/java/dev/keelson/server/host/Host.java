package dev.keelson.server.host;

import dev.keelson.protocol.FormatVersion;
import dev.keelson.protocol.NodeStatus;
import dev.keelson.server.wire.PeerMessage;
import dev.keelson.server.wire.WalRecord;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** What a node's core may do to the world. Every call comes from its thread and is quick. */
public interface Host {
  /** Monotonic time. It decides when to stop waiting, never what is right. Any agent may ask. */
  long nowMicros();

  /**
   * The time since 1970. It dates commits and ages the history, and may jump. Any agent may ask.
   */
  default long wallMillis() {
    return 1 + nowMicros() / 1000;
  }

  RandomGenerator random();

  /** A mailbox for one sender. The receiver runs as part of the agent with this number. */
  <T> Mailbox<T> mailbox(int agent, Consumer<T> receiver);

  /** Sends one of the core's messages to another node. See {@link PeerSender#send}. */
  void send(int node, PeerMessage message);

  /** The same for another agent, which alone may use it. */
  default PeerSender senderFor(int agent) {
    return this::send;
  }

  /**
   * Says where a node is, which may be this one. Without that, the host calls back the address in
   * the node's hello.
   */
  void locate(int node, String address);

  /**
   * Appends to the write-ahead log, and returns the record's ticket. Tickets rise from 1 in each
   * run. {@link NodeLogic#onDurable} follows once the record and all before it are fsynced. Entries
   * of the replicated log are fsynced without delay while the leader gathers them.
   */
  long append(WalRecord record);

  /**
   * How far apart a leader should have the log's entries, which is that of this node's fsyncs. It
   * is 0 while there are so few commits that gathering them would only add a wait.
   */
  default long syncIntervalMicros() {
    return 0;
  }

  /** Bytes appended and not yet durable. */
  long logBacklogBytes();

  /**
   * Starts a checkpoint, of which there is one at a time. The log is cut at this call. After the
   * end of this step, and once every record appended in this step is durable, the host stores the
   * checkpoint atomically and durably, discards the log before the cut, and passes a snapshot of
   * the store to {@code done} on the logic's thread. If the disk is full it keeps trying.
   */
  void checkpoint(Checkpoint checkpoint, Consumer<StoredObjects> done);

  /**
   * Has the checkpoint under way go as fast as the disk can, since writers will soon wait for it.
   */
  default void hurryCheckpoint() {}

  /**
   * Runs slow work on another thread, then its sequel on the logic's. If it throws, the node halts.
   */
  <T> void read(Supplier<T> work, Consumer<T> then);

  /** The same on threads of the history's own, so that misses never wait behind it. */
  default <T> void runOnHistoryThread(Supplier<T> work, Consumer<T> then) {
    read(work, then);
  }

  /**
   * Like {@link #read}, for work that reads the disk. The sequel runs even if that fails.
   *
   * @param ifUnreadable the result after a {@link ReadFailedException}, which the host has reported
   */
  default <T> void readStore(Supplier<T> work, T ifUnreadable, Consumer<T> then) {
    read(orElse(work, ifUnreadable), then);
  }

  /** Like {@link #readStore}, on the history's threads. */
  default <T> void readHistory(Supplier<T> work, T ifUnreadable, Consumer<T> then) {
    runOnHistoryThread(orElse(work, ifUnreadable), then);
  }

  private static <T> Supplier<T> orElse(Supplier<T> work, T ifUnreadable) {
    return () -> {
      try {
        return work.get();
      } catch (ReadFailedException reported) {
        return ifUnreadable;
      }
    };
  }

  default HistoryStore history() {
    return HistoryStore.NONE;
  }

  /** The note that was last kept, in this run or an earlier one. */
  default VoterNote voterNote() {
    return VoterNote.NONE;
  }

  /** Keeps the note durably, if the host has a place for it. This is rare, and may wait. */
  default void keep(VoterNote note) {}

  /**
   * Says that the cluster version has risen, if it has. From now on the host may store and speak
   * its formats, and older releases refuse the folder.
   */
  default void useVersion(FormatVersion cluster) {}

  /**
   * Writes all that {@link #retire} needs room for, with no effect yet. It waits for the disk, and
   * returns false if that has failed.
   *
   * @param successor the database that replaces this node's
   */
  default boolean prepareToRetire(long successor) {
    return false;
  }

  /**
   * Once prepared, makes sure that no node starts on this disk again, and soon halts this one. It
   * waits for the disk, and returns false if that has failed.
   */
  default boolean retire() {
    return false;
  }

  /**
   * Keeps any node from starting on this disk again, if the host can. This one is about to halt.
   */
  default void quarantine(String why) {}

  /**
   * Whether its port opened so lately that a database which has replaced this one may not have
   * called yet.
   */
  default boolean awaitsSuccessorsCall() {
    return false;
  }

  /** Whether nodes are known by their certificates. */
  default boolean usesTls() {
    return false;
  }

  /** Whether so little disk is left that new writes must be refused. */
  boolean diskIsFull();

  /** The same in more detail, for a host that takes time to make room. */
  default DiskSpace diskSpace() {
    return diskIsFull() ? DiskSpace.FULL : DiskSpace.ENOUGH;
  }

  /** An estimate of the stored bytes of a shard, with replaced versions. */
  long storedBytes(int shard);

  /** What a copy of the shard would take, or more. */
  default long copyBytes(int shard) {
    return storedBytes(shard);
  }

  /** About what the store holds of a shard's replaced versions, as for baselines. */
  default long replacedBytes(int shard) {
    return Math.max(0, storedBytes(shard) - copyBytes(shard));
  }

  /** Says whether {@link #copyBytes} is worth reading the disk for. */
  default void measureCopies(boolean exactly) {}

  /**
   * Since the last call, how much the core's thread used of a core or, if more, the node of all.
   */
  default int cpuPercent() {
    return 0;
  }

  /** Since the last call, how late on average the machine has woken a thread that slept. */
  default long wakeDelayMicros() {
    return 0;
  }

  /** How many in a thousand of its packets to other nodes since the last call were sent again. */
  default int resentPerMille() {
    return 0;
  }

  /** Since the last call, the rate at which it has sent or, if more, received bytes. */
  default long bytesPerSecond() {
    return 0;
  }

  /** The host's own totals, for the node's status. */
  default List<NodeStatus.Measure> counters() {
    return List.of();
  }

  /** The host's own levels, for the node's status. */
  default List<NodeStatus.Measure> gauges() {
    return List.of();
  }
}
