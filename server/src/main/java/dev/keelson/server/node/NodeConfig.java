package dev.keelson.server.node;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.toml.TomlMapper;
import dev.keelson.server.node.disk.HistoryLimits;
import dev.keelson.server.node.net.Addresses;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A node's settings, as its TOML file gives them.
 *
 * @param node its number, from 1
 * @param listen the {@code host:port} that it binds
 * @param advertise the {@code host:port} at which others reach it
 * @param data its data folder
 * @param credentials the folder with its certificate, or null for plain TCP on loopback
 * @param diskLimitBytes the size of the data folder past which writes are refused
 * @param database the identity of the database that it belongs to, or 0 if that is not given
 */
public record NodeConfig(
    int node,
    String listen,
    String advertise,
    Path data,
    @Nullable Path credentials,
    long diskLimitBytes,
    long database,
    HistoryLimits history) {
  public static final String DEFAULT_LISTEN = "127.0.0.1:7400";
  public static final long NO_DISK_LIMIT = Long.MAX_VALUE;

  private static final int MAX_HISTORY_DAYS = 36_500;
  private static final List<String> KEYS =
      List.of(
          "node",
          "listen",
          "advertise",
          "data",
          "credentials",
          "disk_limit_bytes",
          "database",
          "history_days",
          "history_disk_percent");

  public NodeConfig {
    if (node < 1) {
      throw mistake("node", "must be 1 or more");
    }
    if (diskLimitBytes < 1) {
      throw mistake("disk_limit_bytes", "must be 1 or more");
    }
    if (history.days() < 0 || history.days() > MAX_HISTORY_DAYS) {
      throw mistake("history_days", "must be from 0 to " + MAX_HISTORY_DAYS);
    }
    if (history.diskPercent() < 1 || history.diskPercent() > 90) {
      throw mistake("history_disk_percent", "must be from 1 to 90");
    }
    checkAddress("listen", listen);
    checkAddress("advertise", advertise);
    if (Addresses.isWildcard(advertise)) {
      throw mistake("advertise", "must be an address that others can call, not " + advertise);
    }
  }

  /** A node without TLS or a disk limit, which advertises the address that it listens on. */
  public static NodeConfig of(int node, String listen, Path data) {
    return new NodeConfig(
        node, listen, listen, data, null, NO_DISK_LIMIT, 0, HistoryLimits.DEFAULT);
  }

  public NodeConfig withAdvertise(String advertise) {
    return new NodeConfig(
        node, listen, advertise, data, credentials, diskLimitBytes, database, history);
  }

  public NodeConfig withCredentials(@Nullable Path credentials) {
    return new NodeConfig(
        node, listen, advertise, data, credentials, diskLimitBytes, database, history);
  }

  public NodeConfig withDiskLimitBytes(long diskLimitBytes) {
    return new NodeConfig(
        node, listen, advertise, data, credentials, diskLimitBytes, database, history);
  }

  public NodeConfig withDatabase(long database) {
    return new NodeConfig(
        node, listen, advertise, data, credentials, diskLimitBytes, database, history);
  }

  public NodeConfig withHistory(HistoryLimits history) {
    return new NodeConfig(
        node, listen, advertise, data, credentials, diskLimitBytes, database, history);
  }

  /**
   * Reads a TOML file. Relative paths start from the file's folder.
   *
   * @throws StartupException naming the file and the key, if anything is wrong
   */
  public static NodeConfig read(Path file) {
    try {
      return parse(SettingsFile.read(file), file.toAbsolutePath());
    } catch (IllegalArgumentException e) {
      throw new StartupException(file + ": " + e.getMessage(), e);
    }
  }

  /** Loads the parser. */
  static JsonNode preload() {
    try {
      return new TomlMapper().readTree("node = 1");
    } catch (JacksonException e) {
      throw new IllegalStateException(e);
    }
  }

  /** The text of a file that {@link #read} turns into these settings. */
  public String toToml() {
    TomlMapper mapper = new TomlMapper();
    ObjectNode table = mapper.createObjectNode().put("node", node).put("listen", listen);
    if (!advertise.equals(listen)) {
      table.put("advertise", advertise);
    }
    table.put("data", withSlashes(data));
    if (credentials != null) {
      table.put("credentials", withSlashes(credentials));
    }
    if (diskLimitBytes != NO_DISK_LIMIT) {
      table.put("disk_limit_bytes", diskLimitBytes);
    }
    if (database != 0) {
      table.put("database", HexFormat.of().toHexDigits(database));
    }
    if (!history.equals(HistoryLimits.DEFAULT)) {
      table.put("history_days", history.days()).put("history_disk_percent", history.diskPercent());
    }
    try {
      return mapper.writeValueAsString(table);
    } catch (JacksonException e) {
      throw new IllegalStateException(e);
    }
  }

  /** Settings that are written on Windows are read on Linux. */
  private static String withSlashes(Path path) {
    return path.toString().replace(path.getFileSystem().getSeparator(), "/");
  }

  private static NodeConfig parse(JsonNode table, Path file) {
    for (Map.Entry<String, JsonNode> entry : table.properties()) {
      if (!KEYS.contains(entry.getKey())) {
        throw mistake(entry.getKey(), "is not a key. The keys are " + String.join(", ", KEYS));
      }
    }
    long node = number(table, "node");
    if (node != (int) node) {
      throw mistake("node", "is out of range");
    }
    String listen = table.has("listen") ? text(table, "listen") : DEFAULT_LISTEN;
    return new NodeConfig(
        (int) node,
        listen,
        table.has("advertise") ? text(table, "advertise") : listen,
        path(table, "data", file),
        table.has("credentials") ? path(table, "credentials", file) : null,
        table.has("disk_limit_bytes") ? number(table, "disk_limit_bytes") : NO_DISK_LIMIT,
        table.has("database") ? identity(text(table, "database")) : 0,
        new HistoryLimits(
            smallNumber(table, "history_days", HistoryLimits.DEFAULT.days()),
            smallNumber(table, "history_disk_percent", HistoryLimits.DEFAULT.diskPercent())));
  }

  private static int smallNumber(JsonNode table, String key, int otherwise) {
    return table.has(key) ? Math.clamp(number(table, key), -1, Integer.MAX_VALUE) : otherwise;
  }

  private static JsonNode value(JsonNode table, String key) {
    if (!table.has(key)) {
      throw mistake(key, "is missing");
    }
    return table.get(key);
  }

  private static long number(JsonNode table, String key) {
    JsonNode value = value(table, key);
    if (!value.isIntegralNumber() || !value.canConvertToLong()) {
      throw mistake(key, "must be a whole number, not " + value);
    }
    return value.longValue();
  }

  private static String text(JsonNode table, String key) {
    JsonNode value = value(table, key);
    if (!value.isTextual() || value.textValue().isBlank()) {
      throw mistake(key, "must be text in quotes, not " + value);
    }
    return value.textValue();
  }

  private static Path path(JsonNode table, String key, Path file) {
    if (text(table, key).startsWith("~/")) {
      throw mistake(key, "begins with ~, which only a shell expands. Give the whole path");
    }
    try {
      return file.resolveSibling(text(table, key)).normalize();
    } catch (InvalidPathException e) {
      throw mistake(key, "is not a path: " + e.getReason());
    }
  }

  private static long identity(String text) {
    if (!text.matches("\\p{XDigit}{1,16}")) {
      throw mistake("database", "must be up to 16 hexadecimal digits, not \"" + text + '"');
    }
    return HexFormat.fromHexDigitsToLong(text);
  }

  private static void checkAddress(String key, String address) {
    if (!Addresses.isValid(address)) {
      throw mistake(key, "must be host:port, not \"" + address + '"');
    }
  }

  private static IllegalArgumentException mistake(String key, String problem) {
    return new IllegalArgumentException("`" + key + "` " + problem);
  }
}
