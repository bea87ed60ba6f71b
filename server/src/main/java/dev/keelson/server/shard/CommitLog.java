package dev.keelson.server.shard;

import dev.keelson.protocol.CommitRecord;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Output;
import dev.keelson.server.ledger.Decision;
import dev.keelson.server.ledger.LedgerView;
import dev.keelson.server.support.ClusterClock;
import dev.keelson.server.wire.Batch;
import dev.keelson.server.wire.Command;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * Records who made each commit, when, and what it wrote. Every node does, from the feed.
 *
 * <p>The records are kept as the versions of a shard that exists only in the {@link History}, one
 * object for each commit. So they are saved, dropped and fetched from peers like any old version.
 */
public final class CommitLog {
  public static final int SHARD = Ids.MAX_SHARDS;

  private record Noted(Decision decision, String author) {}

  private final ClusterClock clock;
  private final LedgerView feed;
  private final History history;
  private final List<Noted> batch = new ArrayList<>();
  private final Long2ObjectOpenHashMap<String> messages = new Long2ObjectOpenHashMap<>();
  private final Output encoded = new Output();
  private long applied;

  /** Goes on after the last commit that the checkpoint had. */
  CommitLog(ClusterClock clock, LedgerView feed, History history, long applied) {
    this.clock = clock;
    this.feed = feed;
    this.history = history;
    this.applied = applied;
    history.startShard(SHARD, applied, 0);
    onGap();
  }

  static long idOf(long number) {
    return Ids.firstOf(SHARD) + number;
  }

  long applied() {
    return applied;
  }

  void onDecision(Decision decision) {
    String author = feed.ledger().clients().nameOf(decision.commit().id().client());
    batch.add(new Noted(decision, Objects.requireNonNullElse(author, "")));
  }

  void onBatch(Batch whole) {
    long millis = 0;
    for (Command command : whole.commands()) {
      if (command instanceof Command.Timestamp stamp) {
        millis = stamp.millis();
        clock.onLogged(millis);
      } else if (command instanceof Command.Message message) {
        messages.put(message.stageKey(), message.text());
      }
    }
    // The first release's entries have no time. Its commits are left out.
    if (millis != 0) {
      for (Noted noted : batch) {
        record(noted, millis);
      }
    }
    batch.clear();
    messages.clear();
    onGap();
  }

  /** Notes that the commits which the ledger has beyond the last recorded one were missed. */
  void onGap() {
    long number = feed.ledger().commitNumber();
    if (number > applied) {
      history.addGap(SHARD, applied + 1, number);
      applied = number;
    }
  }

  private void record(Noted noted, long millis) {
    Command.Commit commit = noted.decision.commit();
    String message = messages.isEmpty() ? "" : messages.getOrDefault(commit.stageKey(), "");
    encoded.clear();
    CommitRecord.CODEC.write(
        new CommitRecord(millis, noted.author, message, commit.written(), commit.deleted()),
        encoded);
    applied = noted.decision.number();
    history.generation().add(idOf(applied), applied, false, encoded.array(), encoded.size());
  }
}
