package dev.keelson.server.gateway.commit;

import dev.keelson.protocol.Reply;
import dev.keelson.protocol.TxId;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** A session, as its commits see it. Each field belongs to the class that declares its type. */
public abstract class Writer {
  final CommitWindow.Share window = new CommitWindow.Share();
  final Affinity.Evidence affinity = new Affinity.Evidence();
  final QueueTimes queueTimes = new QueueTimes();

  /** Counts this wait in the time of the commit that follows. */
  public final void onGranted(long reservation, long waitedMicros) {
    queueTimes.onGranted(reservation, waitedMicros);
  }

  /** The name on its certificate. */
  protected abstract String name();

  protected abstract boolean isClosed();

  /** Answers a call, with the changes up to where the gateway's feed has reached. */
  protected abstract void answer(long call, Reply reply);

  /** Says something that was not asked for. */
  protected abstract void tell(Reply news);

  /** Stops counting the call's bytes against the node's budget for calls. */
  protected abstract void releaseCredit(long call);

  /** Ends a reservation whose commit the sequencer will not decide. */
  protected abstract void release(long reservation);

  /** Has the sequencer find the commit's decision or fence it, unless that is abandoned first. */
  protected abstract void resolve(TxId id, BooleanSupplier isAbandoned, Consumer<Reply> then);
}
