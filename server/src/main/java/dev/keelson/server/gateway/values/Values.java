package dev.keelson.server.gateway.values;

import dev.keelson.protocol.Answer;
import dev.keelson.protocol.Difference;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.Request;
import dev.keelson.protocol.Version;
import dev.keelson.server.ledger.LedgerView;
import dev.keelson.server.shard.LocalReplicas;
import dev.keelson.server.shard.ShardReader;
import dev.keelson.server.support.AgentContext;
import dev.keelson.server.support.Counter;
import dev.keelson.server.wire.PeerMessage.Exactly;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The recent versions that several workstations may want, and the differences between them. Each
 * difference is worked out once: here if both values are on this node, and otherwise by a replica,
 * which then sends only the difference.
 *
 * <p>Everything here is a fact about an object and a commit number, so nothing can go stale. Little
 * is kept, and briefly, since what outlives a collection is what makes the collector pause.
 */
public final class Values {
  /** Sending this much costs about as much as reading a value's base and comparing the two. */
  public static final int WORTH_A_DIFFERENCE_BYTES = 1024;

  /** An object whose versions come to more than this in a second is sent only when asked for. */
  private static final int PUSHED_BYTES_A_SECOND = 32 << 10;

  /** How long a small value's version is kept. A larger one's is kept in proportion. */
  private static final long LIFE_MICROS = 2_000_000;

  /** Of a large object's versions this many keep their values, and the rest only differences. */
  private static final int LARGE_VALUES = 4;

  private static final int ENTRY_BYTES = 128;
  private static final int MAX_LOADING = 1 << 16;
  private static final int LOAD_IDS = 1024;

  /** Asks for a version, as a difference from the one that was current at the base, if not 0. */
  private record Load(long id, long number, long base) {}

  /** They are brought up with the values here, and give differences their bases. */
  public final SharedPages sharedPages;

  private final AgentContext context;
  private final LedgerView feed;
  private final HotObjects hot;
  private final ShardReader reader;

  /** By object, its newest version that is kept, from which the older ones are linked. */
  private final Long2ObjectOpenHashMap<SharedChange> newest = new Long2ObjectOpenHashMap<>();

  private final ArrayDeque<SharedChange> firstDueFirst = new ArrayDeque<>();
  private final Map<Load, List<Runnable>> loading = new HashMap<>();
  private final Map<Integer, List<Load>> unsent = new TreeMap<>();
  private LocalReplicas localReplicas = LocalReplicas.NONE;
  private long bytes;

  public Values(AgentContext context, LedgerView feed, HotObjects hot, ShardReader reader) {
    this.hot = hot;
    this.context = context;
    this.feed = feed;
    this.reader = reader;
    this.sharedPages =
        new SharedPages(feed, context.node(), context.tuning().valueCacheBytes(), this);
  }

  public long bytes() {
    return bytes;
  }

  public void onLent(LocalReplicas replicas) {
    localReplicas = replicas;
  }

  /** What holders are told of an object that is hot, or null for any other. */
  public Answer.@Nullable Hot heatOf(long id) {
    int rate = hot.changesPerSecond(id);
    return rate == 0 ? null : new Answer.Hot(id, rate);
  }

  /**
   * Whether holders are sent a version unasked. Most of a hot object's versions are replaced
   * unread, while holding back another's only costs its next reader a wait.
   */
  public static boolean isPushed(SharedChange change) {
    return change.hot == null
        || change.length <= WORTH_A_DIFFERENCE_BYTES
        || (long) change.length * change.hot.changesPerSecond() <= PUSHED_BYTES_A_SECOND;
  }

  /**
   * Takes in a write of the feed whose value is at hand.
   *
   * @param holders how many sessions will be told of it
   */
  public SharedChange onWrite(long id, long number, byte[] value, int holders) {
    boolean pays = (long) holders * value.length > WORTH_A_DIFFERENCE_BYTES;
    Answer.Hot heat = heatOf(id);
    if (!pays && heat == null && value.length <= Limits.SMALL_OBJECT_BYTES) {
      return alone(id, number, value);
    }
    SharedChange change = keep(id, number);
    change.hot = heat;
    Version base = pays ? predecessorOf(change) : null;
    setValue(change, value);
    if (base != null) {
      setDifference(change, Difference.between(base.number(), base.bytes(), value));
    } else if (pays && isLarge(change)) {
      loadDifference(change);
    }
    return change;
  }

  /** Takes in a write of the feed whose value a replica must be asked for. */
  public SharedChange onWriteElsewhere(long id, long number) {
    SharedChange change = keep(id, number);
    change.hot = heatOf(id);
    loadDifference(change);
    return change;
  }

  /** A version that is not worth keeping for others, with its value if that is small. */
  public static SharedChange alone(long id, long number, byte @Nullable [] value) {
    SharedChange change = new SharedChange(id, number, false);
    if (value != null && value.length <= Limits.SMALL_OBJECT_BYTES) {
      change.value = value;
      change.length = value.length;
    }
    return change;
  }

  /** Takes a committed version's value that has come unasked. */
  public void offer(long id, long number, byte[] value) {
    setValue(keep(id, number), value);
  }

  /** The version's value, if it is at hand. */
  public byte @Nullable [] peek(long id, long number) {
    return find(id, number) instanceof SharedChange change ? valueOf(change) : null;
  }

  /** The marked version with its value, if that is at hand or can be made of an older one. */
  @Nullable Version complete(Version mark, @Nullable Version older) {
    if (mark.kind() == Version.Kind.DELETED) {
      return mark;
    }
    if (!(find(mark.id(), mark.number()) instanceof SharedChange change) || isLarge(change)) {
      return null;
    }
    byte[] value = valueOf(change);
    if (value == null
        && older != null
        && older.kind() == Version.Kind.VALUE
        && stepsOf(change, older.number()) instanceof byte[] steps) {
      value = Difference.apply(older.number(), older.bytes(), steps);
    }
    return value == null ? null : Version.value(mark.id(), mark.number(), value);
  }

  /**
   * The shortest form of a marked version that is at hand, or else the mark.
   *
   * @param heldNumber the client has the version that was current at this number, unless it is 0
   * @param longest the most bytes that may be sent
   */
  public Version shortest(Version mark, long heldNumber, int longest) {
    if (!(find(mark.id(), mark.number()) instanceof SharedChange change)) {
      return mark;
    }
    return needsShortcut(change, heldNumber) ? mark : shortest(change, heldNumber, longest);
  }

  public Version shortest(SharedChange change, long heldNumber, int longest) {
    byte[] steps = heldNumber == 0 ? null : stepsOf(change, heldNumber);
    if (steps != null && steps.length > 0 && steps.length <= longest) {
      return new Version(change.id, change.number, Version.Kind.DELTA, steps);
    }
    return change.length <= longest && valueOf(change) instanceof byte[] value
        ? Version.value(change.id, change.number, value)
        : change.mark();
  }

  /** The newer versions of objects that a client holds, as far as they are at hand. */
  public List<Version> newerThan(List<Request.Held> wanted) {
    if (wanted.isEmpty()) {
      return List.of();
    }
    List<Version> found = new ArrayList<>();
    long bytes = 0;
    for (Request.Held held : wanted.subList(0, Math.min(wanted.size(), Request.Held.MAX_WANTED))) {
      if (bytes < Limits.FETCH_BYTES
          && newestChange(held.id(), held.number(), Long.MAX_VALUE) instanceof Version mark) {
        Version version = shortest(mark, held.number(), Integer.MAX_VALUE);
        if (version.kind() != Version.Kind.WITHHELD) {
          found.add(version);
          bytes += version.bytes().length;
        }
      }
    }
    return found;
  }

  /**
   * Reads what {@link #shortest} lacks for a version, and runs the task when that has worked or
   * failed. All who want the same share one read.
   */
  public void load(long id, long number, long heldNumber, Runnable then) {
    SharedChange change = keep(id, number);
    if (!change.loading) {
      long base = needsShortcut(change, heldNumber) ? heldNumber : 0;
      waitersFor(new Load(id, number, base)).add(then);
      return;
    }
    waitersFor(new Load(id, number, number - 1))
        .add(
            () -> {
              Version form = shortest(change.mark(), heldNumber, Integer.MAX_VALUE);
              if (form.kind() == Version.Kind.WITHHELD) {
                load(id, number, heldNumber, then);
              } else {
                then.run();
              }
            });
  }

  /** Runs a task once the reads of these objects that are under way have worked or failed. */
  public void whenLoaded(LongPredicate objects, Runnable then) {
    List<Load> awaited = loading.keySet().stream().filter(load -> objects.test(load.id)).toList();
    int[] left = {awaited.size() + 1};
    Runnable countDown =
        () -> {
          if (--left[0] == 0) {
            then.run();
          }
        };
    awaited.forEach(load -> waitersFor(load).add(countDown));
    countDown.run();
  }

  /** Sends the step's loads, together by shard, and lets go of what has had its time. */
  public void step() {
    if (!unsent.isEmpty()) {
      unsent.forEach(
          (shard, loads) -> {
            for (int from = 0; from < loads.size(); from += LOAD_IDS) {
              send(shard, loads.subList(from, Math.min(loads.size(), from + LOAD_IDS)));
            }
          });
      unsent.clear();
    }
    long now = context.now();
    while (firstDueFirst.peek() instanceof SharedChange first && first.dueMicros <= now) {
      firstDueFirst.removeFirst();
      if (now - first.keptMicros < LIFE_MICROS * first.length / Limits.SMALL_OBJECT_BYTES) {
        first.dueMicros = now + LIFE_MICROS;
        firstDueFirst.add(first);
      } else {
        drop(first);
      }
    }
  }

  private static boolean isLarge(SharedChange change) {
    return change.length > Limits.SMALL_OBJECT_BYTES;
  }

  /** The newest change of an object after one number and up to another, if the feed has any. */
  private @Nullable Version newestChange(long id, long after, long through) {
    List<Version> found = new ArrayList<>(1);
    feed.changes().newest(Ids.page(id), Ids.bit(id), after, through, found);
    return found.isEmpty() ? null : found.getFirst();
  }

  private @Nullable Version predecessorOf(SharedChange change) {
    if (change.previous instanceof SharedChange previous
        && previous.number >= feed.changes().completeAfter()
        && newestChange(change.id, previous.number, change.number - 1) == null
        && valueOf(previous) instanceof byte[] value) {
      return Version.value(change.id, previous.number, value);
    }
    if (sharedPages.valueAt(change.id, change.number - 1) instanceof Version shared) {
      return shared;
    }
    // The replica may not have applied the latest changes yet.
    return localReplicas.tryReadAt(change.id, change.number - 1) instanceof Version stored
            && stored.kind() == Version.Kind.VALUE
            && newestChange(
                    change.id, Math.max(stored.number(), localReplicas.number()), change.number - 1)
                == null
        ? stored
        : null;
  }

  private static byte @Nullable [] stepsOf(SharedChange change, long heldNumber) {
    byte[] steps = change.stepsAfter(heldNumber);
    return steps != null || change.shortcuts == null ? steps : change.shortcuts.get(heldNumber);
  }

  /** Whether a replica might well find a difference that spares sending a large value. */
  private static boolean needsShortcut(SharedChange change, long heldNumber) {
    return heldNumber > 0
        && (isLarge(change) || change.length == SharedChange.UNKNOWN_LENGTH)
        && stepsOf(change, heldNumber) == null;
  }

  /** The value, which is made from an older one and the steps since if need be. */
  private byte @Nullable [] valueOf(SharedChange change) {
    SharedChange step = change;
    int size = 0;
    while (step.value == null) {
      if (step.difference == null || step.previous == null || step.previous.number != step.base) {
        return null;
      }
      size += step.difference.length;
      step = step.previous;
    }
    if (size == 0) {
      return step.value;
    }
    byte[] value = Difference.apply(step.number, step.value, change.joinSteps(size));
    if (value != null && change.isKept()) {
      setValue(change, value);
    }
    return value;
  }

  private @Nullable SharedChange find(long id, long number) {
    SharedChange change = newest.get(id);
    while (change != null && change.number > number) {
      change = change.previous;
    }
    return change != null && change.number == number && change.isKept() ? change : null;
  }

  /** Finds a version, or links it in. */
  private SharedChange keep(long id, long number) {
    SharedChange later = null;
    SharedChange earlier = newest.get(id);
    while (earlier != null && earlier.isKept() && earlier.number > number) {
      later = earlier;
      earlier = earlier.previous;
    }
    if (earlier != null && earlier.isKept() && earlier.number == number) {
      return earlier;
    }
    SharedChange change = new SharedChange(id, number, false);
    change.previous = earlier != null && earlier.isKept() ? earlier : null;
    if (later == null) {
      newest.put(id, change);
    } else {
      later.previous = change;
    }
    change.keptMicros = context.now();
    change.dueMicros = change.keptMicros + LIFE_MICROS;
    change.keptBytes = ENTRY_BYTES;
    bytes += ENTRY_BYTES;
    firstDueFirst.add(change);
    makeRoom();
    return change;
  }

  /**
   * Sessions may still point at it, so it keeps what they count: {@link SharedChange#pendingBytes}.
   */
  private void drop(SharedChange change) {
    newest.remove(change.id, change);
    bytes -= change.keptBytes;
    change.keptBytes = 0;
    change.shed();
  }

  /** Counts what was just filled in, or frees it if the change has been dropped meanwhile. */
  private void charge(SharedChange change, long more) {
    if (change.isKept()) {
      change.keptBytes += more;
      bytes += more;
    } else {
      change.shed();
    }
  }

  private void makeRoom() {
    while (bytes > context.tuning().valueCacheBytes() && firstDueFirst.size() > 1) {
      drop(firstDueFirst.removeFirst());
    }
  }

  private void setValue(SharedChange change, byte[] value) {
    if (change.value != null) {
      return;
    }
    change.value = value;
    change.length = value.length;
    charge(change, value.length);
    int values = 1;
    for (SharedChange older = change.previous;
        isLarge(change) && older != null;
        older = older.previous) {
      if (older.value != null && ++values > LARGE_VALUES) {
        charge(older, -older.value.length);
        older.value = null;
        break;
      }
    }
    makeRoom();
  }

  private void setDifference(SharedChange change, byte[] step) {
    if (change.difference == null) {
      change.difference = step;
      charge(change, step.length);
      if (step.length > 0) {
        change.base = Difference.baseOf(step);
        change.length = Difference.lengthOf(step);
      }
    }
  }

  private void loadDifference(SharedChange change) {
    if (loading.size() < MAX_LOADING) {
      change.loading = true;
      waitersFor(new Load(change.id, change.number, change.number - 1))
          .addFirst(() -> change.loading = false);
    }
  }

  private List<Runnable> waitersFor(Load load) {
    return loading.computeIfAbsent(
        load,
        _ -> {
          unsent.computeIfAbsent(Ids.shard(load.id), _ -> new ArrayList<>()).add(load);
          return new ArrayList<>(1);
        });
  }

  private void send(int shard, List<Load> loads) {
    reader.read(
        shard,
        new Exactly(
            loads.stream().mapToLong(Load::id).toArray(),
            loads.stream().mapToLong(Load::number).toArray(),
            loads.stream().mapToLong(Load::base).toArray()),
        result -> {
          for (int i = 0; i < loads.size(); i++) {
            onLoaded(loads.get(i), i < result.versions().size() ? result.versions().get(i) : null);
            Objects.requireNonNull(loading.remove(loads.get(i))).forEach(Runnable::run);
          }
        });
  }

  private void onLoaded(Load load, @Nullable Version version) {
    SharedChange change = keep(load.id, load.number);
    Version.Kind kind = version == null ? Version.Kind.WITHHELD : version.kind();
    byte[] step = version != null && kind == Version.Kind.DELTA ? version.bytes() : Difference.NONE;
    if (version != null && kind == Version.Kind.VALUE) {
      setValue(change, version.bytes());
    }
    if (load.base == load.number - 1) {
      setDifference(change, step);
    } else if (load.base > 0) {
      change.shortcuts = Objects.requireNonNullElseGet(change.shortcuts, HashMap::new);
      change.shortcuts.put(load.base, step);
      charge(change, ENTRY_BYTES + step.length);
    }
    if (change.length > WORTH_A_DIFFERENCE_BYTES) {
      context.count(Counter.HOT_READS);
    }
  }
}
