package dev.keelson.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import dev.keelson.testkit.TestDatabase;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A value is not changed on its way to the database or back. */
@SuppressWarnings("SameNameButDifferent") // Several versions of each record.
class FaithfulWritesTest {
  interface Equipment {}

  record Pump(String tag) implements Equipment {}

  record Room(List<Ref<Equipment>> items) {}

  @AutoClose static final TestDatabase DATABASE = TestDatabase.start();
  @AutoClose final Keelson db = Keelson.of(DATABASE.connect());

  private <T> Ref<T> store(T value) {
    return db.update(tx -> tx.create(value));
  }

  private <T> T read(Ref<?> ref, Class<T> type) {
    return db.read(tx -> tx.get(ref.as(type)));
  }

  private void save(Ref<?> ref, Class<?> type) {
    db.write(tx -> tx.modify(ref.as(type), value -> value));
  }

  @Test
  void whatAConstructorConvertedIsReadBack() {
    @StoredAs("Pipe")
    record InInches(double bore) {}
    record Pipe(double bore, String unit) {
      Pipe {
        if (unit == null) {
          bore *= 25.4;
          unit = "mm";
        }
      }
    }
    @StoredAs("Run")
    record OldRun(List<InInches> pipes) {}
    record Run(List<Pipe> pipes) {}

    Ref<InInches> pipe = store(new InInches(2));
    save(pipe, Pipe.class);
    assertThat(read(pipe, Pipe.class)).isEqualTo(new Pipe(50.8, "mm"));
    Ref<OldRun> run = store(new OldRun(List.of(new InInches(2))));
    save(run, Run.class);
    assertThat(read(run, Run.class).pipes()).containsExactly(new Pipe(50.8, "mm"));
    assertThat(read(run, OldRun.class).pipes()).containsExactly(new InInches(50.8));
  }

  @Test
  void aValueThatWouldNotReadBackIsRefused() {
    record Doubling(double bore) {
      Doubling {
        bore *= 2;
      }
    }
    record Scaled(double bore) {
      @Override
      public double bore() {
        return bore * 25.4;
      }
    }
    record Outer(List<Doubling> inner) {}
    assertThat(new Scaled(1).bore()).isEqualTo(25.4);
    for (Object value :
        List.of(new Doubling(1), new Scaled(1), new Outer(List.of(new Doubling(1))))) {
      assertThatThrownBy(() -> store(value))
          .isInstanceOf(IllegalArgumentException.class)
          .hasMessageContaining("would not read back");
    }
  }

  @Test
  void aChangeToAConstructorsCopyDoesNotOutliveAnAbort() {
    record Part(Map<String, Integer> sizes, List<String> notes) {
      Part {
        sizes = new TreeMap<>(sizes);
      }
    }
    record Hidden(List<String> notes) {
      Hidden {
        notes = new ArrayList<>(notes);
      }

      @Override
      public List<String> notes() {
        return List.copyOf(notes);
      }

      void note(String text) {
        notes.add(text);
      }
    }
    Ref<Part> part = store(new Part(Map.of("a", 1), List.of()));
    Ref<Hidden> hidden = store(new Hidden(List.of()));
    try (var tx = db.begin()) {
      tx.get(part).sizes().put("b", 2);
      tx.get(hidden).note("aborted");
    }
    assertThat(read(part, Part.class).sizes()).isEqualTo(Map.of("a", 1));
    assertThat(read(hidden, Hidden.class).notes()).isEmpty();
  }

  @Test
  void aValueWithImmutableCopiesIsStillDecodedOnce() {
    record Part(List<String> notes) {
      Part {
        notes = List.copyOf(notes);
      }
    }
    Ref<Part> part = store(new Part(List.of("a")));
    assertThat(read(part, Part.class)).isSameAs(read(part, Part.class));
  }

  @Test
  void aRenamedNumberIsAnErrorAndNotAZero() {
    record Plate(String name, double weight, boolean primed) {}
    @StoredAs("Plate")
    record Renamed(String name, double weightKg, boolean primed) {}
    @StoredAs("Plate")
    record Boxed(String name, Optional<Long> weightKg) {}
    @StoredAs("Plate")
    record Flag(String name, double weight, boolean painted) {}
    Ref<Plate> plate = store(new Plate("P", 12, true));
    for (Class<?> type : List.of(Renamed.class, Boxed.class)) {
      assertThatThrownBy(() -> read(plate, type))
          .isInstanceOf(WrongTypeException.class)
          .hasMessageContainingAll("weightKg", "@StoredAs(\"weight\")", "@MayBeAbsent");
    }
    assertThatThrownBy(() -> read(plate, Flag.class)).hasMessageContainingAll("painted", "primed");
    assertThatThrownBy(
            () -> db.write(tx -> tx.put(plate.as(Renamed.class), new Renamed("Q", 1, true))))
        .isInstanceOf(WrongTypeException.class);
    assertThat(read(plate, Plate.class)).isEqualTo(new Plate("P", 12, true));
  }

  @Test
  void aFieldThatIsDeclaredAbsentReadsAsZero() {
    record Plate(String name, double weight) {}
    @StoredAs("Plate")
    record Newer(String name, @MayBeAbsent int coats) {}
    Ref<Plate> plate = store(new Plate("P", 12));
    assertThat(read(plate, Newer.class)).isEqualTo(new Newer("P", 0));
    db.write(tx -> tx.put(plate.as(Newer.class), new Newer("P", 2)));
    assertThat(read(plate, Plate.class)).isEqualTo(new Plate("P", 12));
  }

  @Test
  void numbersThatAreAddedOneAfterAnotherAreNotTakenForARename() {
    record Plate(String name) {}
    @StoredAs("Plate")
    record Second(String name, int coats) {}
    @StoredAs("Plate")
    record Third(String name, int coats, int holes) {}
    Ref<Plate> plate = store(new Plate("P"));
    db.write(tx -> tx.put(plate.as(Third.class), new Third("P", 0, 4)));
    assertThat(read(plate, Second.class)).isEqualTo(new Second("P", 0));
  }

  @Test
  void aReferenceThatCouldNotBeFollowedIsRefusedBeforeItIsStored() {
    record Odd(Object thing) {}
    record Far(Optional<Ref<Odd>> odd) {}
    record Near(Ref<Far> far) {}
    record Register(Index<String, Equipment> all) {}
    Ref<Equipment> pump = store(new Pump("P1")).as(Equipment.class);
    assertThatThrownBy(() -> store(new Room(List.of(pump))))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContainingAll("Room.items", "Equipment", "sealed");
    assertThatThrownBy(() -> store(new Near(null))).hasMessageContaining("Odd.thing");
    assertThatThrownBy(() -> store(new Register(null))).hasMessageContaining("Register.all");
    assertThatThrownBy(() -> db.write(tx -> tx.createIndex(String.class, Equipment.class)))
        .hasMessageContaining("sealed");
    assertThatThrownBy(() -> db.write(tx -> tx.setRoot(Root.of("p", Equipment.class), pump)))
        .hasMessageContaining("sealed");
  }

  @Test
  void suchAReferenceThatIsAlreadyStoredCanBeRead() {
    var fields = JsonNodeFactory.instance.objectNode();
    fields.putArray("items").add(Document.reference(store(new Pump("P1")).id()));
    long id = db.raw().update(tx -> tx.create(new Document("Room", fields).encode()));
    Room room = read(Ref.of(Room.class, id), Room.class);
    assertThat(read(room.items().getFirst(), Pump.class)).isEqualTo(new Pump("P1"));
  }

  @Test
  void aConstructorThatRefusesWhatAReadGivesItIsNoticedHoweverOftenItsRecordIsWritten() {
    enum Flag {
      REMOTE
    }
    record Valve(Set<Flag> flags) {
      Valve {
        flags = EnumSet.copyOf(flags); // It takes no empty set but an EnumSet.
      }
    }
    for (int i = 0; i < 2 * RecordAccess.USES_BY_REFLECTION; i++) {
      ObjectCodecTest.encode(new Valve(Set.of(Flag.REMOTE)));
    }
    assertThatThrownBy(() -> store(new Valve(EnumSet.noneOf(Flag.class))))
        .hasMessageContaining("would not read back");
  }

  @Test
  void aSetDoesNotHideAnElementThatDiffersFromTheOthers() {
    record Bar(int frame, int depth) implements Comparable<Bar> {
      @Override
      public int compareTo(Bar other) {
        return Integer.compare(frame, other.frame);
      }

      @Override
      public boolean equals(Object other) {
        return other instanceof Bar bar && bar.frame == frame;
      }

      @Override
      public int hashCode() {
        return frame;
      }
    }
    record Panel(List<Bar> bars, List<BigDecimal> gaps) {}
    @StoredAs("Panel")
    record Sorted(SortedSet<Bar> bars) {}
    @StoredAs("Panel")
    record Hashed(Set<Bar> bars) {}
    @StoredAs("Panel")
    record Gaps(SortedSet<BigDecimal> gaps) {}
    List<BigDecimal> gaps = List.of(new BigDecimal("1.0"), new BigDecimal("1.00"));
    Ref<Panel> ties = store(new Panel(List.of(new Bar(10, 200), new Bar(10, 250)), gaps));
    assertThatThrownBy(() -> read(ties, Sorted.class)).hasMessageContaining("field bars");
    assertThatThrownBy(() -> read(ties, Hashed.class)).hasMessageContaining("field bars");
    assertThatThrownBy(() -> read(ties, Gaps.class)).hasMessageContaining("field gaps");

    Ref<Panel> repeats = store(new Panel(List.of(new Bar(10, 200), new Bar(10, 200)), gaps));
    assertThat(read(repeats, Sorted.class).bars()).hasSize(1);
  }

  @Test
  void aRenamedFieldOfAnyKindIsAnErrorAndNotEmpty() {
    record Pipe(int bore, String name, List<String> notes, Pump pump, Ref<Pump> spare, Blob scan) {}
    @StoredAs("Pipe")
    record Text(int bore, Optional<String> title) {}
    @StoredAs("Pipe")
    record Listed(int bore, List<String> remarks) {}
    @StoredAs("Pipe")
    record Nested(int bore, Pump driver) {}
    @StoredAs("Pipe")
    record Linked(int bore, Ref<Pump> standby) {}
    @StoredAs("Pipe")
    record Bytes(int bore, byte[] image) {}
    @StoredAs("Pipe")
    record Another(int bore, @MayBeAbsent String title) {}
    Pump pump = new Pump("P1");
    Ref<Pipe> pipe =
        store(new Pipe(50, "bilge", List.of("a"), pump, store(pump), Blob.of(new byte[1])));
    Map.of(
            Text.class,
            "name",
            Listed.class,
            "notes",
            Nested.class,
            "pump",
            Linked.class,
            "spare",
            Bytes.class,
            "scan")
        .forEach(
            (type, field) ->
                assertThatThrownBy(() -> read(pipe, type))
                    .hasMessageContaining("@StoredAs(\"" + field + "\")"));
    assertThat(read(pipe, Another.class)).isEqualTo(new Another(50, null));
  }

  @Test
  void fieldsThatAreAddedTogetherAreNotTakenForARenameAndStayAbsent() {
    record Plate(String name) {}
    @StoredAs("Plate")
    record Second(String name, String note, List<String> tags, int coats) {}
    @StoredAs("Plate")
    record Third(
        String name, String note, List<String> tags, int coats, String maker, List<String> marks) {}
    @StoredAs("Plate")
    record Wrapped(String name, Optional<Integer> coats) {}
    Ref<Plate> plate = store(new Plate("P"));
    db.write(
        tx ->
            tx.put(plate.as(Third.class), new Third("P", null, List.of(), 0, "Ada", List.of("m"))));
    assertThat(read(plate, Second.class)).isEqualTo(new Second("P", null, List.of(), 0));
    assertThat(read(plate, Wrapped.class).coats()).isEmpty();
    save(plate, Wrapped.class);
    assertThat(read(plate, Second.class).coats()).isZero();
    db.write(tx -> tx.put(plate.as(Wrapped.class), new Wrapped("Q", Optional.empty())));
    assertThat(read(plate, Second.class).coats()).isZero();
  }

  @Test
  void aFieldThatNobodySetStaysAbsentInElementsThatAreRebuilt() {
    record Point(int x) {}
    record Route(List<Point> points) {}
    @StoredAs("Point")
    record Loaded(int x, int load) {}
    @StoredAs("Route")
    record Primitive(List<Loaded> points) {}
    @StoredAs("Point")
    record MaybeLoaded(int x, Optional<Integer> load) {}
    @StoredAs("Route")
    record Wrapped(List<MaybeLoaded> points) {}
    Ref<Route> route = store(new Route(List.of(new Point(1), new Point(2))));

    var shifted = new Primitive(List.of(new Loaded(11, 0), new Loaded(12, 5)));
    db.write(tx -> tx.put(route.as(Primitive.class), shifted));
    assertThat(read(route, Primitive.class)).isEqualTo(shifted);
    assertThat(read(route, Wrapped.class).points())
        .extracting(MaybeLoaded::load)
        .containsExactly(Optional.empty(), Optional.of(5));

    var again = List.of(new MaybeLoaded(21, Optional.empty()), new MaybeLoaded(22, Optional.of(0)));
    db.write(tx -> tx.put(route.as(Wrapped.class), new Wrapped(again)));
    assertThat(read(route, Wrapped.class).points()).isEqualTo(again);
    assertThat(read(route, Primitive.class).points())
        .containsExactly(new Loaded(21, 0), new Loaded(22, 0));
  }

  @Test
  void anEmptyValueIsNotReadAsAPrimitivesZero() {
    record Trial(Optional<Integer> bar, Boolean passed, List<Double> readings) {}
    @StoredAs("Trial")
    record Bar(int bar) {}
    @StoredAs("Trial")
    record Passed(boolean passed) {}
    @StoredAs("Trial")
    record Readings(double[] readings) {}
    Trial empty = new Trial(Optional.empty(), null, Arrays.asList(1.0, null));
    Ref<Trial> trial = store(empty);
    assertThat(read(trial, Trial.class)).isEqualTo(empty);
    assertThatThrownBy(() -> read(trial, Bar.class)).hasMessageContaining("field bar: it is empty");
    assertThatThrownBy(() -> read(trial, Passed.class)).hasMessageContaining("field passed");
    assertThatThrownBy(() -> read(trial, Readings.class)).hasMessageContaining("field readings");
  }

  @Test
  void anArrayOfCharactersMayHoldWholeSurrogatePairs() {
    record Label(char[] text) {}
    char[] text = "a\uD83D\uDEA2b".toCharArray();
    Ref<Label> label = store(new Label(text));
    save(label, Label.class);
    assertThat(read(label, Label.class).text()).isEqualTo(text);
    assertThatThrownBy(() -> store(new Label(Arrays.copyOf(text, 2))))
        .isInstanceOf(IllegalArgumentException.class);
  }

  @Test
  void aWholeDecimalIsReadAsABigInteger() {
    record Count(BigDecimal n) {}
    @StoredAs("Count")
    record Whole(BigInteger n) {}
    assertThat(read(store(new Count(new BigDecimal("12.0"))), Whole.class).n()).isEqualTo(12);
    assertThatThrownBy(() -> read(store(new Count(new BigDecimal("12.5"))), Whole.class))
        .isInstanceOf(WrongTypeException.class);
  }
}
