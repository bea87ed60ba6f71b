package dev.keelson.cli.deploy;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import com.fasterxml.jackson.dataformat.toml.TomlMapper;
import dev.keelson.protocol.SiteAddress;
import dev.keelson.server.node.SettingsFile;
import dev.keelson.server.node.StartupException;
import dev.keelson.server.node.net.Addresses;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A site node's settings, as its TOML file gives them. Paths start from the file's folder.
 *
 * @param site its name
 * @param listen the {@code host:port} that it binds
 * @param cluster any few nodes
 * @param data the folder of its cache
 * @param credentials the folder with its certificate, or null for plain TCP on loopback
 */
public record SiteConfig(
    String site,
    String listen,
    List<String> cluster,
    String data,
    @Nullable String credentials,
    long diskLimitBytes) {
  public static final long DEFAULT_DISK_LIMIT_BYTES = 100L << 30;

  private static final long LEAST_DISK_LIMIT_BYTES = 1 << 20;

  private static final ObjectMapper TOML =
      new TomlMapper()
          .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .setDefaultPropertyInclusion(JsonInclude.Include.NON_NULL);

  public SiteConfig {
    require(site != null && SiteAddress.isValidName(site), "`site` must be a name like site-busan");
    require(listen != null && Addresses.isValid(listen), "`listen` must be host:port");
    require(
        cluster != null && !cluster.isEmpty() && cluster.stream().allMatch(Addresses::isValid),
        "`cluster` must be a list of host:port");
    require(data != null && !data.isBlank(), "`data` must name a folder");
    require(
        diskLimitBytes >= LEAST_DISK_LIMIT_BYTES,
        "`disk_limit_bytes` must be " + LEAST_DISK_LIMIT_BYTES + " or more");
  }

  /** Whether a file has a site node's settings. One that cannot be read counts as a node's. */
  public static boolean isIn(Path file) {
    try {
      return SettingsFile.read(file).has("site");
    } catch (StartupException e) {
      return false;
    }
  }

  /** Reads a file, or says which of its keys is wrong. */
  public static SiteConfig read(Path file) throws IOException {
    try {
      return TOML.treeToValue(SettingsFile.read(file), SiteConfig.class);
    } catch (UnrecognizedPropertyException e) {
      throw new IOException(
          file + ": `" + e.getPropertyName() + "` is not a key of a site node", e);
    } catch (JsonMappingException e) {
      String problem =
          e.getCause() instanceof IllegalArgumentException wrong
              ? wrong.getMessage()
              : e.getPath().isEmpty()
                  ? e.getOriginalMessage()
                  : "`" + e.getPath().getFirst().getFieldName() + "` has the wrong type";
      throw new IOException(file + ": " + problem, e);
    }
  }

  String toToml() throws IOException {
    return TOML.writeValueAsString(this);
  }

  private static void require(boolean holds, String otherwise) {
    if (!holds) {
      throw new IllegalArgumentException(otherwise);
    }
  }
}
