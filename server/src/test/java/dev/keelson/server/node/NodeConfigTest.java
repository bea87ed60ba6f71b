package dev.keelson.server.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NodeConfigTest {
  @TempDir Path folder;

  @Test
  void theDefaultsAreLoopbackAndPathsStartAtTheFile() throws IOException {
    assertThat(read("node = 2\ndata = 'd'"))
        .isEqualTo(NodeConfig.of(2, "127.0.0.1:7400", folder.resolve("d")));
  }

  @Test
  void whatIsWrittenReadsBack() throws IOException {
    NodeConfig config =
        NodeConfig.of(3, "[::1]:7403", folder.resolve("it's \"data\" \\ #1"))
            .withAdvertise("localhost:9")
            .withCredentials(folder.resolve("tls"))
            .withDiskLimitBytes(5L << 40)
            .withDatabase(-2);
    assertThat(read(config.toToml())).isEqualTo(config);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          data='d'                                | `node` is missing
          node=1                                  | `data` is missing
          node=0; data='d'                        | `node` must be 1 or more
          node=4294967297; data='d'               | `node` is out of range
          node='1'; data='d'                      | `node` must be a whole number
          node=1; data=7                          | `data` must be text
          node=1; data='d'; lisen='x'             | `lisen` is not a key
          node=1; data='d'; listen='7400'         | `listen` must be host:port
          node=1; data='d'; listen='h:70000'      | `listen` must be host:port
          node=1; data='d'; listen='0.0.0.0:7400' | `advertise` must be an address that others
          node=1; data='d'; disk_limit_bytes=-1   | `disk_limit_bytes` must be 1 or more
          node=1; data='d'; database='xyz'        | `database` must be up to 16 hexadecimal digits
          node=1; data='~/d'                      | `data` begins with ~
          node=1; data=d                          | not TOML at line 2
          node=1; data=/var/lib/keelson           | Text goes in straight quotes
          node=1; data=“d”                        | Text goes in straight quotes
          node=1; data='d'; disk_limit_bytes=50GB | A number has only digits, with no unit
          """)
  void aMistakeIsNamedByFileAndKey(String lines, String complaint) {
    assertThatThrownBy(() -> read(lines.replace("; ", "\n")))
        .isInstanceOf(StartupException.class)
        .hasMessageContainingAll("node.toml", complaint);
  }

  @Test
  void aFileInAnotherEncodingIsNamedAsThat() throws IOException {
    String text = "node=1\ndata='d'";
    assertThatThrownBy(() -> read("\uFEFF" + text)).hasMessageContaining("byte-order mark");
    Path wide = Files.writeString(folder.resolve("wide.toml"), text, StandardCharsets.UTF_16);
    assertThatThrownBy(() -> NodeConfig.read(wide)).hasMessageContaining("not UTF-8");
  }

  private NodeConfig read(String text) throws IOException {
    return NodeConfig.read(Files.writeString(folder.resolve("node.toml"), text));
  }
}
