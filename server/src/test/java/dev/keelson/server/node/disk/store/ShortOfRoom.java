package dev.keelson.server.node.disk.store;

import dev.keelson.server.node.disk.InterceptedFiles;
import dev.keelson.server.node.disk.InterceptedFiles.Call;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** The real file system, but that some changes to a folder fail as on a full copy-on-write disk. */
final class ShortOfRoom {
  enum Change {
    DELETE,
    RENAME,
    SYNC_FOLDER
  }

  /** All that were tried. */
  final List<Change> changes = new ArrayList<>();

  /** Is given the changes so far, and says whether the last one fails. */
  Predicate<List<Change>> refuses = _ -> false;

  private final InterceptedFiles files = new InterceptedFiles((call, _) -> before(call));

  Path wrap(Path path) {
    return files.wrap(path);
  }

  private void before(Call call) throws IOException {
    switch (call) {
      case DELETE -> attempt(Change.DELETE);
      case RENAME -> attempt(Change.RENAME);
      case SYNC_FOLDER -> attempt(Change.SYNC_FOLDER);
      case OPEN, LIST, LOOK, MAKE_FOLDER -> {}
    }
  }

  private void attempt(Change change) throws IOException {
    changes.add(change);
    if (refuses.test(changes)) {
      throw new IOException("No space left on device");
    }
  }
}
