package dev.keelson.objects;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.objects.Yard.Box;
import dev.keelson.testkit.TestDatabase;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** An edit may be made on a later version of a member than the display has shown. */
class TableEditsTest {
  record Block(String name, Box box) {}

  private static final Box ROOM = new Box(0, 0, 0, 1, 1, 1);
  private static final BoxIndex<Block, Box> BY_BOX = BoxIndex.of(Block.class, "box", Box.class);

  @AutoClose final TestDatabase database = TestDatabase.start();
  @AutoClose final Keelson ann = Keelson.of(database.connect());
  @AutoClose final Keelson bob = Keelson.of(database.connect());
  final Table<Block> blocks = ann.update(tx -> tx.createTable(Block.class, BY_BOX));
  final Ref<Block> block = ann.update(tx -> blocks.create(tx, new Block("old", ROOM)));

  @Test
  void aResolutionDoesNotRepeatARemovalThatTheColleagueHasUndone() {
    ObjectEditingSession session = ann.edit();
    session.read(view -> view.get(block));
    long removal = bob.write(tx -> blocks.remove(tx, block));
    session.write("rename", tx -> tx.overwrite(block, new Block("new", ROOM)));
    bob.history().undo(removal);

    keepMineAndSave(session);

    assertThat(members()).containsExactly(block);
  }

  @Test
  void aResolutionKeepsAnEditThatReversesTheColleaguesRemoval() {
    ObjectEditingSession session = ann.edit();
    session.read(view -> view.get(block));
    bob.write(tx -> blocks.remove(tx, block));
    session.write("put back", tx -> blocks.add(tx, block));
    bob.write(tx -> tx.put(block, new Block("new", ROOM)));

    keepMineAndSave(session);

    assertThat(members()).containsExactly(block);
  }

  @Test
  void aBoxIsFoundInATableThatIsNotSavedYet() {
    ObjectEditingSession session = ann.edit();
    Table<Block> spares = session.update("table", tx -> tx.createTable(Block.class, BY_BOX));
    Ref<Block> spare = session.update("spare", tx -> spares.create(tx, new Block("spare", ROOM)));
    session.write(
        "search", tx -> assertThat(spares.intersecting(tx, BY_BOX, ROOM)).containsExactly(spare));
    List<Ref<Block>> shown = session.read(view -> spares.intersecting(view, BY_BOX, ROOM).toList());
    assertThat(shown).containsExactly(spare);
    assertThat(spares.intersecting(session.offline(), BY_BOX, ROOM)).containsExactly(spare);
  }

  private static void keepMineAndSave(ObjectEditingSession session) {
    session.resolve(session.clashes().getFirst(), Block.class, (_, mine, _) -> mine);
    session.save();
  }

  private List<Ref<Block>> members() {
    return bob.read(view -> blocks.intersecting(view, BY_BOX, ROOM).toList());
  }
}
