package dev.keelson.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import java.lang.ref.Reference;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The limits for programs that have not marked the sets and maps of 0.4.0 {@link Unordered}. */
@SuppressWarnings("UnusedMethod") // Reads call the constructors.
class UnmarkedOldSetsTest extends SharedObjects {
  @Test
  void aMapThatItsRecordReordersIsWrittenOnlyOnceItIsMarked() {
    record Loads(Map<Integer, Integer> byDeck) {
      Loads {
        byDeck = new HashMap<>(byDeck);
      }
    }
    Ref<Loads> loads = imported(Loads.class, "{'byDeck':[[2,0],[1,0]]}");
    assertRefused(tx -> tx.modify(loads, same -> same), "Loads.byDeck", "@Unordered");
    @StoredAs("Loads")
    record MarkedLoads(@Unordered Map<Integer, Integer> byDeck) {
      MarkedLoads {
        byDeck = new HashMap<>(byDeck);
      }
    }
    modify(loads.as(MarkedLoads.class), same -> same);
    assertThat(json(loads)).isEqualTo("{'byDeck':[[1,0],[2,0]]}");
  }

  @Test
  void manyMarkedSetsAreWrittenInASmallHeap(@TempDir Path folder) throws Exception {
    rewriteMesh(Marked.class, folder);
  }

  @Test
  void thereUnmarkedSetsAreWrittenUpToTheLimitAndRefusedPastIt(@TempDir Path folder)
      throws Exception {
    rewriteMesh(Mesh.class, folder);
  }

  private static void rewriteMesh(Class<?> type, Path folder) throws Exception {
    Programs.run(
        System.getProperty("java.home"),
        Rewrite.class.getName(),
        type.getName(),
        folder,
        "-Xmx64m",
        "-XX:+UseG1GC",
        "-XX:+ExitOnOutOfMemoryError");
  }

  record Mesh(List<Set<Integer>> faces) {}

  @StoredAs("Mesh")
  record Marked(@Unordered List<Set<Integer>> faces) {}

  public static final class Rewrite {
    private Rewrite() {}

    public static void main(String[] args) throws ClassNotFoundException {
      Class<?> type = Class.forName(args[0]);
      if (type == Marked.class) {
        rewrite(type, oldMesh(70_000));
        return;
      }
      rewrite(type, oldMesh(20_000));
      for (int sets : new int[] {20_001, 70_000}) {
        assertThatThrownBy(() -> rewrite(type, oldMesh(sets)))
            .isInstanceOf(WrongTypeException.class)
            .hasMessageContainingAll("Mesh.faces", "20000", "@Unordered");
      }
    }

    private static <T> void rewrite(Class<T> type, byte[] stored) {
      var codec = ObjectCodecs.of(type);
      T value = codec.decode(stored);
      try {
        codec.encodeOver(codec.write(value), stored);
      } finally {
        Reference.reachabilityFence(value); // As a cache holds it.
      }
    }

    private static byte[] oldMesh(int sets) {
      var fields = JsonNodeFactory.instance.objectNode();
      var faces = fields.putArray("faces");
      for (int i = 0; i < sets; i++) {
        faces.addArray().add(i).add(i + 1).add(i + 2);
      }
      return new Document("Mesh", fields).encode();
    }
  }
}
