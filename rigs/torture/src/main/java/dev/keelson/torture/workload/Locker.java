package dev.keelson.torture.workload;

import dev.keelson.client.Checkout;
import dev.keelson.client.LockedException;
import dev.keelson.torture.history.Event;
import dev.keelson.torture.history.Event.Span;
import dev.keelson.torture.history.HistoryFile;

/** Keeps some objects checked out nearly all the time, so that faults strike lock holders. */
final class Locker {
  private final Recorder recorder;
  private final Dataset data;
  private final Transactions transactions;

  Locker(Recorder recorder, Dataset data, Transactions transactions) {
    this.recorder = recorder;
    this.data = data;
    this.transactions = transactions;
  }

  void round() throws InterruptedException {
    HistoryFile history = recorder.history;
    long[] keys = transactions.toCheckOut();
    try (Checkout checkout = recorder.database.lock(keys)) {
      long granted = history.now();
      long confirmed = granted;
      for (int step = 0; step < 5; step++) {
        transactions.change(keys[0], "lock");
        askAboutHolders();
        Thread.sleep(100);
        long asked = history.now();
        if (!checkout.isHeld()) {
          break;
        }
        confirmed = asked;
      }
      history.add(new Event.Held(keys, new Span(granted, confirmed)));
    } catch (LockedException heldByAnother) {
      askAboutHolders();
    }
  }

  private void askAboutHolders() {
    HistoryFile history = recorder.history;
    for (long key : transactions.pick(data.lockable(), 3)) {
      long asked = history.now();
      recorder
          .database
          .lockHolder(key)
          .ifPresent(
              name -> history.add(new Event.HolderSeen(name, new Span(asked, history.now()))));
    }
  }
}
