package dev.keelson.cli.backup;

import dev.keelson.client.internal.view.Roots;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Version;
import dev.keelson.server.core.Salvage;
import dev.keelson.server.wire.Topology;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Writes a {@link Salvage} as a full backup, with a stage for each baseline that it has whole. */
public final class SalvageWriter {
  /** Hears of the ids, from one through another, whose objects are damaged everywhere. */
  public interface Losses {
    void onLost(long firstId, long lastId);
  }

  private static final String PARTLY_RESTORED =
      "These folders hold only part of a backup that was being restored."
          + " Restore that backup again, into a new cluster.";

  private static final int VERSION_BYTES = 16;

  private final BackupWriter writer;
  private final Losses losses;

  /** By the id of their bucket, as of the stage at hand. */
  private final Map<Long, Map<String, Long>> roots = new HashMap<>();

  private SalvageWriter(BackupWriter writer, Losses losses) {
    this.writer = writer;
    this.losses = losses;
  }

  /**
   * Makes the file. Nothing is left if that fails.
   *
   * @param stages from {@link Salvage#findStages}
   */
  public static Contents write(
      Salvage salvage, List<Long> stages, Path file, Meter meter, Losses losses)
      throws IOException {
    if (salvage.isRestoring()) {
      throw new IllegalArgumentException(PARTLY_RESTORED);
    }
    Preamble preamble = preambleOf(salvage, stages);
    try (var writer = new BackupWriter(file, preamble.header(), preamble.revoked(), meter)) {
      writer.begin(preamble, false);
      return new SalvageWriter(writer, losses).writeStages(salvage, stages);
    }
  }

  private Contents writeStages(Salvage salvage, List<Long> stages) throws IOException {
    for (int i = 0; i <= stages.size(); i++) {
      boolean isLast = i == stages.size();
      Stage stage = new Stage(isLast ? Section.Stage.LAST : stages.get(i));
      salvage.forEachChange(
          stages.subList(0, i), isLast ? salvage.commitNumber() : stages.get(i), stage);
      stage.flush();
    }
    return writer.finish(currentRoots());
  }

  private static Preamble preambleOf(Salvage salvage, List<Long> stages) {
    List<Section.Baseline> baselines =
        salvage.baselines().stream()
            .filter(kept -> stages.contains(kept.commit()))
            .map(
                kept ->
                    new Section.Baseline(
                        kept.serial(),
                        kept.name(),
                        kept.commit(),
                        kept.author(),
                        kept.millis(),
                        kept.rank(),
                        false))
            .toList();
    return new Preamble(
        new Section.Header(
            salvage.identity(),
            salvage.commitNumber(),
            System.currentTimeMillis(),
            salvage.nextPages()),
        salvage.revoked(),
        Section.Origin.UNKNOWN,
        new Section.Members(
            salvage.nodes().stream().map(Topology.Node::id).toList(),
            salvage.nodes().stream().map(Topology.Node::address).toList(),
            "",
            salvage.source()),
        Section.Part.WHOLE,
        new Section.Past(salvage.epochs(), baselines),
        salvage.areas());
  }

  private Map<String, Long> currentRoots() {
    Map<String, Long> all = new TreeMap<>();
    roots.values().forEach(all::putAll);
    if (all.containsKey(Restore.UNFINISHED)) {
      throw new IllegalArgumentException(PARTLY_RESTORED);
    }
    all.keySet().removeIf(Roots::isHidden);
    return all;
  }

  /** The roots have the lowest ids, so they are known before the first batch is written. */
  private final class Stage implements Salvage.Visitor {
    private final long commit;
    private final List<Version> batch = new ArrayList<>();
    private long batchBytes;
    private boolean hasBegun;

    Stage(long commit) {
      this.commit = commit;
    }

    @Override
    public void visit(long id, byte[] value) {
      if (Ids.page(id) == Ids.ROOT_PAGE) {
        roots.put(id, Roots.DECODER.decode(value));
      } else {
        add(Version.value(id, commit, value));
      }
    }

    @Override
    public void onDeleted(long id) {
      if (Ids.page(id) == Ids.ROOT_PAGE) {
        roots.remove(id);
      } else {
        add(Version.deleted(id, commit));
      }
    }

    @Override
    public void onLost(long firstId, long lastId) {
      losses.onLost(firstId, lastId);
    }

    private void add(Version version) {
      batch.add(version);
      batchBytes += VERSION_BYTES + version.bytes().length;
      if (batchBytes >= BackupWriter.BATCH_BYTES) {
        try {
          flush();
        } catch (IOException e) {
          throw new UncheckedIOException(e);
        }
      }
    }

    void flush() throws IOException {
      if (!hasBegun) {
        hasBegun = true;
        Map<String, Long> then = currentRoots();
        writer.beginStage(commit, commit == Section.Stage.LAST ? Map.of() : then);
      }
      writer.add(batch);
      batch.clear();
      batchBytes = 0;
    }
  }
}
