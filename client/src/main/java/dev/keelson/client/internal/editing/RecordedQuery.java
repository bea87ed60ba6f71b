package dev.keelson.client.internal.editing;

import dev.keelson.client.internal.cache.PageMasks;
import dev.keelson.client.internal.editing.log.QueryResult;
import dev.keelson.client.internal.index.Entries;
import dev.keelson.client.internal.index.Entry;
import dev.keelson.client.internal.index.IndexId;
import dev.keelson.client.internal.index.KeyRange;
import dev.keelson.client.internal.table.TableHook;
import dev.keelson.client.internal.table.TableKey;
import dev.keelson.client.internal.table.TableQuery;
import dev.keelson.client.internal.table.TableReader;
import dev.keelson.protocol.ObjectSet;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * One query of an edit's body. If its index only gives candidates, it leaves a {@link QueryResult}.
 */
final class RecordedQuery implements TableReader.Scanner {
  private final DraftHost host;
  private final TableQuery query;
  private final TableReader reader;

  /** A nested read sees neither the earlier edits nor the body's writes. */
  private final boolean seesEdits;

  /** What the body had written when the query began. */
  private final LongPredicate isOwn;

  private final List<QueryScan> scans = new ArrayList<>();
  private final PageMasks membersRead = new PageMasks();
  private final PageMasks ownMembers = new PageMasks();
  private ObjectSet candidates = ObjectSet.EMPTY;
  private boolean hasCandidates;
  private boolean hasEnded;
  private @Nullable TableKey last;
  private long digest;

  RecordedQuery(DraftHost host, TableQuery query, TableReader reader) {
    this.host = host;
    this.query = query;
    this.reader = reader;
    seesEdits = !reader.writes().isEmpty();
    isOwn = seesEdits ? TableHook.of(host.draft).writtenAsOfNow() : id -> false;
  }

  Entries.Scan run() {
    Entries.Scan result = query.run(reader.with(this::member, this));
    return () -> {
      Entry entry = result.next();
      if (entry == null) {
        hasEnded = true;
      } else {
        last = (TableKey) entry.key();
        boolean isUncommitted =
            isOwn.test(entry.id()) || (seesEdits && host.unsaved(entry.id()) != null);
        digest += isUncommitted ? 0 : query.digest(entry);
      }
      return entry;
    };
  }

  /** Is known once the query has been started. */
  boolean hasCandidates() {
    return hasCandidates;
  }

  private byte @Nullable [] member(long id) {
    if (!hasCandidates) {
      return reader.members().get(id);
    }
    membersRead.add(id);
    if (isOwn.test(id) && !host.draft.hasCreated(id)) {
      ownMembers.add(id);
    }
    return host.draft.readCandidate(reader.members(), id);
  }

  @Override
  public Entries.Scan scan(
      List<IndexId> stripes, List<Entries.Scan> unsaved, KeyRange range, boolean ascending) {
    TableReader.Scanner trees = hasCandidates ? reader.trees().ofCandidates() : reader.trees();
    scans.add((QueryScan) trees.scan(stripes, unsaved, range, ascending));
    return scans.getLast();
  }

  @Override
  public TableReader.Scanner ofCandidates() {
    hasCandidates = true;
    return this;
  }

  /** Comes before the library reads any member again. */
  void onBodyEnded() {
    candidates =
        ObjectSet.of(
            LongStream.of(membersRead.toSet().toArray())
                .filter(host.draft::isOnlyCandidate)
                .toArray());
  }

  /** Comes after its scans have been reported. */
  void report() {
    List<QueryResult.Scan> read = scans.stream().flatMap(scan -> scan.reported.stream()).toList();
    if (!read.isEmpty() && (hasEnded || last != null)) {
      host.entries(new IndexId(read.getFirst().root(), IndexId.TABLE))
          .use
          .noteResult(
              new QueryResult(
                  query,
                  hasEnded ? null : last,
                  digest,
                  seesEdits,
                  ownMembers.toSet(),
                  read,
                  candidates));
    }
  }
}
