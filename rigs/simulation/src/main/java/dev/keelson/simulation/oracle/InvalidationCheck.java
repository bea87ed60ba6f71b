package dev.keelson.simulation.oracle;

import dev.keelson.protocol.Answer;
import dev.keelson.protocol.Call;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.ObjectSet;
import dev.keelson.protocol.PageImage;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import dev.keelson.protocol.Version;
import dev.keelson.protocol.Write;
import dev.keelson.simulation.world.Connection;
import dev.keelson.simulation.world.Tap;
import dev.keelson.simulation.world.Violation;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * A gateway must tell a session of every change to an object that it has agreed to track (I5). The
 * {@link Oracle} notices a lost invalidation only if the client reads that copy again in time.
 */
public final class InvalidationCheck implements Tap {
  /** What a gateway has told one session. */
  private static final class Told {
    /** By tracked object, the number up to which the session knows of its changes. */
    final Map<Long, Long> copies = new HashMap<>();

    long through;

    void note(List<Version> versions) {
      versions.forEach(
          version ->
              copies.computeIfPresent(
                  version.id(), (_, known) -> Math.max(known, version.number())));
    }
  }

  private final Map<Connection, Told> sessions = new LinkedHashMap<>();

  /** By number, the writes of the commits that have been acknowledged. */
  private final NavigableMap<Long, long[]> commits = new TreeMap<>();

  /** Every disk has been rolled back. */
  public void onHistoryLost() {
    sessions.clear();
    commits.clear();
  }

  @Override
  public void onArrival(Connection connection, Call call) {
    if (call.request() instanceof Request.Forget forget
        && sessions.get(connection) instanceof Told told) {
      ObjectSet.ofPages(forget.pages().clone(), _ -> Ids.ALL_SLOTS).forEach(told.copies::remove);
      forget.objects().forEach(told.copies::remove);
    }
  }

  @Override
  public void onPush(Connection connection, Answer answer) {
    onChanges(connection, answer);
  }

  @Override
  public void onAnswer(Connection connection, Request request, Answer answer) {
    onChanges(connection, answer);
    if (request instanceof Request.Fetch fetch && answer.reply() instanceof Reply.Pages pages) {
      Told told = sessions.computeIfAbsent(connection, _ -> new Told());
      for (int i = 0; i < pages.pages().size(); i++) {
        PageImage image = pages.pages().get(i);
        long mask = fetch.queries().get(i).mask();
        if (image.tracked()) {
          ObjectSet.ofPages(new long[] {image.page()}, _ -> mask)
              .forEach(id -> told.copies.merge(id, pages.snapshot(), Math::max));
          told.note(image.later());
        }
      }
      checkAfter(Math.min(pages.snapshot(), told.through), connection, told);
    } else if (request instanceof Request.Commit commit
        && answer.reply() instanceof Reply.Committed(long number)) {
      long[] ids = commit.writes().stream().mapToLong(Write::id).toArray();
      commits.put(number, ids);
      sessions.forEach((other, told) -> check(number, ids, other, told));
    }
  }

  private void onChanges(Connection connection, Answer answer) {
    if (answer.changes() instanceof Answer.Changes changes) {
      Told told = sessions.computeIfAbsent(connection, _ -> new Told());
      long before = told.copies.isEmpty() ? changes.through() : told.through;
      told.through = changes.through();
      told.note(changes.versions());
      checkAfter(before, connection, told);
    }
  }

  private void checkAfter(long after, Connection connection, Told told) {
    commits
        .subMap(after, false, told.through, true)
        .forEach((number, ids) -> check(number, ids, connection, told));
  }

  private static void check(long number, long[] ids, Connection connection, Told told) {
    for (int i = 0; i < ids.length && number <= told.through && !told.copies.isEmpty(); i++) {
      if (told.copies.getOrDefault(ids[i], number) < number) {
        throw new Violation(
            "invalidation",
            "%s has passed commit %d without telling a holder of object %d"
                .formatted(connection.gateway(), number, ids[i]));
      }
    }
  }
}
