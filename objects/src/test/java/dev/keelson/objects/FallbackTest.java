package dev.keelson.objects;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** An older tool reads constants and kinds that it lacks, and cannot change them. */
@SuppressWarnings("SameNameButDifferent") // Two versions of each record.
class FallbackTest extends SharedObjects {
  interface New {
    enum Metal {
      STEEL,
      BRASS,
      TITANIUM
    }

    sealed interface Part {}

    record Plate(String tag, Metal metal) implements Part {}

    record Pump(String tag, int flow) implements Part {}

    record Plug(String tag) implements Part {}

    record Room(String name, Metal floor, Metal wall, Set<Metal> used, List<Part> parts) {}
  }

  interface Old {
    enum Metal {
      STEEL,
      @Fallback
      UNKNOWN
    }

    sealed interface Part {}

    record Plate(String tag, Metal metal) implements Part {}

    @Fallback
    record Other(String tag) implements Part {}

    record Room(String name, Metal floor, Metal wall, Set<Metal> used, List<Part> parts) {}
  }

  private static final List<New.Part> PARTS =
      List.of(
          new New.Plate("a", New.Metal.BRASS),
          new New.Plate("a", New.Metal.TITANIUM),
          new New.Pump("p", 40),
          new New.Plug("p"));
  private static final Set<New.Metal> USED = Set.of(New.Metal.BRASS, New.Metal.TITANIUM);
  private static final New.Room ROOM =
      new New.Room("R", New.Metal.TITANIUM, New.Metal.STEEL, USED, PARTS);

  @Test
  void whatIsUnknownReadsAsTheFallback() {
    var plate = new Old.Plate("a", Old.Metal.UNKNOWN);
    assertThat(read(store(ROOM), Old.Room.class))
        .isEqualTo(
            new Old.Room(
                "R",
                Old.Metal.UNKNOWN,
                Old.Metal.STEEL,
                Set.of(Old.Metal.UNKNOWN),
                List.of(plate, plate, new Old.Other("p"), new Old.Other("p"))));
  }

  @Test
  void anObjectThatReadsWithOneIsNotChangedCopiedOrDeleted() {
    var known = new Old.Plate("q", Old.Metal.STEEL);
    Map<New.Part, String> unknown = Map.of(PARTS.get(0), "BRASS", PARTS.get(3), "Plug");
    unknown.forEach(
        (part, name) -> {
          Ref<Old.Part> ref = store(part).as(Old.Part.class);
          assertRefused(tx -> tx.put(ref, known), name);
          assertRefused(tx -> tx.delete(ref), name, "forceDelete");
          assertRefused(tx -> tx.create(tx.get(ref)));
          assertThat(read(ref, New.Part.class)).isEqualTo(part);
        });
  }

  @Test
  void aNestedKindIsNotDropped() {
    var room = new New.Room("R", New.Metal.STEEL, New.Metal.STEEL, Set.of(), PARTS.subList(3, 4));
    Ref<Old.Room> ref = store(room).as(Old.Room.class);
    var cleared = new Old.Room("R", Old.Metal.STEEL, Old.Metal.STEEL, Set.of(), List.of());
    assertRefused(tx -> tx.put(ref, cleared), "Room.parts", "Plug", "forcePut");
    db.write(tx -> tx.forcePut(ref, cleared));
    assertThat(read(ref, New.Room.class).parts()).isEmpty();
  }

  @Test
  void theFallbackItselfIsNeverStored() {
    Ref<Old.Plate> plate = store(PARTS.getFirst()).as(Old.Plate.class);
    assertRefused(tx -> tx.create(new Old.Other("x")), "@Fallback Other");
    assertRefused(tx -> tx.create(new Old.Plate("x", Old.Metal.UNKNOWN)), "Metal.UNKNOWN");
    assertRefused(tx -> tx.forcePut(plate, tx.get(plate)), "Metal.UNKNOWN");
  }

  @Test
  void aCommitsChangesListAllThatWouldReadAsTheInterface() {
    record Invoice(int sum) {}
    long commit =
        db.write(
            tx -> {
              tx.create(new New.Plate("a", New.Metal.STEEL));
              tx.create(new New.Pump("p", 40));
              tx.create(new Invoice(1));
              tx.createIndex(String.class, New.Part.class);
            });
    assertThat(db.history().changes(commit, Old.Part.class))
        .map(difference -> difference.after().orElseThrow())
        .containsExactly(new Old.Plate("a", Old.Metal.STEEL), new Old.Other("p"));
  }
}
