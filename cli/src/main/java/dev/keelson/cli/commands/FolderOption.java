package dev.keelson.cli.commands;

import dev.keelson.cli.console.CommandException;
import dev.keelson.cli.deploy.ClusterFolder;
import dev.keelson.cli.local.LocalCluster;
import dev.keelson.protocol.FileFacts;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The option of the commands that use the folder which {@code init} made. */
public final class FolderOption {
  public static final Path DEFAULT = Path.of("keelson-cluster");

  @Option(
      names = "--folder",
      defaultValue = "${env:KEELSON_FOLDER}",
      description =
          "The folder that `init` made. Default: KEELSON_FOLDER, or ./keelson-cluster, or else the"
              + " local cluster's.")
  private @Nullable Path folder;

  public ClusterFolder get() {
    if (folder != null) {
      return new ClusterFolder(folder);
    }
    boolean local = !isThere(DEFAULT) && LocalCluster.exists(LocalCluster.defaultFolder());
    return new ClusterFolder(local ? LocalCluster.defaultFolder() : DEFAULT);
  }

  /** A folder that cannot be looked for may list revoked names, so no command goes on without. */
  static boolean isThere(Path usual) {
    try {
      return FileFacts.exists(usual);
    } catch (IOException e) {
      throw new CommandException(
          "Cannot tell whether there is a cluster folder at %s (%s). Run the command in another directory, or give --folder."
              .formatted(
                  usual.toAbsolutePath(),
                  e instanceof AccessDeniedException ? "permission denied" : e.getMessage()));
    }
  }
}
