package dev.keelson.server.core;

import dev.keelson.protocol.CommitRecord;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.TakeOver;
import dev.keelson.protocol.Write;
import dev.keelson.server.history.CommitLog;
import dev.keelson.server.history.files.HistoryFile;
import dev.keelson.server.history.files.MergedFiles;
import dev.keelson.server.host.ObjectVisitor;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The commits after some number that stopped nodes' disks hold, such as those that a take-over
 * lost.
 */
public final class LaterCommits {
  private final Salvage disks;
  private final NavigableMap<Long, CommitRecord> records = new TreeMap<>();
  private final Map<Integer, List<HistoryFile>> files = new HashMap<>();

  /** The last of them may never have been acknowledged. */
  public LaterCommits(List<Salvage.Remains> remains, long after) throws Salvage.Impossible {
    disks = new Salvage(remains, true);
    for (Survivor one : disks.survivors) {
      CommitLog.committedIn(one.tail.stream(), one.committed, disks.history).stream()
          .filter(entry -> entry.number() > after)
          .forEach(entry -> records.put(entry.number(), entry.record()));
    }
    MergedFiles.scan(
        filesOf(CommitLog.SHARD),
        CommitLog.idOf(after + 1),
        Long.MAX_VALUE,
        (_, number, bytes, offset, length) -> {
          records.put(
              number,
              CommitRecord.CODEC.decode(Arrays.copyOfRange(bytes, offset, offset + length)));
          return true;
        });
  }

  /** Those that these disks' history has been through. */
  public List<TakeOver> takeOvers() {
    return disks.history.takeOvers();
  }

  public long lastCommit() {
    return disks.newestLogged();
  }

  /** By number. Any that no disk has a record of are left out. */
  public NavigableMap<Long, CommitRecord> records() {
    return Collections.unmodifiableNavigableMap(records);
  }

  /** The value that a commit gave an object, or null if no disk has it. */
  public byte @Nullable [] valueOf(long id, long commit) {
    List<Write> logged = disks.loggedWrites(Ids.shard(id), commit);
    Write key = new Write(id, Write.Kind.PUT, new byte[0]);
    int place = Collections.binarySearch(logged, key, Comparator.comparingLong(Write::id));
    if (place >= 0) {
      return logged.get(place).value();
    }
    List<byte[]> found = new ArrayList<>();
    ObjectVisitor exactly =
        (_, number, bytes, offset, length) -> {
          if (number == commit && length != ObjectVisitor.DELETED) {
            found.add(Arrays.copyOfRange(bytes, offset, offset + length));
          }
          return number > commit;
        };
    MergedFiles.scan(
        filesOf(Ids.shard(id)).stream()
            .filter(file -> file.mayHold(id, id + 1, commit - 1, commit))
            .toList(),
        id,
        commit,
        id + 1,
        exactly);
    for (int i = 0; found.isEmpty() && i < disks.survivors.size(); i++) {
      disks.survivors.get(i).store.scan(id, id + 1, exactly);
    }
    return found.isEmpty() ? null : found.getFirst();
  }

  private List<HistoryFile> filesOf(int shard) {
    return files.computeIfAbsent(
        shard,
        _ -> disks.survivors.stream().flatMap(one -> one.shards.filesOf(shard).stream()).toList());
  }
}
