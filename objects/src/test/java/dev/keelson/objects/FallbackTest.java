package dev.keelson.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.testkit.TestDatabase;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** An older tool reads constants and kinds that it lacks, and does not lose them. */
@SuppressWarnings("SameNameButDifferent") // Two versions of each record.
class FallbackTest {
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

    record Room(String name, Metal floor, Metal wall, Set<Metal> used, List<Part> parts) {
      Room with(List<Part> parts) {
        return new Room(name, floor, wall, used, parts);
      }
    }
  }

  /** A later version of {@link Old}, which has kept its fallback. */
  interface Later {
    sealed interface Part {}

    sealed interface Moving extends Part {}

    record Plate(String tag, New.Metal metal) implements Part {}

    record Pump(String tag, List<String> ports) implements Moving {}

    record Plug() implements Part {}

    @Fallback
    record Other(String tag) implements Part {}

    record Store(List<Part> parts) {}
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

  @AutoClose static final TestDatabase DATABASE = TestDatabase.start();
  @AutoClose final Keelson db = Keelson.of(DATABASE.connect());

  private <T> Ref<T> store(T value) {
    return db.update(tx -> tx.create(value));
  }

  private <T> T read(Ref<?> ref, Class<T> type) {
    return db.read(tx -> tx.get(ref.as(type)));
  }

  private New.Room edited(UnaryOperator<Old.Room> edit) {
    Ref<New.Room> room = store(ROOM);
    db.write(tx -> tx.modify(room.as(Old.Room.class), edit));
    return read(room, New.Room.class);
  }

  @Test
  void anUnknownConstantIsNotTakenForARenamedField() {
    @StoredAs("Plate")
    record Noted(String tag, Old.Metal metal, String note) {}
    Ref<Noted> plate = store(new New.Plate("a", New.Metal.BRASS)).as(Noted.class);

    db.write(tx -> tx.modify(plate, old -> new Noted("b", old.metal(), old.note())));
    Ref<Noted> copy = store(read(plate, Noted.class));

    assertThat(read(copy, New.Plate.class)).isEqualTo(new New.Plate("b", New.Metal.BRASS));
  }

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
  void aWriteKeepsIt() {
    assertThat(edited(r -> new Old.Room("S", r.floor(), r.wall(), r.used(), r.parts().reversed())))
        .isEqualTo(new New.Room("S", ROOM.floor(), ROOM.wall(), USED, PARTS.reversed()));
    assertThat(edited(r -> r.with(r.parts().subList(1, 3))).parts()).isEqualTo(PARTS.subList(1, 3));
    assertThat(read(store(read(store(ROOM), Old.Room.class)), New.Room.class)).isEqualTo(ROOM);
  }

  @Test
  void itCanBeReplacedByWhatTheToolKnows() {
    assertThat(edited(r -> new Old.Room("R", Old.Metal.STEEL, r.wall(), Set.of(), List.of())))
        .isEqualTo(new New.Room("R", New.Metal.STEEL, New.Metal.STEEL, Set.of(), List.of()));
  }

  @Test
  void aWriteThatWouldStoreTheFallbackOrGuessIsRefused() {
    for (UnaryOperator<Old.Room> edit :
        List.<UnaryOperator<Old.Room>>of(
            r -> new Old.Room("R", r.floor(), r.floor(), r.used(), r.parts()),
            r -> r.with(List.of(new Old.Plate("a", Old.Metal.UNKNOWN))),
            r -> r.with(List.of(new Old.Other("p"))))) {
      assertThatThrownBy(() -> edited(edit)).isInstanceOf(WrongTypeException.class);
    }
    assertThatThrownBy(() -> store(new Old.Other("x"))).hasMessageContaining("@Fallback");
    assertThatThrownBy(() -> store(new Old.Plate("x", Old.Metal.UNKNOWN)))
        .hasMessageContaining("@Fallback");
  }

  @Test
  void anObjectOfAnUnknownKindKeepsItsKindWhenEditedOrCopied() {
    for (New.Part part : PARTS.subList(2, 4)) {
      Ref<Old.Part> ref = store(part).as(Old.Part.class);
      assertThat(read(store(read(ref, Old.Part.class)), New.Part.class)).isEqualTo(part);
      db.write(tx -> tx.put(ref, new Old.Other("q")));
      assertThat(read(ref, New.Part.class)).hasToString(part.toString().replace("=p", "=q"));
    }
    Ref<Old.Part> plate = store(PARTS.getFirst()).as(Old.Part.class);
    assertThatThrownBy(() -> db.write(tx -> tx.put(plate, new Old.Other("q"))))
        .hasMessageContaining("cannot become");
  }

  @Test
  void aCommitsChangesListTheKindsThatALaterVersionHasAdded() {
    record Invoice(String tag) {}
    List<Ref<Old.Part>> refs = new ArrayList<>();
    long created =
        db.write(
            tx -> {
              refs.clear();
              refs.add(tx.create(new Later.Pump("p", List.of("in"))).as(Old.Part.class));
              refs.add(tx.create(new Later.Plug()).as(Old.Part.class));
              tx.create(new Invoice("p"));
            });
    Ref<Old.Part> pump = refs.getFirst();
    Ref<Later.Part> later = pump.as(Later.Part.class);
    Later.Part spare = read(store(new Later.Pump("s", List.of())), Later.Part.class);
    List<Long> commits =
        List.of(
            db.write(tx -> tx.put(later, new Later.Pump("q", List.of()))),
            db.write(tx -> tx.put(pump, new Old.Other("r"))),
            db.write(tx -> tx.put(later, spare)),
            db.write(tx -> tx.create(tx.get(pump))),
            db.write(tx -> tx.delete(pump)));

    assertThat(db.history().changes(created, Old.Part.class))
        .extracting(ObjectHistory.Difference::ref)
        .containsExactlyInAnyOrderElementsOf(refs);
    assertThat(commits)
        .allSatisfy(commit -> assertThat(db.history().changes(commit, Old.Part.class)).hasSize(1));
    assertThat(db.history().changes(created, Old.Other.class)).isEmpty();
  }

  @Test
  void theInterfacesThatAnObjectNamesAreNoUnknownField() {
    @StoredAs("Pump")
    record Longer(String tag, List<String> ports, List<String> seals) {}
    var pump = new Later.Pump("p", List.of("in"));
    Ref<Later.Pump> ref = store(pump);
    Ref<Later.Store> shelf = store(new Later.Store(List.of()));
    assertThat(read(ref, Longer.class)).isEqualTo(new Longer("p", pump.ports(), List.of()));

    db.write(
        tx -> {
          Later.Pump old = tx.get(ref);
          tx.delete(ref);
          tx.put(shelf, new Later.Store(List.of(old, new Later.Pump(old.tag(), old.ports()))));
        });

    assertThat(read(shelf, Later.Store.class).parts()).containsExactly(pump, pump);
    Document stored = Document.decode(db.raw().read(view -> view.get(shelf.id())));
    assertThat(stored.fields().findValues(Interfaces.FIELD)).isEmpty();
  }

  @Test
  void aCommitsChangesLeaveOutAStrangerThatWouldReadAsTheFallback() {
    record Invoice(String tag) {}
    long commit =
        db.write(
            tx -> {
              tx.create(new Invoice("i"));
              tx.createIndex(String.class, New.Part.class);
            });
    assertThat(db.history().changes(commit, Old.Part.class)).isEmpty();
  }
}
