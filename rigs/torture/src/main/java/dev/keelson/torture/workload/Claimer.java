package dev.keelson.torture.workload;

import dev.keelson.client.AccessDeniedException;
import dev.keelson.client.Admin;
import dev.keelson.client.Claim;
import dev.keelson.client.LockedException;
import dev.keelson.torture.history.Event;
import dev.keelson.torture.history.Event.Span;
import dev.keelson.torture.history.HistoryFile;
import java.time.Duration;

/**
 * Holds a claim nearly all the time, on objects that others lock and write. It releases most, and
 * first breaks some as an admin. The claim of a killed process must stand until it expires.
 */
final class Claimer {
  private static final Duration LIFE = Duration.ofSeconds(15);

  /** The log's clock can be this far behind when a claim is taken. */
  private static final Duration CLOCK_LAG = Duration.ofSeconds(2);

  private static final int BREAK_EVERY = 4;

  private final Recorder recorder;
  private final HistoryFile history;
  private final Admin admin;
  private final Dataset data;
  private final Transactions transactions;
  private final String prefix;
  private int rounds;

  Claimer(Recorder recorder, Admin admin, Dataset data, Transactions transactions, String name) {
    this.recorder = recorder;
    this.history = recorder.history;
    this.admin = admin;
    this.data = data;
    this.transactions = transactions;
    this.prefix = name + "/";
  }

  void round() throws InterruptedException {
    releaseAll();
    long[] keys = transactions.toCheckOut();
    long called = history.now();
    Claim claim;
    try {
      claim = recorder.database.claim(prefix + called, LIFE, keys);
    } catch (LockedException heldByAnother) {
      intrude();
      return;
    }
    Span span = new Span(history.now(), called + LIFE.minus(CLOCK_LAG).toNanos() / 1000);
    history.add(new Event.Claimed(claim.number(), claim.holder(), keys, span));
    for (int step = 0; step < 5; step++) {
      transactions.change(keys[0], "claim");
      intrude();
      Thread.sleep(100);
    }
    if (++rounds % BREAK_EVERY == 0) {
      breakAndWrite(claim, keys[0]);
    }
  }

  void releaseAll() {
    for (Claim claim : recorder.database.ownClaims()) {
      if (claim.name().startsWith(prefix)) {
        note(claim, Event.ClaimStep.RELEASING);
        recorder.database.releaseClaim(claim.name());
        note(claim, Event.ClaimStep.RELEASED);
      }
    }
  }

  private void breakAndWrite(Claim claim, long key) {
    note(claim, Event.ClaimStep.BREAKING);
    try {
      admin.breakClaim(claim.number());
    } catch (AccessDeniedException noAdmin) {
      return; // A recording may be made with a writer's certificate.
    }
    note(claim, Event.ClaimStep.BROKEN);
    transactions.change(key, "");
  }

  /** Asks about, and tries to write, objects that others may have claimed. */
  private void intrude() {
    long[] keys = transactions.pick(data.lockable(), 3);
    for (long key : keys) {
      long asked = history.now();
      long claim = recorder.database.claimOn(key).map(Claim::number).orElse(0L);
      history.add(new Event.ClaimSeen(key, claim, new Span(asked, history.now())));
    }
    transactions.change(keys[0], "");
  }

  private void note(Claim claim, Event.ClaimStep step) {
    history.add(new Event.ClaimEnding(claim.number(), step, history.now()));
  }
}
