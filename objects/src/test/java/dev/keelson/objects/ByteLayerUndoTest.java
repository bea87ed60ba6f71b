package dev.keelson.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.client.Database;
import dev.keelson.client.NoSuchObjectException;
import dev.keelson.protocol.Ids;
import dev.keelson.testkit.TestDatabase;
import java.net.URL;
import java.net.URLClassLoader;
import java.util.function.ObjLongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Undos of sums by a program that has only the byte layer. */
class ByteLayerUndoTest {
  @AutoClose static final TestDatabase DATABASE = TestDatabase.start();

  @AutoClose
  static final URLClassLoader BYTE_LAYER =
      new URLClassLoader(
          Stream.of(Tool.class, Database.class, Ids.class, Nullable.class)
              .map(type -> type.getProtectionDomain().getCodeSource().getLocation())
              .toArray(URL[]::new),
          ClassLoader.getPlatformClassLoader());

  @AutoClose final Keelson db = Keelson.of(DATABASE.connect());
  final Sum grams = db.update(ObjectTransaction::createSum);

  /** Is loaded where the typed layer cannot be found. */
  public static final class Tool implements ObjLongConsumer<String> {
    @Override
    public void accept(String address, long commit) {
      try (Database database = Database.connect(address)) {
        database.history().undo(commit);
      }
    }
  }

  @Test
  void anAdditionIsRefusedSinceNoNoteOfItsUndoCouldBeKept() {
    db.write(tx -> grams.add(tx, 1000));
    long mistake = db.write(tx -> grams.add(tx, 70));
    assertThatThrownBy(() -> undoInTool(mistake)).hasMessageContaining("keelson-objects");
    db.history().undo(mistake);
    assertThat(db.<Long>read(grams::get)).isEqualTo(1000);
  }

  @Test
  void aCreationAndADeletionAreUndone() throws Exception {
    undoInTool(db.history().newest());
    assertThatThrownBy(() -> db.update(grams::get)).isInstanceOf(NoSuchObjectException.class);
    undoInTool(db.history().newest());
    assertThat(db.<Long>update(grams::get)).isZero();
  }

  @SuppressWarnings("unchecked") // It is a Tool of the other loader.
  private static void undoInTool(long commit) throws ReflectiveOperationException {
    Object tool = BYTE_LAYER.loadClass(Tool.class.getName()).getConstructor().newInstance();
    ((ObjLongConsumer<String>) tool).accept(DATABASE.addresses().getFirst(), commit);
  }
}
