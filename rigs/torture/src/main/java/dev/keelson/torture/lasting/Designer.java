package dev.keelson.torture.lasting;

import dev.keelson.client.ClientOptions;
import dev.keelson.client.ConflictException;
import dev.keelson.client.KeelsonException;
import dev.keelson.objects.Index;
import dev.keelson.objects.Keelson;
import dev.keelson.objects.ObjectEditingSession;
import dev.keelson.objects.ObjectTransaction;
import dev.keelson.objects.ObjectView;
import dev.keelson.objects.Ref;
import dev.keelson.objects.RefSet;
import dev.keelson.objects.Sum;
import dev.keelson.protocol.MalformedException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.LongStream;

/**
 * A process that makes numbered edits until it is killed, and often saves them. Each adds 1 to a
 * sum, and every third also files a new pipe. It prints how many edits it has found, and then the
 * number of each that has returned.
 */
public final class Designer {
  /** In place of a file's name: the session is the alternative of this name. */
  static final String ALTERNATIVE = "alternative";

  record Pipe(long number) {}

  record Zone(Sum edits, Index<Long, Pipe> byNumber, RefSet<Pipe> pipes) {
    static Ref<Zone> create(ObjectTransaction tx) {
      return tx.create(
          new Zone(
              tx.createSum(), tx.createIndex(Long.class, Pipe.class), tx.createSet(Pipe.class)));
    }

    void edit(ObjectTransaction tx, long number) {
      edits.add(tx, 1);
      if (number % 3 == 0) {
        Ref<Pipe> pipe = tx.create(new Pipe(number));
        byNumber.put(tx, number, pipe);
        pipes.add(tx, pipe);
      }
    }

    /** The number of edits, or -1 if the structures do not agree on it. */
    long count(ObjectView view) {
      long count = edits.get(view);
      List<Long> filed =
          byNumber.entries(view).map(entry -> view.get(entry.getValue()).number).toList();
      return filed.equals(LongStream.rangeClosed(1, count / 3).mapToObj(n -> 3 * n).toList())
              && pipes.stream(view).count() == filed.size()
          ? count
          : -1;
    }
  }

  private Designer() {}

  /** Takes the session's file, the zone's id, a seed and the nodes' addresses. */
  public static void main(String[] arguments) throws InterruptedException {
    ProcessHandle parent = ProcessHandle.current().parent().orElseThrow();
    String home = arguments[0];
    Ref<Zone> ref = Ref.of(Zone.class, Long.parseLong(arguments[1]));
    Random random = new Random(Long.parseLong(arguments[2]));
    ClientOptions options =
        ClientOptions.of(arguments[3].split(","))
            .withName("designer")
            .withTimeout(Duration.ofSeconds(4));
    Keelson db = insist(parent, () -> Keelson.connect(options));
    Zone zone = insist(parent, () -> db.read(view -> view.get(ref)));
    while (parent.isAlive()) {
      try (ObjectEditingSession session =
          insist(
              parent,
              () -> home.equals(ALTERNATIVE) ? db.alternative(home) : db.edit(Path.of(home)))) {
        long count = insist(parent, () -> session.<Long>read(zone::count));
        System.out.println(count);
        while (random.nextInt(4) > 0) {
          long number = ++count;
          insist(parent, () -> session.write("edit", tx -> zone.edit(tx, number)));
          System.out.println(number);
        }
        insist(parent, session::save);
      }
      Thread.sleep(10);
    }
  }

  private static <T> T insist(ProcessHandle parent, Supplier<T> call) throws InterruptedException {
    while (true) {
      try {
        return call.get();
      } catch (KeelsonException e) {
        if (e instanceof ConflictException
            || e.getCause() instanceof MalformedException
            || !parent.isAlive()) {
          throw e;
        }
        System.err.println(e);
        Thread.sleep(100);
      }
    }
  }
}
