package dev.keelson.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.client.ConflictException;
import dev.keelson.objects.internal.codec.GapTable;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** A tool changes only objects that it reads whole. */
@SuppressWarnings("SameNameButDifferent") // Two versions of each record.
class WholeOrRefusedTest extends SharedObjects {
  interface New {
    enum Metal {
      STEEL,
      ZINC,
      TITANIUM
    }

    record Fitting(String tag, int bore, String heat) {}

    record Pipe(String name, List<Fitting> fittings) {}

    record Laminate(List<Metal> metals, List<Integer> microns) {}
  }

  interface Old {
    enum Metal {
      STEEL,
      @Fallback
      UNKNOWN
    }

    record Fitting(String tag, int bore) {}

    record Pipe(String name, List<Fitting> fittings) {}

    record Laminate(List<Metal> metals, List<Integer> microns) {}
  }

  private static final New.Pipe PIPE =
      new New.Pipe(
          "main",
          List.of(new New.Fitting("F1", 50, "heat-50"), new New.Fitting("F2", 65, "heat-65")));
  private static final Old.Pipe BARE = new Old.Pipe("bare", List.of());

  private final Ref<Old.Pipe> pipe = store(PIPE).as(Old.Pipe.class);

  @Test
  void aRecordIsNotCutToBeRebuiltInAnotherTransaction() {
    assertRefused(tx -> tx.put(pipe, BARE), "Fitting", "heat", "UnknownFields", "forcePut");
    assertRefused(tx -> tx.delete(pipe), "heat", "forceDelete");
    assertThat(read(pipe, New.Pipe.class)).isEqualTo(PIPE);
  }

  @Test
  void renumberedRecordsDoNotSwapFields() {
    record Fitting(String tag, int bore) {}
    record Pipe(String name, List<Fitting> fittings) {}
    var renumbered = new Pipe("main", List.of(new Fitting("F1", 65)));
    assertRefused(tx -> tx.put(pipe.as(Pipe.class), renumbered), "heat");
  }

  @Test
  void aLaminateOfUnknownMetalsIsNotTurnedOver() {
    var metals = List.of(New.Metal.ZINC, New.Metal.STEEL, New.Metal.TITANIUM);
    var ref = store(new New.Laminate(metals, List.of(80, 12_000, 500))).as(Old.Laminate.class);
    assertRefused(
        tx ->
            tx.modify(
                ref, old -> new Old.Laminate(old.metals().reversed(), old.microns().reversed())),
        "Laminate.metals",
        "ZINC");
  }

  @Test
  void whatWasReadInPartIsStoredNowhereElse() {
    Old.Pipe seen = read(pipe);
    Old.Pipe around = new Old.Pipe("copy", seen.fittings().subList(0, 1));
    Ref<Old.Pipe> other = store(BARE);
    for (Old.Pipe value : List.of(seen, around)) {
      assertRefused(tx -> tx.create(value), "read in part", "heat");
      assertRefused(tx -> tx.put(other, value), "read in part");
      assertRefused(tx -> tx.overwrite(other, value), "read in part");
      assertRefused(tx -> tx.forcePut(other, value), "read in part");
    }
    store(new Old.Pipe("built anew", List.of(new Old.Fitting("F1", 50))));
  }

  @Test
  void norIsWhatTheHistoryGave() {
    Old.Pipe past = db.history().versions(pipe).findFirst().orElseThrow().value().orElseThrow();
    assertRefused(tx -> tx.create(past), "read in part");
  }

  @Test
  void aWholeRecordInsideOneThatWasReadInPartCanBeCopied() {
    @StoredAs("Pipe")
    record Nameless(List<New.Fitting> fittings) {}
    var copy = store(new New.Pipe("main", read(pipe, Nameless.class).fittings()));
    assertThat(read(copy)).isEqualTo(PIPE);
  }

  @Test
  void separateCallsDiscardOnPurpose() {
    db.write(tx -> tx.forcePut(pipe, new Old.Pipe("cut", tx.get(pipe).fittings().subList(1, 2))));
    assertThat(json(pipe)).isEqualTo("{'name':'cut','fittings':[{'tag':'F2','bore':65}]}");
    assertRefused(
        tx -> tx.forcePut(pipe.as(Old.Fitting.class), new Old.Fitting("F", 1)), "cannot become");

    Ref<Old.Pipe> other = store(PIPE).as(Old.Pipe.class);
    db.write(tx -> tx.forceDelete(other));
    assertThat(db.<Optional<Old.Pipe>>read(tx -> tx.find(other))).isEmpty();
  }

  @Test
  void whatCannotBeReadIsNotChangedOrDeleted() {
    @StoredAs("Pipe")
    record Other(int name) {}
    assertRefused(tx -> tx.put(pipe.as(Other.class), new Other(1)), "field name", "forcePut");
    assertRefused(tx -> tx.delete(pipe.as(Other.class)), "field name", "forceDelete");
    assertRefused(tx -> tx.delete(pipe.as(Old.Fitting.class)), "its type is Pipe");
  }

  @Test
  void aDeletionDoesNotTakeAFieldThatArrivesMeanwhile() {
    Ref<Old.Pipe> bare = store(BARE);
    try (var tx = db.begin()) {
      tx.delete(bare);
      db.write(newer -> newer.put(bare.as(New.Pipe.class), PIPE));
      assertThatThrownBy(tx::commit).isInstanceOf(ConflictException.class);
    }
  }

  @Test
  void aSessionsEditIsRefusedAtOnce() {
    ObjectEditingSession session = db.edit();
    assertThatThrownBy(() -> session.write("cut", tx -> tx.put(pipe, BARE)))
        .hasMessageContaining("heat");
    assertThat(session.edits()).isEmpty();
  }

  @Test
  void theCacheCountsWhatItTakesToRememberTheInstances() {
    var many = store(new New.Pipe("many", Collections.nCopies(500, PIPE.fittings().getFirst())));
    read(many);
    long current = db.stats().cachedBytes();
    read(many, Old.Pipe.class);
    assertThat(db.stats().cachedBytes() - current).isGreaterThan(500 * GapTable.ENTRY_BYTES);
  }

  @Test
  void aKindsNameIsNotDropped() {
    record Seat(New.Fitting fitting) {}
    Ref<Seat> seat =
        imported(Seat.class, "{'fitting':{'@type':'Fitting','tag':'F','bore':1,'heat':''}}");
    assertRefused(tx -> tx.modify(seat, same -> same), "Seat.fitting", "sealed interface");
  }

  @Test
  void anotherTypeOfTheSameNameIsNotRead() {
    @StoredAs("Pipe")
    record Cable(String name, boolean live) {}
    assertRefused(tx -> tx.get(pipe.as(Cable.class)), "no field live", "@StoredAs");
  }
}
