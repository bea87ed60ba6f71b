package dev.keelson.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.testkit.TestDatabase;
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

  interface Book {
    sealed interface Part {}

    record Chapter(String tag) implements Part {}

    @Fallback
    record Unknown() implements Part {}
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
  void aCommitsChangesLeaveOutAnotherInterfaceOfTheSameName() {
    long commit = db.write(tx -> tx.create(new Book.Chapter("one")));
    assertThat(db.history().changes(commit, Old.Part.class)).isEmpty();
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
