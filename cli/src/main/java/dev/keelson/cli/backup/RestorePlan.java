package dev.keelson.cli.backup;

import java.io.IOException;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * Where the restore of a checked chain of backups stops, and which baselines it keeps. {@code
 * backup verify} makes the same plan, so it refuses and warns of all that the restore would.
 */
public final class RestorePlan {
  private final List<BackupSet> chain;
  private final NavigableSet<ChainStage> stops = new TreeSet<>();

  /** By name. If a name moved between the starts of two parts, its later commit is preferred. */
  private final Map<String, Section.Baseline> kept = new LinkedHashMap<>();

  RestorePlan(List<BackupSet> chain) throws IOException {
    this.chain = chain;
    BackupSet last = chain.getLast();
    if (last.contents().end().roots().stream()
        .anyMatch(root -> root.name().equals(Restore.UNFINISHED))) {
      throw new IOException(
          last.file()
              + " was salvaged from an unfinished restore, and lacks objects. Use that restore's backup.");
    }
    for (Section.Baseline baseline : last.baselines()) {
      for (int backup = 0; backup < chain.size(); backup++) {
        if (chain.get(backup).hasStage(baseline.commit())) {
          stops.add(new ChainStage(backup, baseline.commit()));
          kept.put(baseline.name(), baseline);
        }
      }
    }
    stops.add(new ChainStage(chain.size() - 1, Section.Stage.LAST));
  }

  /** The backups, in order. */
  public List<BackupSet> chain() {
    return chain;
  }

  /**
   * Every stage of a commit that is to be kept, and the end. Several backups may have a stage of
   * one commit. All are stops, since the parts on other machines may have only some of them.
   */
  NavigableSet<ChainStage> stops() {
    return stops;
  }

  List<Section.Baseline> baselinesAt(ChainStage stop) {
    return kept.values().stream().filter(baseline -> baseline.commit() == stop.commit()).toList();
  }

  /** A sentence for each baseline that the last backup lists, and that cannot be restored. */
  public List<String> omissions() {
    return omissions(kept.keySet());
  }

  /** The same, given the names that were restored. */
  List<String> omissions(Collection<String> restored) {
    return chain.getLast().baselines().stream()
        .filter(baseline -> !restored.contains(baseline.name()) && !isBeforeChain(baseline))
        .map(Section.Baseline::name)
        .distinct()
        .map(
            "The baseline \"%s\" cannot be restored. It was named or dropped while the backup was being taken."
                ::formatted)
        .toList();
  }

  /** A chain that is only verified may begin with an increment. */
  private boolean isBeforeChain(Section.Baseline baseline) {
    return chain.getFirst().preamble().past().baselines().stream()
        .anyMatch(first -> first.serial() == baseline.serial() && first.inherited());
  }
}
