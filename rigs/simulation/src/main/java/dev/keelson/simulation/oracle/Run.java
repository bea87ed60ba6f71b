package dev.keelson.simulation.oracle;

import dev.keelson.simulation.world.Violation;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** One run of a transaction's body: what it saw and what it wrote. */
public final class Run {
  private record Sight(long id, String what, Predicate<History.State> test) {}

  final Operation operation;
  final Map<Long, byte @Nullable []> writes = new TreeMap<>();
  final Set<Long> created = new TreeSet<>();

  /** When the body last did anything. */
  long activeAt;

  String message = "";

  private final int number;
  private final List<Sight> sights = new ArrayList<>();
  private final Set<Long> overwritten = new TreeSet<>();
  private long claimedNumber = -1;
  private boolean sawEverything;

  Run(Operation operation, int number) {
    this.operation = operation;
    this.number = number;
  }

  /** The run that wrote a value. */
  static int writerOf(byte[] value) {
    return ByteBuffer.wrap(value).getInt();
  }

  /** A value that only this run writes. Values of one length differ in a few bytes only. */
  public byte[] value(int length) {
    byte[] value = new byte[Math.max(8, length)];
    Arrays.fill(value, (byte) length);
    value[number * 31 % value.length] ^= 1;
    ByteBuffer.wrap(value).putInt(number).putInt(sights.size() << 16 | writes.size());
    return value;
  }

  /** Chooses what its commit says of itself. Most say nothing. */
  public String newMessage() {
    message = number % 4 == 0 ? "run " + number : "";
    return message;
  }

  public void read(long id, byte @Nullable [] value) {
    String what = value == null ? "absent" : id < 0 ? "a root" : "of run " + writerOf(value);
    see(id, what, state -> Arrays.equals(state.value(), value));
  }

  public void readVersion(long id, long version) {
    if (!writes.containsKey(id)) {
      see(id, "at version " + version, state -> state.number() == version);
    }
  }

  /** The view says that its store snapshot is of this commit. */
  public void claim(long commitNumber) {
    claimedNumber = commitNumber;
  }

  /** It has read every object that exists. */
  public void sawEverything() {
    sawEverything = true;
  }

  public void create(long id, byte[] value) {
    created.add(id);
    writes.put(id, value);
  }

  /** Replaces an object or, with null, deletes it. */
  public void put(long id, byte @Nullable [] value) {
    see(id, "present", state -> state.value() != null);
    writes.put(id, value);
  }

  public void overwrite(long id, byte[] value) {
    if (!writes.containsKey(id)) {
      overwritten.add(id);
    }
    writes.put(id, value);
  }

  /** Roots are kept as objects with negative ids. */
  public void setRoot(long id, byte @Nullable [] value) {
    writes.put(id, value);
  }

  /** Whether its commit would carry no value by which to recognise it. */
  public boolean isAnonymous() {
    return !writes.isEmpty()
        && writes.entrySet().stream().noneMatch(w -> w.getKey() > 0 && w.getValue() != null);
  }

  /** The body has ended, and its commit begins. */
  public void end() {
    activeAt = operation.oracle.tick();
  }

  /** The commit numbers at which all that it saw was so. */
  BitSet snapshots(History history) {
    BitSet numbers = new BitSet();
    numbers.set(0, (int) history.last() + 1);
    sights.forEach(sight -> numbers.and(history.when(sight.id, sight.test)));
    if (sawEverything) {
      Set<Long> seen = sights.stream().map(Sight::id).collect(Collectors.toSet());
      for (long id : history.ids(0, Long.MAX_VALUE)) {
        if (!seen.contains(id)) {
          numbers.and(history.when(id, state -> state.value() == null));
        }
      }
    }
    return numbers;
  }

  long claimedNumber() {
    return claimedNumber;
  }

  Set<Long> overwritten() {
    return overwritten;
  }

  String explain(History history) {
    StringBuilder text = new StringBuilder(this + " wrote " + writes.keySet() + " and saw");
    for (Sight sight : sights) {
      BitSet when = history.when(sight.id, sight.test);
      String range = when.isEmpty() ? "never" : when.nextSetBit(0) + ".." + (when.length() - 1);
      text.append("%n  %d %s, true at %s".formatted(sight.id, sight.what, range));
    }
    return text.toString();
  }

  @Override
  public String toString() {
    return "run " + number + " of " + operation;
  }

  private void see(long id, String what, Predicate<History.State> test) {
    if (!writes.containsKey(id)) {
      sights.add(new Sight(id, what, test));
    } else if (!test.test(new History.State(0, writes.get(id)))) {
      throw new Violation("own writes", this + " wrote " + id + " and then saw it " + what);
    }
  }
}
