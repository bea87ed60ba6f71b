package dev.keelson.client.internal.cachefile;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.protocol.Areas;
import dev.keelson.protocol.Codec;
import dev.keelson.protocol.FormatVersion;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Rights;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AreasFileTest {
  private static final Areas AREAS =
      new Areas(
          List.of(
              new Areas.Area(
                  "ferry",
                  List.of(new Areas.Shard(4, 9)),
                  List.of(new Areas.Grant("yard", Areas.Right.WRITE)))));

  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(strings = {"", "yard"})
  void fileOfTheLastReleaseIsReadAndWrittenAlike(String group) throws IOException {
    byte[] released =
        Codec.of(Reply.Scope.class)
            .at(FormatVersion.V0_7)
            .encode(new Reply.Scope(group, AREAS, false));
    Path file = Files.write(folder.resolve("laptop.keelson-areas-1"), released);
    AreasFile areas = new AreasFile(folder.resolve("laptop"));

    Rights read = Objects.requireNonNull(areas.read(group::equals));
    areas.update(read);

    assertThat(read.areas()).isEqualTo(AREAS);
    assertThat(read.hasOwnRoots()).isFalse();
    assertThat(file).hasBinaryContent(released);
  }
}
