package dev.keelson.microbench;

import dev.keelson.client.ClientOptions;
import dev.keelson.client.ConflictException;
import dev.keelson.client.Database;
import dev.keelson.client.EditingSession;
import dev.keelson.client.EditingSession.Edit;
import dev.keelson.client.KeelsonException;
import dev.keelson.client.LockedException;
import dev.keelson.client.Transaction;
import dev.keelson.client.View;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.LongStream;

/** Times claims and editing sessions on few and on many objects, through a running cluster. */
final class Workday {
  private static final int OBJECTS = 100_000;
  private static final int ROUNDS = 7;

  private final Database ann;
  private final Database bob;
  private final long[] zone;
  private final Map<String, List<Long>> nanos = new LinkedHashMap<>();

  private Workday(Database ann, Database bob) {
    this.ann = ann;
    this.bob = bob;
    zone = ann.update(tx -> LongStream.range(0, OBJECTS).map(_ -> tx.create(value(0))).toArray());
  }

  static void run(ClientOptions options) {
    try (Database ann = Database.connect(options.withName("ann"));
        Database bob = Database.connect(options.withName("bob"))) {
      Workday day = new Workday(ann, bob);
      for (int size : new int[] {10, OBJECTS}) {
        day.report(size + " objects", () -> day.round(Arrays.copyOf(day.zone, size)));
      }
      day.report("1,000 edits of one object each", () -> day.manyEdits(1_000));
      day.manyClaims(10_000);
    }
  }

  private void round(long[] ids) {
    time("claim", () -> ann.claim("zone", ids));
    time("a colleague's refusal", () -> expect(LockedException.class, () -> touch(ids[0])));
    time("release", () -> ann.releaseClaim("zone"));
    EditingSession session = ann.edit();
    time("display without a session", () -> ann.read(view -> draw(view, ids)));
    time("display, no edits", () -> session.read(view -> draw(view, ids)));
    time("edit", () -> session.write("all", tx -> rewrite(tx, ids)));
    time("display, all edited", () -> session.read(view -> draw(view, ids)));
    conflictAndSave(session, ids[0]);
    time("the same write without a session", () -> ann.write(tx -> rewrite(tx, ids)));
    session.write("create", tx -> Arrays.stream(ids).forEach(_ -> tx.create(value(0))));
    time("save of new objects", session::save);
  }

  private void manyEdits(int count) {
    EditingSession session = ann.edit();
    for (long id : Arrays.copyOf(zone, count)) {
      time("edit", () -> session.write("one", tx -> rewrite(tx, id)));
    }
    time("display of the zone", () -> session.read(view -> draw(view, zone)));
    Edit last = session.edits().getLast();
    time("discard", () -> session.discard(last));
    conflictAndSave(session, zone[0]);
  }

  private void conflictAndSave(EditingSession session, long contested) {
    touch(contested);
    time("save that conflicts", () -> expect(ConflictException.class, session::save));
    time("clashes", session::clashes);
    time("redo", session::redo);
    time("save", session::save);
  }

  private void manyClaims(int count) {
    long[] ids = Arrays.copyOf(zone, count);
    Arrays.stream(ids).parallel().forEach(id -> ann.claim("part " + id, id));
    report(
        count + " claims",
        () -> {
          time("list", bob::claims);
          time("a write elsewhere", () -> touch(zone[count]));
        });
    Arrays.stream(ids).parallel().forEach(id -> ann.releaseClaim("part " + id));
  }

  private void touch(long id) {
    bob.write(tx -> rewrite(tx, id));
  }

  private static void rewrite(Transaction tx, long... ids) {
    tx.prefetch(ids);
    for (long id : ids) {
      tx.put(id, value(Objects.requireNonNull(tx.get(id))[0] + 1));
    }
  }

  private static long draw(View view, long[] ids) {
    byte[] buffer = value(0);
    return Arrays.stream(ids).map(id -> view.read(id, buffer)).sum();
  }

  private static byte[] value(int first) {
    byte[] value = new byte[SyntheticGateway.OBJECT_BYTES];
    value[0] = (byte) first;
    return value;
  }

  private static void expect(Class<? extends KeelsonException> refusal, Runnable call) {
    try {
      call.run();
    } catch (KeelsonException e) {
      if (refusal.isInstance(e)) {
        return;
      }
      throw e;
    }
    throw new IllegalStateException("No " + refusal.getSimpleName());
  }

  private void time(String what, Runnable call) {
    long start = System.nanoTime();
    call.run();
    nanos.computeIfAbsent(what, _ -> new ArrayList<>()).add(System.nanoTime() - start);
  }

  private void report(String title, Runnable round) {
    nanos.clear();
    for (int i = 0; i < ROUNDS; i++) {
      round.run();
    }
    System.out.println(title + ", median ms");
    nanos.forEach(
        (what, all) -> {
          Collections.sort(all);
          System.out.printf("  %-34s %8.1f%n", what, all.get(all.size() / 2) / 1e6);
        });
  }
}
