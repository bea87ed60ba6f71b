package dev.keelson.server.history;

import dev.keelson.protocol.CommitRecord;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Output;
import dev.keelson.protocol.TakeOver;
import dev.keelson.server.ledger.Decision;
import dev.keelson.server.ledger.Ledger;
import dev.keelson.server.ledger.LedgerView;
import dev.keelson.server.wire.Batch;
import dev.keelson.server.wire.Command;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Records who made each commit, when, and what it wrote. Every node does, from the feed.
 *
 * <p>The records are kept as the versions of a shard that exists only in the {@link History}, one
 * object for each commit. So they are saved, dropped and fetched from peers like any old version.
 * That shard has all ids above the real ones, since a real shard's 2^40 would run out within a
 * year.
 */
public final class CommitLog {
  private static final Command.Message NO_MESSAGE = new Command.Message(0, "", List.of(), null);

  public static final int SHARD = Ids.MAX_SHARDS;

  /** A commit's record, with its number. */
  public record Entry(long number, CommitRecord record) {}

  /** A commit whose time and message come later in its batch. */
  private record Noted(long number, Command.Commit commit, String author) {
    static Noted lastIn(Ledger ledger, Command.Commit commit) {
      String author = ledger.clients().nameOf(commit.id().client());
      return new Noted(ledger.commitNumber(), commit, Objects.requireNonNullElse(author, ""));
    }
  }

  private final LedgerView feed;
  private final History history;
  private final List<Noted> batch = new ArrayList<>();
  private final Output encoded = new Output();
  private long applied;

  /** Goes on after the last commit that the checkpoint had, with those rescued since. */
  public CommitLog(LedgerView feed, History history, long applied, List<Entry> rescued) {
    this.feed = feed;
    this.history = history;
    this.applied = applied;
    history.startShard(SHARD, applied, 0);
    rescued.forEach(this::add);
    onGap();
  }

  /**
   * The records in the log entries that a snapshot replaces, as far as the snapshot proves them
   * committed. No other node may have them: one that is sent a snapshot gets no records with it.
   *
   * @param entries those that follow the present ledger
   */
  public static List<Entry> committedIn(Stream<byte[]> entries, Ledger present, Ledger snapshot) {
    List<Entry> found = new ArrayList<>();
    Ledger ledger = present.copy();
    entries
        .map(Batch.CODEC::decode)
        .forEachOrdered(
            batch -> {
              List<Noted> commits = new ArrayList<>();
              ledger.advanceTo(batch.timeMillis());
              for (Command command : batch.commands()) {
                ledger.apply(command);
                if (command instanceof Command.Commit commit
                    && snapshot.descendsFrom(ledger.epoch(), ledger.commitNumber())) {
                  commits.add(Noted.lastIn(ledger, commit));
                }
              }
              describe(commits, batch, found::add);
            });
    return found;
  }

  public static long idOf(long number) {
    return Ids.firstOf(SHARD) + number;
  }

  /** The shard of an object's id, or of a record's. */
  public static int shardOf(long id) {
    return Math.min(Ids.shard(id), SHARD);
  }

  /** The id after a shard's last, for this shard too. */
  static long endOf(int shard) {
    return shard == SHARD ? Long.MAX_VALUE : Ids.firstOf(shard + 1);
  }

  public long applied() {
    return applied;
  }

  public void onDecision(Decision decision) {
    batch.add(Noted.lastIn(feed.ledger(), decision.commit()));
  }

  public void onBatch(Batch whole) {
    describe(batch, whole, this::add);
    batch.clear();
    if (!feed.ledger().takeOvers().isEmpty()
        && feed.ledger().takeOvers().getLast() instanceof TakeOver last
        && last.lastKept() == applied) {
      applied = last.resumedAt(); // There are no records between, so none is missed.
    }
    onGap();
  }

  /** Notes that the commits which the ledger has beyond the last recorded one were missed. */
  public void onGap() {
    missThrough(feed.ledger().commitNumber());
  }

  /** Records a commit, unless the log has passed it. */
  public void add(Entry entry) {
    if (entry.number > applied) {
      missThrough(entry.number - 1);
      encoded.clear();
      CommitRecord.CODEC.at(feed.ledger().version()).write(entry.record, encoded);
      applied = entry.number;
      history.generation().add(idOf(applied), applied, false, encoded.array(), encoded.size());
    }
  }

  private void missThrough(long number) {
    if (number > applied) {
      history.addGap(SHARD, applied + 1, number);
      applied = number;
    }
  }

  private static void describe(List<Noted> commits, Batch batch, Consumer<Entry> visitor) {
    long millis = CommitRecord.UNDATED;
    boolean isRecorded = false;
    Long2ObjectOpenHashMap<Command.Message> messages = new Long2ObjectOpenHashMap<>(0);
    for (Command command : batch.commands()) {
      if (command instanceof Command.Timestamp stamp) {
        millis = stamp.millis();
        isRecorded = true;
      } else if (command instanceof Command.Undated) {
        isRecorded = true;
      } else if (command instanceof Command.Message message) {
        messages.put(message.stageKey(), message);
      }
    }
    // The first release's entries have neither command. Its commits are left out.
    if (isRecorded) {
      for (Noted noted : commits) {
        Command.Commit commit = noted.commit;
        Command.Message message = messages.getOrDefault(commit.stageKey(), NO_MESSAGE);
        visitor.accept(
            new Entry(
                noted.number,
                new CommitRecord(
                    millis,
                    noted.author,
                    message.text(),
                    commit.written(),
                    commit.deleted(),
                    message.edits(),
                    message.undoes())));
      }
    }
  }
}
