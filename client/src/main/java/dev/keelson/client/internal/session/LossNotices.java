package dev.keelson.client.internal.session;

import dev.keelson.client.LostCommits;
import dev.keelson.client.internal.platform.Platform;
import dev.keelson.protocol.TakeOver;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Tells the program of its commits that a take-over has lost. The client's lock guards it. */
final class LossNotices {
  private static final System.Logger LOG = System.getLogger(Session.class.getName());

  private final Platform platform;
  private final List<LostCommits> found = new ArrayList<>();
  private final List<Consumer<LostCommits>> listeners = new ArrayList<>();

  LossNotices(Platform platform) {
    this.platform = platform;
  }

  void addListener(Consumer<LostCommits> listener) {
    listeners.add(listener);
    found.forEach(lost -> tell(listener, lost));
  }

  /** Returns whether the client's last commit is lost. */
  boolean check(long lastOwnCommit, List<TakeOver> takeOvers) {
    if (!(TakeOver.thatLost(lastOwnCommit, takeOvers) instanceof TakeOver loss)) {
      return false;
    }
    LostCommits lost = new LostCommits(loss.lastKept(), lastOwnCommit);
    LOG.log(
        System.Logger.Level.WARNING,
        "The second site has taken over. This client's commits after %d, through %d, are lost"
            .formatted(lost.lastKept(), lost.lastLost()));
    found.add(lost);
    listeners.forEach(listener -> tell(listener, lost));
    return true;
  }

  private void tell(Consumer<LostCommits> listener, LostCommits lost) {
    platform.schedule(
        0, () -> platform.startPreemptible("keelson-lost-commits", () -> listener.accept(lost)));
  }
}
