package dev.keelson.server.support;

import dev.keelson.server.host.Checkpoint;
import dev.keelson.server.host.DiskSpace;
import dev.keelson.server.host.HistoryStore;
import dev.keelson.server.host.Host;
import dev.keelson.server.host.Mailbox;
import dev.keelson.server.host.StoredObjects;
import dev.keelson.server.host.Tuning;
import dev.keelson.server.wire.PeerMessage;
import dev.keelson.server.wire.WalRecord;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** A host with a clock that the test moves, for parts that need nothing else. */
public final class ManualHost implements Host {
  public long now;
  public long wallAheadMillis;
  public DiskSpace space = DiskSpace.ENOUGH;
  public HistoryStore history = HistoryStore.NONE;
  public IntToLongFunction storedBytes = _ -> 0;
  public Consumer<PeerMessage> peers =
      _ -> {
        throw new AssertionError();
      };
  private final SplittableRandom random = new SplittableRandom(1);

  public CoreContext context(Tuning tuning) {
    return new CoreContext(1, tuning, this);
  }

  @Override
  public long nowMicros() {
    return now;
  }

  @Override
  public long wallMillis() {
    return Host.super.wallMillis() + wallAheadMillis;
  }

  @Override
  public RandomGenerator random() {
    return random;
  }

  @Override
  public void send(int node, PeerMessage message) {
    peers.accept(message);
  }

  @Override
  public <T> Mailbox<T> mailbox(int agent, Consumer<T> receiver) {
    throw new AssertionError();
  }

  @Override
  public void locate(int node, String address) {
    throw new AssertionError();
  }

  @Override
  public long append(WalRecord record) {
    throw new AssertionError();
  }

  @Override
  public long logBacklogBytes() {
    return 0;
  }

  @Override
  public void checkpoint(Checkpoint checkpoint, Consumer<StoredObjects> done) {
    throw new AssertionError();
  }

  @Override
  public <T> void read(Supplier<T> work, Consumer<T> then) {
    then.accept(work.get());
  }

  @Override
  public boolean diskIsFull() {
    return space.isFull();
  }

  @Override
  public DiskSpace diskSpace() {
    return space;
  }

  @Override
  public long storedBytes(int shard) {
    return storedBytes.applyAsLong(shard);
  }

  @Override
  public HistoryStore history() {
    return history;
  }
}
