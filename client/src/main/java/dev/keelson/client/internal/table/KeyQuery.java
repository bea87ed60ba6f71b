package dev.keelson.client.internal.table;

import dev.keelson.client.internal.index.Entries;
import dev.keelson.client.internal.index.Entry;
import dev.keelson.client.internal.index.KeyRange;
import dev.keelson.client.internal.table.TableDefinition.StoredIndex;
import java.math.BigDecimal;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A query by key or range. It finds members by the keys that <i>its own</i> declaration reads. An
 * index that was declared with other defaults or rounding only gives the candidates.
 */
final class KeyQuery {
  private static final TableKey NO_VALUE = TableKey.EMPTY.and(null);

  private final TableReader reader;
  private final long table;
  private final StoredIndex index;
  private final IndexSpec spec;

  /** In the query's keys. */
  private final KeyRange range;

  /** The first values, which all keys in the range share. */
  private final List<TableKey> fixed;

  /** The first field, after the very first, where a default can move a key in or into the range. */
  private final int firstMoved;

  private KeyQuery(
      TableReader reader,
      long table,
      StoredIndex index,
      IndexSpec spec,
      KeyRange range,
      List<TableKey> fixed) {
    this.table = table;
    this.index = index;
    this.spec = spec;
    this.range = range;
    this.fixed = fixed;
    int field = 1;
    while (field < spec.fields().size() && !isMoved(field)) {
      field++;
    }
    firstMoved = field;
    this.reader =
        IntStream.range(0, spec.fields().size()).allMatch(this::entriesTell)
            ? reader
            : reader.ofCandidates();
  }

  static Entries.Scan startingWith(
      TableReader reader, long table, StoredIndex index, IndexSpec spec, TableKey key) {
    if (index.spec().fields().equals(spec.fields())) {
      return reader.startingWith(table, index, key);
    }
    KeyQuery query = new KeyQuery(reader, table, index, spec, key.extensions(), key.split());
    KeyRange sources = query.sourcesOf(key, false);
    return query
    .new Rekeyed(
        query.stored(0).isFinerThan(query.wanted(0)) || query.wanted(0).isInMicroseconds()
            ? query.reader.range(table, index, sources, true)
            : query.reader.inOneStripe(table, index, sources),
        true);
  }

  static Entries.Scan between(
      TableReader reader,
      long table,
      StoredIndex index,
      IndexSpec spec,
      @Nullable TableKey from,
      @Nullable TableKey to,
      boolean ascending) {
    KeyRange range = KeyRange.halfOpen(from, to);
    if (index.spec().fields().equals(spec.fields())) {
      return reader.range(table, index, range, ascending);
    }
    List<TableKey> low = from == null ? List.of() : from.split();
    List<TableKey> high = to == null ? List.of() : to.split();
    List<TableKey> fixed =
        IntStream.range(0, Math.min(low.size(), high.size()))
            .takeWhile(i -> low.get(i).equals(high.get(i)))
            .mapToObj(low::get)
            .toList();
    KeyQuery query = new KeyQuery(reader, table, index, spec, range, fixed);
    boolean endsAlike = IntStream.range(0, high.size()).allMatch(query::readsAlike);
    KeyRange sources =
        new KeyRange(
            from == null ? range.from() : query.sourcesOf(from, true).from(),
            to == null || endsAlike ? range.to() : query.sourcesOf(to, true).to());
    return query.new Rekeyed(query.reader.range(table, index, sources, ascending), ascending);
  }

  private KeyField stored(int field) {
    return index.spec().fields().get(field);
  }

  private KeyField wanted(int field) {
    return spec.fields().get(field);
  }

  private boolean readsAlike(int field) {
    return field < firstMoved
        && !wanted(field).isInMicroseconds()
        && !stored(field).isFinerThan(wanted(field))
        && !stored(field).isCoarserThan(wanted(field));
  }

  /** Whether this field can change the result only by changing an entry in the range. */
  private boolean entriesTell(int field) {
    return readsAlike(field)
        && !isMoved(field)
        && defaultsOnlyOf(stored(field), wanted(field)).noneMatch(value -> mayHave(field, value));
  }

  /** The values of the defaults that only one of two fields has. */
  private static Stream<TableKey> defaultsOnlyOf(KeyField one, KeyField other) {
    return one.defaultsNotIn(other).stream()
        .flatMap(absent -> absent.values().stream())
        .map(value -> TableKey.EMPTY.and(one.valueOf(value)));
  }

  private boolean isMoved(int field) {
    return !stored(field).defaults().equals(wanted(field).defaults())
        && (mayHave(field, NO_VALUE) || mayHaveOwnDefault(field));
  }

  private boolean mayHaveOwnDefault(int field) {
    return defaultsOnlyOf(wanted(field), stored(field)).anyMatch(value -> mayHave(field, value));
  }

  /** Whether a key in the range may have this value. */
  private boolean mayHave(int field, TableKey value) {
    if (field > fixed.size()) {
      return true;
    }
    KeyRange keys =
        fixed.stream()
            .limit(field)
            .reduce(TableKey.EMPTY, TableKey::followedBy)
            .followedBy(value)
            .extensions();
    return keys.from().compareTo(range.to()) < 0 && range.from().compareTo(keys.to()) < 0;
  }

  /**
   * Where the index has the entries of the members with this key.
   *
   * @param withPeers whether to include all that the index may order differently against those
   */
  private KeyRange sourcesOf(TableKey key, boolean withPeers) {
    List<TableKey> values = key.split();
    TableKey prefix = TableKey.EMPTY;
    for (int i = 0; i < Math.min(values.size(), firstMoved); i++) {
      if (wanted(i).isInMicroseconds() && values.get(i).decimal() instanceof BigDecimal time) {
        return KeyRange.halfOpen(prefix.and(time), prefix.and(time.add(KeyField.MICROSECOND)));
      } else if (readsAlike(i) || !(values.get(i).number() instanceof Double number)) {
        prefix = prefix.followedBy(values.get(i));
      } else if (stored(i).isFinerThan(wanted(i))) {
        return new KeyRange(
            prefix.and(wanted(i).neighbourOf(number, false)).extensions().from(),
            prefix.and(wanted(i).neighbourOf(number, true)).extensions().to());
      } else {
        prefix = prefix.and(stored(i).rounded(number));
        if (withPeers) {
          break;
        }
      }
    }
    return prefix.extensions();
  }

  /** An entry's key without the nanoseconds that the query does not read. */
  private TableKey withTimesAsRead(Entry entry) {
    if (spec.fields().stream().noneMatch(KeyField::isInMicroseconds)) {
      return (TableKey) entry.key();
    }
    List<TableKey> values = ((TableKey) entry.key()).split();
    TableKey key = TableKey.EMPTY;
    for (int i = 0; i < values.size(); i++) {
      key =
          wanted(i).isInMicroseconds() && values.get(i).decimal() instanceof BigDecimal time
              ? key.and(KeyField.toMicroseconds(time))
              : key.followedBy(values.get(i));
    }
    return key.of(entry.id());
  }

  /** Whether an entry's key alone shows that the query reads it, and no other in its place. */
  private boolean standsAsItIs(TableKey key) {
    List<TableKey> values = key.split();
    return IntStream.range(0, values.size()).allMatch(i -> standsAsItIs(i, values.get(i)));
  }

  private boolean standsAsItIs(int field, TableKey value) {
    KeyField stored = stored(field);
    KeyField wanted = wanted(field);
    boolean isRounded =
        stored.isFinerThan(wanted)
            && value.number() instanceof Double number
            && !TableKey.EMPTY.and(wanted.rounded(number)).equals(value);
    boolean mayBeAbsent =
        value.equals(NO_VALUE)
            ? !wanted.defaultsNotIn(stored).isEmpty()
            : field > 0 && mayBeAbsentInPart(field) && mayHaveOwnDefault(field);
    return !isRounded
        && !mayBeAbsent
        && !stored.isCoarserThan(wanted)
        && defaultsOnlyOf(stored, wanted).noneMatch(value::equals);
  }

  /** A nested record may be one of a collection, whose other elements have the field. */
  private boolean mayBeAbsentInPart(int field) {
    return wanted(field).defaultsNotIn(stored(field)).stream()
        .anyMatch(absent -> absent.records().size() > 1);
  }

  /** Holds each key back until no later candidate can come before it. */
  private final class Rekeyed implements Entries.Scan {
    private final Entries.Scan candidates;
    private final boolean ascending;
    private final NavigableMap<TableKey, Long> held;

    /** The members that have been read, and that further candidates will name. */
    private final Set<Long> withManyKeys = new HashSet<>();

    private KeyRange rest = range;
    private @Nullable Entry ahead;
    private boolean hasBegun;

    Rekeyed(Entries.Scan candidates, boolean ascending) {
      this.candidates = candidates;
      this.ascending = ascending;
      held = ascending ? new TreeMap<>() : new TreeMap<TableKey, Long>().descendingMap();
    }

    @Override
    public @Nullable Entry next() {
      if (!hasBegun) {
        if (mayHaveOwnDefault(0)) {
          reader.forEachMemberNotIn(table, mayBeAbsentInPart(0) ? null : index, this::holdKeysOf);
        }
        ahead = candidates.next();
        hasBegun = true;
      }
      while (ahead instanceof Entry entry && !isBeyondFirstHeld(entry)) {
        if (standsAsItIs((TableKey) entry.key())) {
          hold(withTimesAsRead(entry), entry.id());
        } else {
          holdKeysOf(entry.id());
        }
        ahead = candidates.next();
      }
      var first = held.pollFirstEntry();
      if (first == null) {
        return null;
      }
      rest = rest.beyond(first.getKey(), ascending);
      return new Entry(first.getKey(), first.getValue());
    }

    private boolean isBeyondFirstHeld(Entry candidate) {
      if (held.isEmpty()) {
        return false;
      }
      KeyRange peers = sourcesOf(held.firstKey(), true);
      return ascending
          ? peers.to().isBelow(candidate.key())
          : !peers.from().isBelow(candidate.key());
    }

    private void holdKeysOf(long member) {
      if (!withManyKeys.contains(member)) {
        Set<TableKey> keys = spec.enteredKeysOf(member, reader.fieldsOf(member));
        keys.forEach(key -> hold(key, member));
        if (keys.size() > 1) {
          withManyKeys.add(member);
        }
      }
    }

    private void hold(TableKey key, long member) {
      if (rest.contains(key)) {
        held.put(key, member);
      }
    }
  }
}
