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
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One run of a transaction's body: what it saw and what it wrote. */
public final class Run {
  private record Sight(long id, String what, boolean ofVersion, Predicate<History.State> test) {}

  /** How a message that names its run begins. */
  static final String SIGNATURE = "run ";

  /** How the message of an undo begins. */
  static final String UNDO = "Undo commit ";

  final Operation operation;
  final Map<Long, byte @Nullable []> writes = new TreeMap<>();
  final Set<Long> created = new TreeSet<>();

  /** When the body last did anything. */
  long activeAt;

  String message = "";

  /** The run whose commit carries this one's writes: itself, or for an edit the latest save. */
  Run committer = this;

  /** Whether it is a save, whose edits may have seen different snapshots until it succeeds. */
  boolean saves;

  /** The commit that it reverses, or 0. */
  long undoes;

  /** Whether a library writes objects for it, which only its commit request shows. */
  boolean writesThroughLibrary;

  private final int number;
  final List<String> editLabels = new ArrayList<>();

  private final List<String> editMessages = new ArrayList<>();
  private final List<Sight> sights = new ArrayList<>();
  private final Set<Long> overwritten = new TreeSet<>();

  /** What an editing session's display lays over the database. */
  private final Map<Long, byte @Nullable []> unsaved = new TreeMap<>();

  private boolean isEdit;
  private boolean reversed;
  private @Nullable String fault;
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
    message = number % 4 == 0 ? sign() : "";
    return message;
  }

  /** Chooses a message by which its commit is recognised, whatever it writes. */
  public String sign() {
    message = SIGNATURE + number;
    return message;
  }

  public void read(long id, byte @Nullable [] value) {
    see(id, describe(id, value), state -> Arrays.equals(state.value(), value));
  }

  public void readVersion(long id, long version) {
    see(new Sight(id, "at version " + version, true, state -> state.number() == version));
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

  /** Roots and the keys of an index are kept as objects with negative ids. */
  public void setEntry(long id, byte @Nullable [] value) {
    writes.put(id, value);
  }

  public void writeThroughLibrary() {
    writesThroughLibrary = true;
  }

  public boolean isEdit() {
    return isEdit;
  }

  Run asEdit() {
    isEdit = true;
    return this;
  }

  /** It has not seen its own write. A save that repeats such an edit must not commit. */
  private void sawNonsense(String what) {
    fault = what;
    if (!saves) {
      checkSense();
    }
  }

  void checkSense() {
    if (fault != null) {
      throw new Violation("sense", this + " " + fault);
    }
  }

  /** As a save, sees and writes what an edit did. */
  public void repeat(Run edit, String label) {
    editLabels.add(label);
    saves = true;
    edit.committer = this;
    fault = edit.fault == null ? fault : edit.fault;
    edit.sights.forEach(this::see);
    edit.overwritten.stream().filter(id -> !writes.containsKey(id)).forEach(overwritten::add);
    created.addAll(edit.created);
    writes.putAll(edit.writes);
    writesThroughLibrary |= edit.writesThroughLibrary;
    editMessages.add(edit.message);
  }

  /** What its commit says: the messages of the edits that it saves, and then its own. */
  String wholeMessage() {
    return Stream.concat(editMessages.stream(), Stream.of(message))
        .filter(line -> !line.isEmpty())
        .collect(Collectors.joining("\n"));
  }

  /** As a display, must see an edit's writes in place of what is committed. */
  public void show(Run edit) {
    unsaved.putAll(edit.writes);
  }

  /** It is an undo. What it must see and write is worked out once that commit is replayed. */
  public void undo(long commit) {
    undoes = commit;
    message = UNDO + commit;
  }

  /** An undo was refused, since an object or a key has changed since this commit. */
  public void sawChangedSince(long id, long commit) {
    Oracle oracle = operation.oracle;
    see(
        id,
        "changed since " + commit,
        state ->
            !Arrays.equals(state.value(), oracle.history().at(id, commit).value())
                || oracle.hasWorkOn(id, commit, state.number()));
  }

  /**
   * As an undo, finds each object and key as the commit left it, and puts back what it had been.
   * The nodes of an index are the library's business.
   */
  void reverse(Run undone, History history) {
    if (reversed) {
      return;
    }
    reversed = true;
    writesThroughLibrary = undone.writesThroughLibrary;
    undone.writes.forEach(
        (id, after) -> {
          byte[] before = history.at(id, undoes - 1).value();
          if (!Arrays.equals(before, after) && !operation.oracle.isIndexNode(id)) {
            read(id, after);
            see(
                id,
                "without work since " + undoes,
                state -> !operation.oracle.hasWorkOn(id, undoes, state.number()));
            writes.put(id, before);
          }
        });
  }

  /**
   * It has returned without a commit. That is right for changes of keys that cancel out, so each
   * key must be as it would have left it.
   */
  void expectNoChange() {
    if (writesThroughLibrary && writes.keySet().stream().allMatch(id -> id < 0)) {
      Map<Long, byte @Nullable []> unchanged = new TreeMap<>(writes);
      writes.clear();
      unchanged.forEach(this::read);
    }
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

  private static String describe(long id, byte @Nullable [] value) {
    if (value == null) {
      return "absent";
    }
    return id < 0 || value.length < Integer.BYTES ? "set" : "of run " + writerOf(value);
  }

  private void see(long id, String what, Predicate<History.State> test) {
    see(new Sight(id, what, false, test));
  }

  private void see(Sight sight) {
    Map<Long, byte @Nullable []> own = writes.containsKey(sight.id) ? writes : unsaved;
    if (!own.containsKey(sight.id)) {
      sights.add(sight);
    } else if (!sight.ofVersion && !sight.test.test(new History.State(0, own.get(sight.id)))) {
      sawNonsense("wrote " + sight.id + " and then saw it " + sight.what);
    }
  }
}
