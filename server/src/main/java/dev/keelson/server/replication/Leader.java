package dev.keelson.server.replication;

import dev.keelson.server.limits.RaftLimits;
import dev.keelson.server.support.CoreContext;
import dev.keelson.server.support.Counter;
import dev.keelson.server.wire.LogEntry;
import dev.keelson.server.wire.LogSnapshot;
import dev.keelson.server.wire.PeerMessage.Append;
import dev.keelson.server.wire.PeerMessage.Appended;
import dev.keelson.server.wire.PeerMessage.Installing;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A leader's term: sends the log to every member, and works out how far it is committed. */
final class Leader {

  /** A follower that lags the others' answers by this much is said to be silent. */
  private static final long SILENT_MICROS = 300_000;

  /** Followers answer a new leader only once its term is on their disks. */
  private static final long FIRST_ANSWER_MICROS = 700_000;

  /** A follower is silent while it installs a snapshot. */
  private static final long INSTALL_MICROS = 2_000_000;

  private final CoreContext context;
  private final RaftLog log;
  private final StateMachine machine;
  private final ElectionBackoff backoff;
  private final SnapshotSender snapshots;

  /** The last is the second site's. */
  private final List<FeedRelay> groups;

  /** The incarnations whose votes re-formed the group. They count although they are rejoining. */
  private final Set<Long> reformers;

  private final Map<Integer, Progress> followers = new TreeMap<>();
  private final long openingIndex;
  private final long startMicros;

  /** {@link #startMicros} on the clock of {@link ElectionBackoff}. */
  private final long startedAt;

  /** In bytes. See {@link #extraLogWeight()}. */
  private long extraLogWeight;

  /** The last message of the running {@link #replicate}, and null outside it. */
  private @Nullable Append lastAppend;

  Leader(
      CoreContext context,
      RaftLog log,
      StateMachine machine,
      ElectionBackoff backoff,
      Supplier<Supplier<LogSnapshot>> capture,
      Set<Long> reformers) {
    this.context = context;
    this.log = log;
    this.machine = machine;
    this.snapshots = new SnapshotSender(context, log, machine.identity(), capture);
    this.groups =
        Stream.generate(() -> new FeedRelay(context)).limit(FeedRelay.GROUPS + 1).toList();
    this.reformers = reformers;
    this.backoff = backoff;
    this.startMicros = context.now();
    this.startedAt = backoff.now();
    this.openingIndex = log.lastIndex() + 1;
    updateFollowers();
    append(new LogEntry.Marker());
  }

  /** The term's first entry. Once it is committed, so is everything from earlier terms. */
  long openingIndex() {
    return openingIndex;
  }

  long append(LogEntry.Body body) {
    log.write(log.lastIndex() + 1, List.of(new LogEntry(log.term(), body)));
    context.count(Counter.LOG_ENTRIES);
    return log.lastIndex();
  }

  void updateFollowers() {
    Set<Integer> wanted = new TreeSet<>(machine.members());
    List<Integer> mirrors = machine.mirrors();
    wanted.addAll(mirrors);
    wanted.addAll(log.voters());
    wanted.remove(context.node());
    followers.keySet().retainAll(wanted);
    for (int node : wanted) {
      followers.computeIfAbsent(node, _ -> newProgress(0)).isMirror = mirrors.contains(node);
    }
  }

  void onAppended(int from, Appended reply) {
    Progress progress = followers.get(from);
    if (progress == null) {
      return;
    }
    if (progress.boot == 0) {
      progress.boot = reply.boot();
    } else if (progress.boot != reply.boot()) {
      // It restarted and may have lost its disk, so nothing that it said before stands.
      progress = newProgress(reply.boot());
      followers.put(from, progress);
    }
    progress.heardMicros = context.now();
    progress.heardAt = backoff.now();
    progress.rejoining = reply.rejoining();
    if (reply.rejoining() && progress.admitIndex == 0) {
      progress.admitIndex =
          reformers.contains(reply.boot()) ? openingIndex : append(new LogEntry.Marker());
    }
    if (reply.accepted()) {
      progress.match = Math.max(progress.match, reply.index());
      progress.next = Math.max(progress.next, progress.match + 1);
      progress.probing = false;
    } else {
      backUp(from, progress, Math.max(progress.match, reply.index()) + 1);
    }
  }

  void onInstalling(int from, Installing reply) {
    snapshots.onInstalling(from, reply);
  }

  /**
   * How much more of the log to keep than usual, so that a follower can go on from the snapshot
   * that it is sent. If the log grows by the snapshot's size meanwhile, the link is too slow for
   * that follower ever to catch up.
   */
  long extraLogWeight() {
    if (snapshots.largestBytes() > 0) {
      extraLogWeight = snapshots.largestBytes();
    } else if (extraLogWeight > 0 && followers.values().stream().noneMatch(this::isFarBehind)) {
      extraLogWeight = 0;
    }
    return extraLogWeight;
  }

  /**
   * The highest index of this term that a majority holds on disk, or 0. Until a new voter is
   * committed, that takes a majority of the voters before it too. Otherwise half of those could
   * lose their disks, and re-form the old group with the half that never heard of the change. For
   * that it is enough that they hold it, whether or not they count: one that is rejoining could
   * otherwise never be admitted.
   *
   * @param before the voters that are known to be committed
   */
  long committedIndex(List<Integer> before) {
    List<Integer> voters = log.voters();
    long index = heldByMajority(voters, this::heldBy);
    if (voters.size() == before.size() + 1 && voters.containsAll(before)) {
      index = Math.min(index, heldByMajority(before, this::storedBy));
    }
    return index >= openingIndex ? index : 0;
  }

  private long storedBy(int node) {
    return followers.get(node) instanceof Progress progress ? progress.match : heldBy(node);
  }

  private static long heldByMajority(List<Integer> voters, IntToLongFunction heldBy) {
    long[] held = new long[voters.size()];
    for (int i = 0; i < held.length; i++) {
      held[i] = heldBy.applyAsLong(voters.get(i));
    }
    Arrays.sort(held);
    return held[(held.length - 1) / 2];
  }

  /** How far that node has the log on disk, or 0 if it does not count. */
  long heldBy(int node) {
    if (node == context.node()) {
      return log.durableIndex();
    }
    return followers.get(node) instanceof Progress progress && counts(progress)
        ? progress.match
        : 0;
  }

  boolean hasLostQuorum() {
    return backoff.now() - startedAt > backoff.stretch(FIRST_ANSWER_MICROS)
        && !hasHeardMajority(backoff.stretch(RaftLimits.QUORUM_SILENCE_MICROS));
  }

  boolean hasHeardMajority(long withinMicros) {
    long since = backoff.now() - withinMicros;
    long present =
        log.voters().stream()
            .filter(
                node ->
                    node == context.node()
                        || (followers.get(node) instanceof Progress p
                            && counts(p)
                            && p.heardAt > since))
            .count();
    return present > log.voters().size() / 2;
  }

  /** The voter that is best placed to lead next, or 0. It has been sent the whole log. */
  int successor(IntPredicate isFit, Comparator<Integer> byFitness) {
    return log.voters().stream()
        .filter(node -> node != context.node() && isInStep(node) && !context.avoids(node))
        .filter(node -> progressOf(node).next > log.lastIndex() && isFit.test(node))
        .max(byFitness.thenComparingLong(node -> progressOf(node).match))
        .orElse(0);
  }

  /**
   * The followers that have stopped answering while most voters go on. After a pause of the
   * leader's own, nobody has answered, and so nobody is blamed.
   */
  List<Integer> silentNodes() {
    long[] heard =
        log.voters().stream()
            .mapToLong(
                node -> followers.get(node) instanceof Progress p ? p.heardMicros : context.now())
            .sorted()
            .toArray();
    long since = heard[(heard.length - 1) / 2] - SILENT_MICROS;
    List<Integer> silent = new ArrayList<>();
    followers.forEach(
        (node, progress) -> {
          if (Math.max(progress.heardMicros, startMicros) < since && !progress.isMirror) {
            silent.add(node);
          }
        });
    return silent;
  }

  /** Whether that node has caught up and is answering, so that it would be of use as a voter. */
  boolean isInStep(int node) {
    return node == context.node()
        || (followers.get(node) instanceof Progress progress
            && !progress.rejoining
            && progress.heardMicros > context.now() - RaftLimits.QUORUM_SILENCE_MICROS
            && progress.match >= Math.max(openingIndex, log.baseIndex()));
  }

  /**
   * A learner can do nothing with an entry until it is committed, so it is sent none before. That
   * spares it a second message, and keeps short the steps in which the leader only proposes.
   */
  void replicate(long commitIndex) {
    snapshots.flush();
    List<Integer> voters = log.voters();
    followers.forEach(
        (node, progress) -> {
          progress.probing |= progress.next <= log.baseIndex();
          FeedRelay group =
              groups.get(progress.isMirror ? FeedRelay.GROUPS : node % FeedRelay.GROUPS);
          if (!mayBeRelayed(node, progress) || !group.take(node, progress, log)) {
            long last =
                progress.probing ? 0 : voters.contains(node) ? log.lastIndex() : commitIndex;
            sendDue(
                progress,
                progress.match,
                last,
                commitIndex,
                entries -> send(node, progress, progress.next - 1, entries, commitIndex));
          }
        });
    for (FeedRelay group : groups) {
      if (group.begin(commitIndex)) {
        sendDue(
            group,
            group.bestMatch(),
            commitIndex,
            commitIndex,
            entries -> group.send(message(group.next - 1, entries, commitIndex, 0, 0)));
        group.end(
            (node, progress, previous) -> send(node, progress, previous, List.of(), commitIndex));
      }
    }
    lastAppend = null;
  }

  /** Sends the entries up to the last that fit the window, or else any news or heartbeat. */
  private void sendDue(
      Cursor cursor, long held, long last, long commitIndex, Consumer<List<LogEntry>> send) {
    long now = context.now();
    while (true) {
      List<LogEntry> entries = List.of();
      if (cursor.next <= last
          && log.weightBetween(held, cursor.next - 1) < RaftLimits.APPEND_WINDOW_BYTES) {
        entries = log.entriesFrom(cursor.next, RaftLimits.APPEND_BYTES);
        entries = entries.subList(0, (int) Math.min(entries.size(), last - cursor.next + 1));
      } else if (now < cursor.heartbeatMicros
          && cursor.sentCommit >= Math.min(Math.min(commitIndex, last), cursor.next - 1)) {
        return;
      }
      send.accept(entries);
      cursor.next += entries.size();
      cursor.sentCommit = commitIndex;
      cursor.heartbeatMicros = now + RaftLimits.HEARTBEAT_MICROS;
    }
  }

  private void backUp(int node, Progress progress, long next) {
    if (!progress.probing || next < progress.next) {
      progress.heartbeatMicros = Long.MIN_VALUE;
    }
    progress.probing = true;
    progress.next = Math.min(progress.next, next);
    if (progress.next <= log.baseIndex()) {
      snapshots.start(node);
    }
  }

  private void send(
      int node, Progress progress, long previous, List<LogEntry> entries, long commitIndex) {
    long admitBoot = progress.rejoining && progress.admitIndex != 0 ? progress.boot : 0;
    long admitIndex = admitBoot == 0 ? 0 : progress.admitIndex;
    context.send(node, message(previous, entries, commitIndex, admitBoot, admitIndex));
  }

  private Append message(
      long previous, List<LogEntry> entries, long commitIndex, long admitBoot, long admitIndex) {
    long kept = Math.max(previous, log.baseIndex());
    Append append =
        new Append(
            machine.identity(),
            log.term(),
            kept,
            log.termAt(kept),
            entries,
            commitIndex,
            admitBoot,
            admitIndex,
            log.voterChanges());
    // The host encodes a message once if several nodes in a row are sent that very object.
    append = lastAppend != null && append.equals(lastAppend) ? lastAppend : append;
    lastAppend = append;
    return append;
  }

  /** Only a learner that counts, and that no workstations wait for, relays or is relayed to. */
  private boolean mayBeRelayed(int node, Progress progress) {
    return (progress.isMirror || followers.size() >= FeedRelay.GROUPS + log.voters().size())
        && !progress.probing
        && !progress.rejoining
        && !context.roster().contains(node)
        && !log.voters().contains(node);
  }

  private boolean isFarBehind(Progress progress) {
    return progress.heardMicros > context.now() - INSTALL_MICROS
        && log.weightBetween(progress.match, log.lastIndex())
            > context.tuning().retainedLogBytes() / 2;
  }

  private Progress progressOf(int node) {
    return Objects.requireNonNull(followers.get(node));
  }

  private boolean counts(Progress progress) {
    return !progress.rejoining || reformers.contains(progress.boot);
  }

  private Progress newProgress(long boot) {
    Progress progress = new Progress();
    progress.boot = boot;
    progress.next = log.lastIndex() + 1;
    return progress;
  }
}
