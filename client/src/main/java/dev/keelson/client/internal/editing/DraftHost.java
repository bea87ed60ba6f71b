package dev.keelson.client.internal.editing;

import dev.keelson.client.View;
import dev.keelson.client.internal.editing.log.EditLog;
import dev.keelson.client.internal.editing.log.IndexUse;
import dev.keelson.client.internal.editing.log.RootIndex;
import dev.keelson.client.internal.editing.log.UnsavedStructures;
import dev.keelson.client.internal.index.Changes;
import dev.keelson.client.internal.index.Entries;
import dev.keelson.client.internal.index.IndexId;
import dev.keelson.client.internal.index.StoredSums;
import dev.keelson.client.internal.index.Structures;
import dev.keelson.client.internal.index.Tree;
import dev.keelson.client.internal.table.TableReader;
import dev.keelson.client.internal.txn.Draft;
import dev.keelson.client.internal.view.BaseView;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The session's part in one run of an edit's body. */
final class DraftHost implements Draft.Host, Structures {
  final Draft draft;
  final Map<Long, Long> added = new LinkedHashMap<>();
  final Set<Long> sumsRead = new HashSet<>();

  /** For each part of a sum that the body has deleted, that sum. */
  final Map<Long, Long> deletedParts = new HashMap<>();

  private final EditLog.Prefix earlier;
  private final NewIds ids;
  private final SpareIds spareIds;
  private final EditReserver reserver;
  private final UnseenEntries unseen;
  private final Map<IndexId, DraftEntries> indexes = new LinkedHashMap<>();

  private final List<NestedStructures> nested = new ArrayList<>();
  private final List<QueryScan> queries = new ArrayList<>();
  private final DraftEntries roots;

  DraftHost(SessionState state, EditLog earlier, long present, NewIds ids, UnseenEntries unseen) {
    this.earlier = earlier.soFar();
    this.ids = ids;
    spareIds = state.spareIds;
    reserver = state.reserver;
    this.unseen = unseen;
    draft = new Draft(state.shared, earlier.cache, present, this);
    roots = entries(RootIndex.ID);
  }

  /** What the body, which has ended, did with each index. */
  Map<IndexId, IndexUse> uses() {
    Map<IndexId, IndexUse> uses = new LinkedHashMap<>();
    nested.forEach(NestedStructures::endScans);
    queries.forEach(QueryScan::report);
    for (DraftEntries entries : indexes.values()) {
      entries.endScans();
      IndexUse use = entries.use;
      if (use.canClash() || !use.leaves().isEmpty()) {
        uses.put(entries.index, use);
      }
    }
    return uses;
  }

  @Override
  public Draft.@Nullable Unsaved unsaved(long id) {
    return earlier.log().objects.latest(id);
  }

  @Override
  public Structures structures() {
    return this;
  }

  @Override
  public Entries roots() {
    return roots;
  }

  @Override
  public Draft.Sources committed(View objects, BaseView nodes) {
    nested.add(new NestedStructures(objects, nodes, this));
    return nested.getLast();
  }

  @Override
  public TableReader tables() {
    return tables(draft, recordingScanner(draft.nodeView()));
  }

  /** Scans the trees in this view, and makes the edit rest on what it gives. */
  TableReader.Scanner recordingScanner(BaseView nodes) {
    return (stripes, candidates, range, ascending) -> {
      queries.add(
          new QueryScan(
              nodes, stripes.stream().map(this::entries).toList(), candidates, range, ascending));
      return queries.getLast();
    };
  }

  private TableReader tables(View members, TableReader.Scanner trees) {
    return new TableReader(
        draft.membersAsOfNow(members),
        draft.nodeView(),
        trees,
        id -> unsaved(id) != null || draft.hasWritten(id),
        Stream.concat(Stream.of(earlier.log().objects.members), draft.memberWrites().stream())
            .toList());
  }

  /**
   * Refuses an edit that breaks a constraint already. The save checks again, so the edit does not
   * rest on the committed entries that this reads.
   */
  void checkTables() {
    draft
        .upkeep()
        .ifPresent(
            upkeep -> {
              View nodes = draft.nodeView();
              upkeep
                  .tryOut(tables(nodes, TableReader.Scanner.of(index -> new Tree(nodes, index))))
                  .forEach((index, keys) -> keys.forEach(entries(index)::expectChange));
            });
  }

  @Override
  public long formerId(byte[] value) {
    return ids.take(value);
  }

  @Override
  public void onCreated(long id, byte[] value) {
    ids.onCreated(id, value);
  }

  @Override
  public void onRead(long id) {
    ids.recorder.onRead(id);
  }

  @Override
  public Entries.Scan forBody(Entries.Scan scan) {
    return ids.recorder.following(scan);
  }

  @Override
  public boolean reserveForHotRead(long id) {
    return reserver.reserveForHotRead(id);
  }

  @Override
  public long spareId() {
    return spareIds.take();
  }

  @Override
  public long newestRead() {
    return earlier.log().newestRead();
  }

  @Override
  public DraftEntries entries(IndexId index) {
    return indexes.computeIfAbsent(
        index, unused -> new DraftEntries(draft, index, earlier, unseen));
  }

  @Override
  public void setBlindly(IndexId set, Object key, long id) {
    entries(set).setBlindly(key, id);
  }

  @Override
  public long sum(long id) {
    long value = new StoredSums(draft).total(id);
    UnsavedStructures.SumState unsaved = earlier.sum(id);
    sumsRead.add(id);
    value = Changes.plus(id, value, unsaved == null ? 0 : unsaved.total());
    return Changes.plus(id, value, added.getOrDefault(id, 0L));
  }

  @Override
  public void add(long sum, long amount) {
    if (!draft.existsUnread(sum)) {
      throw StoredSums.missing(sum);
    }
    added.put(sum, Changes.plus(sum, added.getOrDefault(sum, 0L), amount));
  }

  @Override
  public void deleteSum(long id) {
    StoredSums sums = new StoredSums(draft);
    sums.load(id).parts().forEach(part -> deletedParts.put(part, id));
    sums.delete(id);
    sumsRead.add(id);
  }
}
