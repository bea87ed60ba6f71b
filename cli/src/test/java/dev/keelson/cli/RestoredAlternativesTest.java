package dev.keelson.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.client.Database;
import dev.keelson.client.EditingSession;
import dev.keelson.client.View;
import dev.keelson.client.internal.index.StoredSums;
import dev.keelson.objects.Keelson;
import dev.keelson.objects.ObjectTransaction;
import dev.keelson.objects.Sum;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A restore has no history, and an alternative's clashes are listed and resolved without one. */
class RestoredAlternativesTest extends RestoreFixture {
  @Test
  void aMergeKeepsTheColleaguesRoots() throws IOException {
    Cluster original = cluster(1);
    Database db = connect(original.options());
    try (EditingSession trial = db.alternative("trial")) {
      trial.write("name", tx -> tx.setRoot("tug", tx.create(VALUE)));
    }
    List<String> ships = IntStream.range(0, 200).mapToObj(n -> "ship-" + n).toList();
    db.write(tx -> ships.forEach(ship -> tx.setRoot(ship, tx.create(VALUE))));

    Database restored = connect(restored(original, backup(original)).options());
    try (EditingSession trial = restored.alternative("trial")) {
      trial.clashes().forEach(trial::keepMine);
      trial.save();
    }
    assertThat(restored.<Map<String, Long>>read(View::roots).keySet())
        .containsAll(ships)
        .contains("tug");
  }

  @Test
  void aDeletedSumClashesOnceAndCanBeIgnored() throws IOException {
    Cluster original = cluster(1);
    Keelson db = Keelson.of(connect(original.options()));
    Sum grams = db.update(ObjectTransaction::createSum);
    spread(grams, db, Keelson.of(connect(original.options())));
    long pump = db.raw().update(tx -> tx.create(VALUE));
    try (var trial = db.alternative("trial")) {
      trial.write("weigh", tx -> tx.raw().modify(pump, _ -> new byte[(int) grams.get(tx)]));
    }
    db.write(
        tx -> {
          grams.delete(tx);
          tx.raw().delete(pump);
        });

    Database restored = connect(restored(original, backup(original)).options());
    try (EditingSession trial = restored.alternative("trial")) {
      assertThat(trial.clashes()).hasSize(2).allSatisfy(trial::keepMine);
      trial.save();
    }
  }

  @Test
  void anEditThatReadMoreThanItsCacheHoldsHasNoClashes() throws IOException {
    Cluster original = cluster(1);
    Database db = connect(original.options().withCacheBytes(8 << 20));
    long[] plates =
        db.update(
            tx -> IntStream.range(0, 3000).mapToLong(_ -> tx.create(new byte[5000])).toArray());
    try (EditingSession trial = db.alternative("trial")) {
      trial.write("survey", tx -> LongStream.of(plates).forEach(tx::get));
    }

    assertThat(
            connect(restored(original, backup(original)).options()).alternative("trial").clashes())
        .isEmpty();
  }

  /** A sum gets its parts when an addition has lost to another. */
  private static void spread(Sum sum, Keelson db, Keelson colleague) {
    AtomicBoolean isFirst = new AtomicBoolean(true);
    db.write(
        tx -> {
          sum.get(tx);
          sum.add(tx, 1);
          if (isFirst.getAndSet(false)) {
            colleague.write(theirs -> sum.add(theirs, 1));
          }
        });
    assertThat(db.raw().<List<Long>>read(view -> StoredSums.partsIn(view.get(sum.id()))))
        .isNotEmpty();
  }
}
