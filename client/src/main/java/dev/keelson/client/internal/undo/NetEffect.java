package dev.keelson.client.internal.undo;

import dev.keelson.client.History.Change;
import dev.keelson.client.internal.cache.Copy;
import dev.keelson.client.internal.cache.ReservedRoots;
import dev.keelson.client.internal.format.IndexNodes;
import dev.keelson.client.internal.format.Membership;
import dev.keelson.client.internal.format.SealFormat;
import dev.keelson.client.internal.index.EntryDifference;
import dev.keelson.client.internal.index.StoredForms;
import dev.keelson.client.internal.view.BaseView;
import dev.keelson.client.internal.view.PastReads;
import dev.keelson.client.internal.view.PastWrites;
import dev.keelson.protocol.CommitRecord;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** What some commits did together to objects, roots, entries and sums. It keeps no values. */
final class NetEffect {
  /** The first and last write of an object or a link, and what they found and left. */
  static final class Course<T> {
    final long first;
    final T before;
    long last;
    T after;

    /** Whether another commit wrote it between those. Known only of an object. */
    boolean isInterrupted;

    private Course(long commit, T before) {
      first = commit;
      last = commit;
      this.before = before;
      after = before;
    }

    boolean isBack() {
      return before.equals(after);
    }
  }

  /** Ordinary objects, with the fingerprints of their values. */
  final Map<Long, Course<ByteBuffer>> objects = new HashMap<>();

  final Map<Link, Course<Long>> links = new HashMap<>();

  /** What was added to each sum. A sum that comes or goes counts with its total. */
  final Map<Long, Long> sums = new HashMap<>();

  /** The indexes that were created or brought back, whose entries came with them. */
  final Set<Long> createdIndexes = new HashSet<>();

  /** False if some nodes do not tell their entries, as for {@link IndexChanges#of}. */
  boolean knowsEntries = true;

  private final List<Change> nodes = new ArrayList<>();
  private long current;

  private NetEffect() {}

  /** Reads the wanted ones of the objects that these commits wrote. */
  static NetEffect of(
      PastReads reads, NavigableMap<Long, CommitRecord> commits, LongPredicate isWanted) {
    return ofEach(reads, List.of(commits), isWanted).getFirst();
  }

  /** The same for several groups of commits, which share the calls. */
  static List<NetEffect> ofEach(
      PastReads reads, List<NavigableMap<Long, CommitRecord>> groups, LongPredicate isWanted) {
    List<NetEffect> effects = new ArrayList<>();
    Deque<NetEffect> askers = new ArrayDeque<>();
    PastWrites writes =
        new PastWrites(
            reads,
            (commit, id, earlier, later) -> askers.removeFirst().add(commit, id, earlier, later));
    for (NavigableMap<Long, CommitRecord> commits : groups) {
      NetEffect effect = new NetEffect();
      effects.add(effect);
      commits.forEach(
          (commit, record) ->
              LongStream.concat(Arrays.stream(record.written()), Arrays.stream(record.deleted()))
                  .filter(isWanted)
                  .forEach(
                      id -> {
                        askers.add(effect);
                        writes.ask(commit, id);
                      }));
    }
    writes.finish();
    effects.forEach(NetEffect::addNodes);
    return effects;
  }

  private void add(long commit, long id, Copy earlier, Copy later) {
    if (commit != current) {
      addNodes();
      current = commit;
    }
    Change change = new Change(id, earlier.value(), later.value());
    byte[] either = change.after() == null ? change.before() : change.after();
    if (!BaseView.isObject(id)) {
      addRoots(Undo.rootsIn(change.before()), Undo.rootsIn(change.after()));
    } else if (Undo.isOrdinary(change)) {
      addObject(change, earlier.number());
    } else if (Membership.isInternal(either) || SealFormat.isOne(id, either)) {
      if (Membership.isDefinition(either)) {
        addStructure(change);
      }
    } else if (IndexNodes.isNode(change.before()) || IndexNodes.isNode(change.after())) {
      nodes.add(change);
    } else if (StoredForms.ifInstalled().isPresent()) {
      SumChange sum = SumChange.of(List.of(change)).iterator().next();
      sums.merge(sum.id, sum.addedModulo64Bits(), Long::sum);
      if (sum.id == id) {
        addStructure(change);
      }
    }
  }

  private void addObject(Change change, long earlierVersion) {
    long id = change.id();
    Course<ByteBuffer> course = objects.get(id);
    if (course == null) {
      course = new Course<ByteBuffer>(current, digest(id, change.before()));
      objects.put(id, course);
    } else if (earlierVersion != course.last) {
      course.isInterrupted = true;
    }
    course.last = current;
    course.after = digest(id, change.after());
  }

  private static ByteBuffer digest(long id, byte @Nullable [] value) {
    return ByteBuffer.wrap(Objects.requireNonNullElse(Undo.fingerprint(id, value), new byte[0]));
  }

  private void addRoots(Map<String, Long> before, Map<String, Long> after) {
    Set<String> names = new HashSet<>(before.keySet());
    names.addAll(after.keySet());
    names.removeIf(ReservedRoots::contains);
    for (String name : names) {
      addLink(new Link.Root(name), before.getOrDefault(name, 0L), after.getOrDefault(name, 0L));
    }
  }

  private void addStructure(Change change) {
    long id = change.id();
    addLink(
        new Link.Structure(id), change.before() == null ? 0 : id, change.after() == null ? 0 : id);
  }

  private void addNodes() {
    if (nodes.isEmpty()) {
      return;
    }
    Optional<IndexChanges> changes =
        StoredForms.ifInstalled().flatMap(forms -> IndexChanges.of(nodes, forms));
    knowsEntries &= changes.isPresent();
    for (EntryDifference each : changes.map(IndexChanges::differences).orElse(List.of())) {
      long root = each.index.root();
      if (each.isCreation()) {
        createdIndexes.add(root);
        addLink(new Link.Structure(root), 0, root);
      } else {
        each.after()
            .forEach(
                (key, id) ->
                    addLink(
                        new Link.Key(each.index, key), each.before().getOrDefault(key, 0L), id));
      }
    }
    if (changes.isPresent()) {
      nodes.stream().filter(NetEffect::deletesIndex).forEach(this::addStructure);
    }
    nodes.clear();
  }

  private static boolean deletesIndex(Change change) {
    return change.after() == null
        && change.before() instanceof byte[] value
        && PastNodes.nodeIn(value).isRoot(change.id());
  }

  private void addLink(Link link, long before, long after) {
    if (before != after) {
      Course<Long> course = links.computeIfAbsent(link, unused -> new Course<>(current, before));
      course.last = current;
      course.after = after;
    }
  }
}
