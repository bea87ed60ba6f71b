package dev.keelson.cli;

import dev.keelson.cli.SampleShip.Pipe;
import dev.keelson.objects.Keelson;
import dev.keelson.objects.ObjectEditingSession;
import dev.keelson.objects.Ref;
import dev.keelson.objects.Root;
import java.util.List;
import java.util.Optional;

/**
 * The edits of pipes that session files hold from 0.6.0 on. A release ran this code, so its values
 * must not change.
 */
final class SampleEdits {
  static final Root<Ref<Pipe>> BRANCH = Root.of("branch", Pipe.class);

  private SampleEdits() {}

  /** Changes pipe 10, deletes pipe 11, and creates a branch which a later edit changes. */
  static void editOffline(ObjectEditingSession session, List<Ref<Pipe>> pipes) {
    session.write("widen", tx -> tx.modify(pipes.get(10), pipe -> withBore(pipe, 77)));
    session.write("remove", tx -> tx.delete(pipes.get(11)));
    session.write("branch", tx -> tx.setRoot(BRANCH, tx.create(branch(25, pipes))));
    session.write("narrow", tx -> tx.modify(tx.root(BRANCH), pipe -> withBore(pipe, 20)));
  }

  static Pipe branch(int bore, List<Ref<Pipe>> pipes) {
    return new Pipe("branch", bore, Optional.of(pipes.get(10)));
  }

  /**
   * Renames pipes 20, 22 and 23 while their bores are -1, which a colleague then sets right. The
   * first is merged. The second still clashes, and so does the third, which was put from a display.
   */
  static void editBesideAColleague(
      ObjectEditingSession session, Keelson colleague, List<Ref<Pipe>> pipes) {
    List<Integer> numbers = List.of(20, 22, 23);
    colleague.write(
        tx -> numbers.forEach(number -> tx.modify(pipes.get(number), one -> withBore(one, -1))));
    session.write("merged", tx -> tx.modify(pipes.get(20), SampleEdits::renamed));
    session.write("modified", tx -> tx.modify(pipes.get(22), SampleEdits::renamed));
    Pipe shown = session.read(view -> view.get(pipes.get(23)));
    colleague.write(
        tx ->
            numbers.forEach(number -> tx.modify(pipes.get(number), one -> withBore(one, number))));
    session.write("put", tx -> tx.put(pipes.get(23), renamed(shown)));
    var clash =
        session.clashes().stream()
            .filter(one -> one.edit().equals(session.edits().getFirst()))
            .findAny()
            .orElseThrow();
    session.resolve(clash, Pipe.class, (_, _, theirs) -> renamed(theirs));
  }

  static Pipe renamed(Pipe pipe) {
    return new Pipe("new " + pipe.name(), pipe.bore(), pipe.feeds());
  }

  static Pipe withBore(Pipe pipe, int bore) {
    return new Pipe(pipe.name(), bore, pipe.feeds());
  }
}
