package dev.keelson.client.internal.editing.log;

import dev.keelson.client.internal.index.Entry;
import dev.keelson.client.internal.index.IndexId;
import dev.keelson.client.internal.table.TableKey;
import dev.keelson.protocol.Input;
import dev.keelson.protocol.Output;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * What one edit read and changed of one index. Its draft fills it in.
 *
 * @param looked the committed id under each key that it looked up, or {@link EntryRead#UNKNOWN} if
 *     an earlier edit's change hid that
 * @param scanned the ranges, as far as it consumed them
 * @param unseen the keys that it changed although the display had shown another entry, with that
 *     one
 * @param changed each key's new id, or {@link Entry#NONE}
 * @param leaves the length of each leaf that the changes would have gone to
 */
public record IndexUse(
    NavigableMap<Object, Long> looked,
    List<EntryRead> scanned,
    NavigableMap<Object, ShownEntries.Sight> unseen,
    NavigableMap<Object, Long> changed,
    Map<Long, Integer> leaves) {
  private static final int USE_BYTES = 512;
  private static final int MAPPED_BYTES = 64;

  /** A change, and its entry in the {@link EditLog}. */
  private static final int CHANGE_BYTES = 192;

  /**
   * In {@link #looked}, it stands for {@link #gaveCandidates}. No entry has this key, since it
   * names no member.
   */
  private static final TableKey CANDIDATES = TableKey.EMPTY.and(null);

  public IndexUse() {
    this(new TreeMap<>(), new ArrayList<>(), new TreeMap<>(), new TreeMap<>(), new HashMap<>());
  }

  /** The entry that the user takes the change of this key to replace, or unknown if it is blind. */
  public long replaced(Object key) {
    return unseen.get(key) instanceof ShownEntries.Sight sight
        ? sight.id()
        : looked.getOrDefault(key, EntryRead.UNKNOWN);
  }

  /** See {@link #gaveCandidates}. */
  public void noteCandidates() {
    looked.put(CANDIDATES, EntryRead.UNKNOWN);
  }

  /** Whether a query of a table rests on its members' values, as well as on these entries. */
  public boolean gaveCandidates() {
    return !looked.isEmpty() && looked.firstKey().equals(CANDIDATES);
  }

  /** The same for any of these edits. */
  public static boolean gaveCandidates(IndexId index, List<RecordedEdit> edits) {
    return edits.stream()
        .anyMatch(edit -> edit.indexes.get(index) instanceof IndexUse use && use.gaveCandidates());
  }

  /** Keeps it in {@link #looked}, as a key that begins with {@link #CANDIDATES}. */
  public void noteResult(QueryResult result) {
    Output out = new Output();
    out.append(CANDIDATES.bytes(), 0, CANDIDATES.bytes().length);
    result.write(out);
    looked.put(new TableKey(out.toArray()), EntryRead.UNKNOWN);
  }

  /** Those of the queries whose first scan was of this tree. */
  public List<QueryResult> results() {
    int start = CANDIDATES.bytes().length;
    return !gaveCandidates()
        ? List.of()
        : looked.tailMap(CANDIDATES, false).keySet().stream()
            .map(key -> ((TableKey) key).bytes())
            .takeWhile(key -> key[0] == CANDIDATES.bytes()[0])
            .map(key -> QueryResult.read(Input.ofOwn(key, start, key.length - start)))
            .toList();
  }

  /** False if it only notes the leaves that the upkeep of a table will change. */
  public boolean canClash() {
    return !(looked.isEmpty() && scanned.isEmpty() && changed.isEmpty() && unseen.isEmpty());
  }

  /** Whether it read one of these keys, or a range that has one. */
  public boolean hasReadAnyOf(NavigableMap<Object, Long> keys) {
    return looked.keySet().stream().anyMatch(keys::containsKey)
        || scanned.stream().anyMatch(read -> read.range().firstIn(keys, true) != null);
  }

  long heapBytes() {
    return USE_BYTES
        + looked.keySet().stream().mapToLong(key -> MAPPED_BYTES + EntryRead.heapBytesOf(key)).sum()
        + scanned.stream().mapToLong(EntryRead::heapBytes).sum()
        + (long) CHANGE_BYTES * changed.size()
        + 2L * MAPPED_BYTES * (unseen.size() + leaves.size());
  }
}
