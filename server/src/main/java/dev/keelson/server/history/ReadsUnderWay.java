package dev.keelson.server.history;

import dev.keelson.server.support.CoreContext;
import dev.keelson.server.wire.PeerMessage.ReadResult;
import dev.keelson.server.wire.PeerMessage.Status;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The calls whose reads wait for the disk. One that is repeated meanwhile is not worked on twice,
 * and its caller is told to go on waiting.
 */
public final class ReadsUnderWay {
  private record Call(int from, long number) {}

  private final CoreContext context;
  private final Set<Call> calls = new HashSet<>();

  public ReadsUnderWay(CoreContext context) {
    this.context = context;
  }

  /** Returns whether the call is under way already, and so needs nothing more. */
  public boolean takesRepeat(int from, long call) {
    boolean isRepeat = !calls.isEmpty() && calls.contains(new Call(from, call));
    if (isRepeat) {
      context.send(from, new ReadResult(call, Status.WORKING, List.of(), 0));
    }
    return isRepeat;
  }

  public void begin(int from, long call) {
    calls.add(new Call(from, call));
  }

  public void answer(int from, ReadResult result) {
    calls.remove(new Call(from, result.call()));
    context.send(from, result);
  }

  int count() {
    return calls.size();
  }
}
