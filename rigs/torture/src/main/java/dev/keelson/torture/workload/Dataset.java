package dev.keelson.torture.workload;

import dev.keelson.client.Database;
import dev.keelson.client.Transaction;
import dev.keelson.client.View;
import dev.keelson.protocol.Codec;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;
import java.util.stream.Stream;

/**
 * The objects that the workload shares, found through a named root.
 *
 * @param hot a few lists that most updates fight over, some of them large
 * @param warm lists that updates meet on now and then, several to a page
 * @param cold more than a small cache holds, and rarely written
 * @param registers lists that are often replaced blindly
 * @param parents lists that each refer to a child, which is deleted and created anew
 * @param lockable lists that clients check out, and sometimes replace blindly
 */
public record Dataset(
    long[] hot, long[] warm, long[] cold, long[] registers, long[] parents, long[] lockable) {
  private static final Codec<Dataset> CODEC = Codec.of(Dataset.class);

  static void createIfAbsent(Recorder recorder, String name) {
    if (recorder.database.read(view -> view.root(name)).isEmpty()) {
      recorder.update(
          (attempt, tx) -> {
            if (tx.root(name).isEmpty()) {
              tx.setRoot(name, tx.createApart(CODEC.encode(create(attempt, tx))));
            }
          });
    }
  }

  static Dataset find(Database database, String name) {
    return database.read(
        view -> CODEC.decode(Objects.requireNonNull(view.get(catalogue(view, name)))));
  }

  /** The commit that created it. */
  static long birth(Database database, String name) {
    return database.read(view -> view.version(catalogue(view, name)));
  }

  /** The object that lists the others. */
  private static long catalogue(View view, String name) {
    return view.root(name).orElseThrow(() -> new IllegalStateException("No dataset " + name));
  }

  private static Dataset create(Attempt attempt, Transaction tx) {
    record Group(int count, int perPage, IntUnaryOperator paddingBytes) {}
    Function<Group, long[]> create =
        group -> {
          long[] keys = new long[group.count];
          for (int i = 0; i < keys.length; i++) {
            long near = i % group.perPage == 0 ? 0 : keys[i - 1];
            keys[i] = attempt.create(tx, group.paddingBytes.applyAsInt(i), near);
          }
          return keys;
        };
    return new Dataset(
        create.apply(new Group(32, 1, i -> i % 16 == 0 ? 10_000 : i % 2 * 2000)),
        create.apply(new Group(1024, 16, i -> i % 5 * 100)),
        create.apply(new Group(2048, 16, i -> i % 64 == 0 ? 20_000 : 500)),
        create.apply(new Group(16, 2, _ -> 0)),
        create.apply(new Group(64, 4, _ -> 0)),
        create.apply(new Group(32, 4, _ -> 100)));
  }

  /** The hottest objects: a large list, a smaller one, a register and one that is checked out. */
  long[] plans() {
    return new long[] {hot[0], hot[1], registers[0], lockable[0]};
  }

  boolean isPlan(long key) {
    return Arrays.stream(plans()).anyMatch(plan -> plan == key);
  }

  /** The others are watched, and a watch is checked by the lengths of its lists. */
  boolean mayOverwrite(long key) {
    return Stream.of(registers, lockable).flatMapToLong(Arrays::stream).anyMatch(id -> id == key);
  }

  /** Every object but the children. */
  long[] all() {
    return Stream.of(hot, warm, cold, registers, parents, lockable)
        .flatMapToLong(Arrays::stream)
        .toArray();
  }
}
