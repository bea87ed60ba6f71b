package dev.keelson.microbench;

import dev.keelson.protocol.Output;
import dev.keelson.protocol.Reply;
import dev.keelson.server.host.Checkpoint;
import dev.keelson.server.host.Host;
import dev.keelson.server.host.Mailbox;
import dev.keelson.server.host.StoredObjects;
import dev.keelson.server.wire.PeerMessage;
import dev.keelson.server.wire.WalRecord;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * A host that encodes what is sent and drops it, with no disk and a clock that is moved by hand.
 */
final class LoneHost implements Host {
  long nowMicros;
  long lastTicket;
  Reply lastCommitResult = Reply.DONE;

  private final RandomGenerator random = new SplittableRandom(1);
  private final Output frame = new Output();

  @Override
  public long nowMicros() {
    return nowMicros;
  }

  @Override
  public RandomGenerator random() {
    return random;
  }

  @Override
  public void send(int node, PeerMessage message) {
    frame.clear();
    PeerMessage.CODEC.writeFrame(message, frame);
    if (message instanceof PeerMessage.CommitResult commitResult) {
      lastCommitResult = commitResult.reply();
    }
  }

  @Override
  public <T> Mailbox<T> mailbox(int agent, Consumer<T> receiver) {
    return new Mailbox<>() {
      @Override
      public void send(T message) {
        receiver.accept(message);
      }

      @Override
      public boolean isFull() {
        return false;
      }
    };
  }

  @Override
  public void locate(int node, String address) {}

  @Override
  public long append(WalRecord record) {
    return ++lastTicket;
  }

  @Override
  public long logBacklogBytes() {
    return 0;
  }

  @Override
  public void checkpoint(Checkpoint checkpoint, Consumer<StoredObjects> done) {
    throw new UnsupportedOperationException();
  }

  @Override
  public <T> void read(Supplier<T> work, Consumer<T> then) {
    then.accept(work.get());
  }

  @Override
  public boolean diskIsFull() {
    return false;
  }

  @Override
  public long storedBytes(int shard) {
    return 0;
  }
}
