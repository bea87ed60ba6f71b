package dev.keelson.objects;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import java.lang.ref.Reference;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Open bugs of programs that have not marked the sets and maps of 0.4.0 {@link Unordered}. */
@SuppressWarnings("UnusedMethod") // Reads call the constructors.
class UnmarkedOldSetsTest extends SharedObjects {
  @Test
  @ExpectedToFail(withExceptions = WrongTypeException.class)
  void aMapThatItsRecordCopiesCanBeWrittenUnchanged() {
    record Loads(Map<Integer, Integer> byDeck) {
      Loads {
        byDeck = new HashMap<>(byDeck);
      }
    }
    Ref<Loads> loads = imported(Loads.class, "{'byDeck':[[2,0],[1,0]]}");
    modify(loads, same -> same);
    assertThat(json(loads)).isEqualTo("{'byDeck':[[2,0],[1,0]]}");
  }

  @Test
  void manyMarkedSetsAreWrittenInASmallHeap(@TempDir Path folder) throws Exception {
    rewriteMesh(Marked.class, folder);
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void asManyUnmarkedSetsAreToo(@TempDir Path folder) throws Exception {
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
      rewrite(Class.forName(args[0]), oldMesh());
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

    private static byte[] oldMesh() {
      var fields = JsonNodeFactory.instance.objectNode();
      var faces = fields.putArray("faces");
      for (int i = 0; i < 70_000; i++) {
        faces.addArray().add(i).add(i + 1).add(i + 2);
      }
      return new Document("Mesh", fields).encode();
    }
  }
}
