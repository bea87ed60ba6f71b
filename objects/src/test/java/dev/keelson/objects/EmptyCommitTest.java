package dev.keelson.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.testkit.TestDatabase;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class EmptyCommitTest {
  record Pipe(int bore) {}

  @AutoClose static final TestDatabase DATABASE = TestDatabase.start();
  @AutoClose final Keelson ann = Keelson.of(DATABASE.connect());
  @AutoClose final Keelson bob = Keelson.of(DATABASE.connect());

  @Test
  void aCallThatWritesNothingIsNotHandedAColleaguesCommit() {
    Ref<Pipe> pipe = bob.update(tx -> tx.create(new Pipe(1)));
    Ref<Pipe> other = ann.update(tx -> tx.create(new Pipe(3)));
    long same = ann.write(tx -> tx.put(other, new Pipe(3)));
    bob.write(tx -> tx.put(pipe, new Pipe(4)));
    ObjectEditingSession session = ann.edit();
    session.write("look", tx -> tx.get(pipe));

    List<Long> numbers;
    try (var open = ann.begin()) {
      open.get(pipe);
      numbers =
          List.of(
              ann.write(tx -> tx.get(pipe)),
              ann.write(tx -> tx.setMessage("Nothing")),
              ann.raw().write(tx -> tx.removeRoot("absent")),
              open.commit(),
              session.save(),
              session.save(),
              ann.history().undo(same));
    }

    assertThat(numbers).containsOnly(0L);
    assertThatThrownBy(() -> ann.history().undo(numbers.getFirst()))
        .hasMessageContaining("wrote nothing");
    assertThat(bob.read(view -> view.get(pipe)).bore()).isEqualTo(4);
  }
}
