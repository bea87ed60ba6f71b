package dev.keelson.server.gateway;

import dev.keelson.protocol.Ids;
import dev.keelson.protocol.ObjectSet;
import dev.keelson.protocol.Reply;
import dev.keelson.server.ledger.Feed;
import dev.keelson.server.replication.Raft;
import dev.keelson.server.support.Context;
import dev.keelson.server.wire.PeerMessage;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Callback locking, for measurement only: it does not survive a node's failure. A cached copy is a
 * read lock, and a writer goes on once every holder has given it up or lost its session.
 */
final class Callbacks {
  /** A write lock, at its writer's gateway. */
  static final class Lock {
    final long key;
    final Session session;
    final ObjectSet objects;
    final Runnable then;
    int awaited;

    Lock(long key, Session session, ObjectSet objects, Runnable then) {
      this.key = key;
      this.session = session;
      this.objects = objects;
      this.then = then;
    }
  }

  /** The same lock at any gateway. */
  private static final class Recall {
    final int from;
    final PeerMessage.Recall message;
    int awaited = 1;

    Recall(int from, PeerMessage.Recall message) {
      this.from = from;
      this.message = message;
    }
  }

  /** A callback that its workstation has not acknowledged. */
  static final class Sent {
    final ObjectSet objects;
    private final List<Recall> recalls = new ArrayList<>(2);

    Sent(ObjectSet objects) {
      this.objects = objects;
    }
  }

  private final Context context;
  private final Raft raft;
  private final Feed feed;
  private final Sessions sessions;
  private final Map<Long, Lock> locks = new LinkedHashMap<>();
  private final Map<Long, Recall> recalls = new HashMap<>();
  private final Long2IntOpenHashMap writers = new Long2IntOpenHashMap();
  private final Map<Long, List<Runnable>> readers = new HashMap<>();

  Callbacks(Context context, Raft raft, Feed feed, Sessions sessions) {
    this.context = context;
    this.raft = raft;
    this.feed = feed;
    this.sessions = sessions;
    sessions.onClosed = this::onClosed;
    sessions.onTracked = this::onTracked;
    sessions.onAnswered = (session, call) -> unlock(session, -call);
  }

  Lock lock(Session session, ObjectSet objects, boolean leaf, Runnable then) {
    Lock lock = new Lock(context.randomId(), session, objects, then);
    locks.put(lock.key, lock);
    feed.members()
        .forEach(
            node -> {
              lock.awaited++;
              context.send(node, new PeerMessage.Recall(lock.key, session.number, objects, leaf));
            });
    return lock;
  }

  void unlock(Session session, long name) {
    if (session.writeLocks.remove(name) instanceof Lock lock) {
      locks.remove(lock.key);
      feed.members()
          .forEach(
              node -> context.send(node, new PeerMessage.Lifted(lock.key, raft.appliedIndex())));
    }
  }

  void onMessage(int from, PeerMessage.ToCallbacks message) {
    switch (message) {
      case PeerMessage.Recall recall -> recall(new Recall(from, recall));
      case PeerMessage.Recalled(long key) -> {
        if (locks.get(key) instanceof Lock lock && --lock.awaited == 0) {
          lock.then.run();
        }
      }
      case PeerMessage.Lifted(long key, long index) -> raft.whenApplied(index, () -> lift(key));
    }
  }

  void onAcknowledged(Session session, long key) {
    if (session.callbacks.remove(key) instanceof Sent sent) {
      sent.recalls.forEach(this::countDown);
    }
  }

  /**
   * Gives a read lock back once nobody writes the object, and with it all the others that were
   * called back only once.
   */
  void acquire(Session session, long id, Runnable then) {
    if (writers.containsKey(id)) {
      readers.computeIfAbsent(id, _ -> new ArrayList<>()).add(() -> acquire(session, id, then));
      return;
    }
    LongArrayList regained = new LongArrayList();
    session.recalled.forEach(
        (other, times) -> {
          if (other == id || (times == 1 && !writers.containsKey((long) other))) {
            regained.add((long) other);
          }
        });
    regained.forEach((long other) -> session.recalled.remove(other));
    sessions.tell(session, new Reply.Regained(ObjectSet.of(regained.toLongArray())));
    then.run();
  }

  /** A page that is fetched while some of it is being written comes without those read locks. */
  void onTracked(Session session, long page) {
    LongArrayList ids = new LongArrayList();
    for (int slot = 0; slot < 64 && !writers.isEmpty(); slot++) {
      long id = Ids.of(page, slot);
      if (writers.containsKey(id) && session.recalled.addTo(id, 1) == 0) {
        ids.add(id);
      }
    }
    if (!ids.isEmpty()) {
      sessions.tell(session, new Reply.Callback(0, ObjectSet.of(ids.toLongArray()), false));
    }
  }

  private void recall(Recall recall) {
    PeerMessage.Recall message = recall.message;
    recalls.put(message.key(), recall);
    Map<Session, LongArrayList> toCall = new LinkedHashMap<>();
    message
        .objects()
        .forEach(
            id -> {
              writers.addTo(id, 1);
              sessions
                  .interest()
                  .forEachHolder(
                      Ids.page(id),
                      session -> {
                        if (recall.from == context.node() && session.number == message.session()) {
                          return;
                        } else if (session.recalled.addTo(id, 1) == 0) {
                          toCall.computeIfAbsent(session, _ -> new LongArrayList()).add(id);
                          return;
                        }
                        for (Sent sent : session.callbacks.values()) {
                          if (sent.objects.contains(id)) {
                            await(sent, recall);
                          }
                        }
                      });
            });
    toCall.forEach(
        (session, ids) -> {
          Sent sent = new Sent(ObjectSet.of(ids.toLongArray()));
          await(sent, recall);
          session.callbacks.put(message.key(), sent);
          sessions.tell(session, new Reply.Callback(message.key(), sent.objects, message.leaf()));
        });
    countDown(recall);
  }

  private static void await(Sent sent, Recall recall) {
    sent.recalls.add(recall);
    recall.awaited++;
  }

  private void countDown(Recall recall) {
    if (--recall.awaited == 0) {
      context.send(recall.from, new PeerMessage.Recalled(recall.message.key()));
    }
  }

  private void lift(long key) {
    if (recalls.remove(key) instanceof Recall recall) {
      List<Runnable> woken = new ArrayList<>();
      recall
          .message
          .objects()
          .forEach(
              id -> {
                if (writers.addTo(id, -1) == 1) {
                  writers.remove(id);
                  woken.addAll(readers.getOrDefault(id, List.of()));
                  readers.remove(id);
                }
              });
      woken.forEach(Runnable::run);
    }
  }

  private void onClosed(Session session) {
    List.copyOf(session.callbacks.keySet()).forEach(key -> onAcknowledged(session, key));
    List.copyOf(session.writeLocks.keySet()).forEach(name -> unlock(session, name));
  }
}
