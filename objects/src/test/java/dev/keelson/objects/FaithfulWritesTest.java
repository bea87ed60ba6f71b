package dev.keelson.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import dev.keelson.objects.internal.codec.RecordAccess;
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
import org.junit.jupiter.api.Test;

/** A value is not changed on its way to the database or back. */
@SuppressWarnings("SameNameButDifferent") // Several versions of each record.
class FaithfulWritesTest extends SharedObjects {
  interface Equipment {}

  record Pump(String tag) implements Equipment {}

  record Room(List<Ref<Equipment>> items) {}

  private void save(Ref<?> ref, Class<?> type) {
    db.write(tx -> tx.modify(ref.as(type), value -> value));
  }

  @Test
  void whatAConstructorConvertedIsReadBack() {
    @StoredAs("Pipe")
    record InInches(double bore) {}
    record Pipe(double bore, @MayBeAbsent String unit) {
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
    record Boxed(String name, Long weightKg) {}
    @StoredAs("Plate")
    record Flag(String name, double weight, boolean painted) {}
    Ref<Plate> plate = store(new Plate("P", 12, true));
    for (Class<?> type : List.of(Renamed.class, Boxed.class)) {
      assertThatThrownBy(() -> read(plate, type))
          .isInstanceOf(WrongTypeException.class)
          .hasMessageContainingAll("weightKg", "@StoredAs", "@MayBeAbsent");
    }
    assertThatThrownBy(() -> read(plate, Flag.class)).hasMessageContaining("no field painted");
    assertThatThrownBy(
            () -> db.write(tx -> tx.put(plate.as(Renamed.class), new Renamed("Q", 1, true))))
        .isInstanceOf(WrongTypeException.class);
    assertThat(read(plate, Plate.class)).isEqualTo(new Plate("P", 12, true));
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
