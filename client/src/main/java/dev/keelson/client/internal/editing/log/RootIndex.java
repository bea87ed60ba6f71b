package dev.keelson.client.internal.editing.log;

import dev.keelson.client.internal.index.Entries;
import dev.keelson.client.internal.index.Entry;
import dev.keelson.client.internal.index.IndexId;
import dev.keelson.client.internal.index.KeyRange;
import dev.keelson.client.internal.index.Node;
import dev.keelson.client.internal.index.Tree;
import dev.keelson.client.internal.index.UnionScan;
import dev.keelson.client.internal.view.BaseView;
import dev.keelson.client.internal.view.NamedRoots;
import dev.keelson.client.internal.view.Roots;
import dev.keelson.protocol.Ids;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The roots as an index from names to ids, whose leaves are the buckets. So a session reads, shows,
 * clashes on and merges a root by its name, with the code that does so for any other key.
 *
 * <p>A leaf has its stored bucket's id. For a group it stands for that bucket in each of its areas.
 */
public final class RootIndex implements CommittedIndex {
  /** It always exists, whether or not its first bucket does. */
  public static final IndexId ID = new IndexId(Ids.of(Ids.ROOT_PAGE, 0), Roots.TYPE);

  private final BaseView view;
  private final Map<Long, Node> buckets = new HashMap<>();

  RootIndex(BaseView view) {
    this.view = view;
  }

  /** The roots that a view's entries of this index stand for. */
  public static NamedRoots named(Entries entries) {
    return new NamedRoots() {
      @Override
      public @Nullable Long get(String name) {
        long id = entries.get(name);
        return id == Entry.NONE ? null : id;
      }

      @Override
      public Map<String, Long> all() {
        Map<String, Long> roots = new TreeMap<>();
        Entries.Scan scan = entries.scan(KeyRange.ALL, true);
        for (Entry root = scan.next(); root != null; root = scan.next()) {
          roots.put((String) root.key(), root.id());
        }
        return roots;
      }
    };
  }

  @Override
  public Tree.Stored leafFor(Object name) {
    long id = Roots.bucketOf((String) name);
    return new Tree.Stored(id, buckets.computeIfAbsent(id, this::asNode));
  }

  @Override
  public LeafScan scan(KeyRange range, boolean ascending) {
    return new LeafScan(
        UnionScan.of(new TreeMap<>(view.allRoots()), range, ascending), this::newestBucket);
  }

  /** The buckets share one page. */
  @Override
  public void prefetchLeaves(Collection<Object> names) {}

  @Override
  public int storedBytes(long leaf) {
    return locked(() -> bucketsOf(leaf).mapToInt(this::lengthOf).sum());
  }

  @Override
  public long version(long leaf) {
    return locked(() -> bucketsOf(leaf).findFirst().map(view::committedVersion).orElse(0L));
  }

  Map<String, Long> namesIn(long leaf) {
    return locked(
        () -> {
          Map<String, Long> names = new TreeMap<>();
          bucketsOf(leaf).forEach(bucket -> names.putAll(view.bucket(bucket)));
          return names;
        });
  }

  private Stream<Long> bucketsOf(long leaf) {
    return Arrays.stream(view.bucketsIn(Ids.slot(leaf))).boxed();
  }

  private int lengthOf(long bucket) {
    view.locate(bucket, BaseView.Need.VALUE);
    return view.at.exists() ? view.at.length : 0;
  }

  private Node asNode(long bucket) {
    Map<String, Long> names = namesIn(bucket);
    Node.Builder node = new Node.Builder(0, names.size());
    names.forEach(node::add);
    return node.build();
  }

  private long newestBucket() {
    return IntStream.range(0, Ids.SLOTS)
        .mapToObj(slot -> Ids.of(Ids.ROOT_PAGE, slot))
        .max(Comparator.comparingLong(this::version))
        .orElseThrow();
  }

  private <T> T locked(Supplier<T> read) {
    long outer = view.viewLock.acquire();
    try {
      return read.get();
    } finally {
      view.viewLock.holder = outer;
    }
  }
}
