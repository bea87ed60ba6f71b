package dev.keelson.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.client.ConflictException;
import dev.keelson.client.NoSuchObjectException;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A blind write obeys the same rule as any other, on the version that it replaces. */
@SuppressWarnings("SameNameButDifferent") // Two versions of each record.
class OverwriteTest extends SharedObjects {
  interface New {
    record Tag(String name, String colour) {}
  }

  interface Old {
    record Tag(String name) {}
  }

  interface Carrying {
    record Tag(String name, UnknownFields rest) {}
  }

  record Pipe(String name) {}

  @Test
  void racingOverwritesDoNotConflict() {
    Ref<Carrying.Tag> tag = store(new New.Tag("a", "red")).as(Carrying.Tag.class);
    UnknownFields rest = read(tag).rest();
    IntStream.range(0, 100)
        .parallel()
        .forEach(
            i -> {
              try (var tx = db.begin()) {
                tx.overwrite(tag, new Carrying.Tag("b" + i, rest));
                tx.commit();
              }
            });
    assertThat(read(tag).name()).startsWith("b");
    assertThat(read(tag.as(New.Tag.class)).colour()).isEqualTo("red");
  }

  @Test
  void anOverwriteDoesNotDropAField() {
    Ref<Old.Tag> tag = store(new New.Tag("a", "red")).as(Old.Tag.class);
    assertThatThrownBy(() -> db.write(tx -> tx.overwrite(tag, new Old.Tag("b"))))
        .hasMessageContaining("colour");
    try (var tx = db.begin()) {
      assertThatThrownBy(() -> tx.overwrite(tag, new Old.Tag("b"))).hasMessageContaining("colour");
    }
  }

  @Test
  void norOneThatArrivesMeanwhile() {
    for (boolean onlyOverwrites : List.of(true, false)) {
      for (Object value :
          List.of(new Old.Tag("blind"), new Carrying.Tag("blind", UnknownFields.NONE))) {
        Ref<Old.Tag> tag = store(new Old.Tag("a"));
        try (var blind = db.begin();
            Keelson newer = Keelson.of(database.connect())) {
          if (!onlyOverwrites) {
            blind.create(new Pipe("other"));
          }
          overwrite(blind, tag.as(value.getClass()), value);
          newer.write(tx -> tx.forcePut(tag.as(New.Tag.class), new New.Tag("a", "blue")));
          assertThatThrownBy(blind::commit).hasMessageContaining("colour");
        }
        assertThat(read(tag.as(New.Tag.class))).isEqualTo(new New.Tag("a", "blue"));
      }
    }
  }

  private static <T> void overwrite(ObjectTransaction tx, Ref<T> ref, Object value) {
    tx.overwrite(ref, ref.codec().type().cast(value));
  }

  @Test
  void overwritesOfOneObjectAreAppliedInTurn() {
    @StoredAs("Tag")
    record Newest(String name, Optional<String> colour) {}
    Ref<Old.Tag> tag = store(new Old.Tag("a"));
    var coloured = new Newest("d", Optional.of("blue"));
    try (var tx = db.begin()) {
      tx.overwrite(tag, new Old.Tag("b"));
      tx.overwrite(tag, new Old.Tag("c"));
      tx.overwrite(tag.as(Newest.class), coloured);
      assertThatThrownBy(() -> tx.overwrite(tag, new Old.Tag("e"))).hasMessageContaining("colour");
      tx.commit();
    }
    assertThat(read(tag.as(Newest.class))).isEqualTo(coloured);
  }

  @Test
  void anOpenTransactionSeesItsOverwriteAndConflictsWithADeletion() {
    Ref<Old.Tag> tag = store(new Old.Tag("a"));
    try (var tx = db.begin()) {
      tx.overwrite(tag, new Old.Tag("b"));
      assertThat(tx.get(tag).name()).isEqualTo("b");
      tx.delete(tag);
      assertThatThrownBy(() -> tx.overwrite(tag, new Old.Tag("c")))
          .isInstanceOf(NoSuchObjectException.class);
    }
    try (var late = db.begin()) {
      late.overwrite(tag, new Old.Tag("b"));
      db.write(tx -> tx.delete(tag));
      assertThatThrownBy(late::commit).isInstanceOf(ConflictException.class);
      Ref<Old.Tag> other = store(new Old.Tag("a"));
      assertThatThrownBy(() -> late.overwrite(other, new Old.Tag("b")))
          .isInstanceOf(IllegalStateException.class);
    }
  }

  @Test
  void anOverwriteCannotChangeTheType() {
    Ref<Old.Tag> wrong = store(new Pipe("P")).as(Old.Tag.class);
    assertThatThrownBy(() -> db.write(tx -> tx.overwrite(wrong, new Old.Tag("a"))))
        .hasMessageContaining("cannot become Tag");
    try (var tx = db.begin()) {
      assertThatThrownBy(() -> tx.overwrite(wrong, new Old.Tag("a")))
          .isInstanceOf(WrongTypeException.class);
    }
  }
}
