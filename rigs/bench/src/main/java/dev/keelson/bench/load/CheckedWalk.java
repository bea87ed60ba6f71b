package dev.keelson.bench.load;

import dev.keelson.bench.ship.Edits;
import dev.keelson.bench.ship.Graph;
import dev.keelson.bench.ship.Head;
import dev.keelson.bench.ship.Layout;
import dev.keelson.bench.ship.Part;
import dev.keelson.bench.ship.Ship;
import dev.keelson.bench.store.Client;
import dev.keelson.bench.store.Navigator;
import dev.keelson.bench.store.StoreException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/**
 * Takes a walk through a linked ship, with the checks of {@link CheckedTransaction}. In addition,
 * every id in a head must lead to the object that belongs there. Reusable.
 *
 * <p>An object's <em>position</em> is its visit's index times {@link Graph#SLOTS} plus its slot.
 */
final class CheckedWalk extends CheckedJob {
  /** As a version, passes every check. */
  private static final int UNREAD = Integer.MAX_VALUE;

  private static final int MIN_PARTS = 48;
  private static final int BATCH = 16;

  final Walk walk = new Walk();

  private final Graph graph;

  private final Head head = new Head();
  private final long[] wantedIds = new long[Head.MAX_PARTS];
  private final int[] wantedSlots = new int[Head.MAX_PARTS];
  private final int[] lengths = new int[BATCH];
  private byte[][] buffers = new byte[0][];

  /** The positions that the last run wrote. */
  private final List<Integer> written = new ArrayList<>();

  // By position.
  private int[] acknowledged = new int[0];
  private int[] witnessed = new int[0];
  private int[] seen = new int[0];
  private int[] writesInRun = new int[0];
  private int[] sizes = new int[0];
  private long[] ids = new long[0];

  /** The ids of the neighbours of each visit, by {@link Walk#link}. */
  private long[] links = new long[0];

  private int positions;
  private boolean isQueryDue;
  private long queryChoice;
  private long bytesRead;
  private long bytesUncached;

  CheckedWalk(
      Edits edits,
      int run,
      Ledger ledger,
      Findings findings,
      CheckedTransaction.Compute compute,
      RandomGenerator random) {
    super(edits, run, ledger, findings, compute, random);
    graph = new Graph(ship);
  }

  @Override
  public Kind kind() {
    return walk.kind;
  }

  @Override
  public long bytesRead() {
    return bytesRead;
  }

  @Override
  public long bytesUncached() {
    return bytesUncached;
  }

  @Override
  public boolean readsPlan() {
    return walk.visits.getFirst().assembly() < ship.plans();
  }

  @Override
  public long bytesNeeded(Holdings holdings) {
    long bytes = 0;
    synchronized (holdings) {
      for (int visit = 0; visit < walk.visits.size(); visit++) {
        int assembly = walk.visits.get(visit).assembly();
        holdings.visit(assembly);
        for (int slot = 0, position = visit * Graph.SLOTS; slot < Graph.SLOTS; slot++, position++) {
          // A part that this transaction created has a version, and no size.
          if (seen[position] != UNREAD && sizes[position] > 0) {
            bytes +=
                holdings.read(
                    graph.object(assembly, slot),
                    slot,
                    sizes[position],
                    seen[position],
                    writesInRun[position]);
          }
        }
      }
      for (int position : written) {
        holdings.visit(walk.visits.get(position / Graph.SLOTS).assembly());
        holdings.hold(position % Graph.SLOTS, seen[position] + 1);
      }
    }
    return bytes;
  }

  @Override
  public void execute(Client client) {
    attempts = 0;
    queryChoice = ship.layout() == Layout.INDEXED ? random.nextLong() : 0;
    planLosses.clear();
    judgeEveryRun = client.everyWalkIsConsistent();
    noteAcknowledged();
    try {
      client.navigate(walk.updates(), this::attempt);
    } catch (StoreException e) {
      if (e.isInDoubt()) {
        findings.inDoubt(written.size());
      }
      throw e;
    }
    expectAtLeast(
        acknowledged,
        "Stale read: object %d was read at version %d, but %d was acknowledged before the transaction began");
    reportFlaw();
    publish();
    bytesUncached = walk.model == null ? 0 : walk.model.read(walk.visits);
  }

  private void noteAcknowledged() {
    positions = walk.visits.size() * Graph.SLOTS;
    if (seen.length < positions) {
      makeRoom(Math.max(80, walk.visits.size()));
    }
    for (int visit = 0; visit < walk.visits.size(); visit++) {
      int assembly = walk.visits.get(visit).assembly();
      for (int slot = 0; slot < Graph.SLOTS; slot++) {
        acknowledged[visit * Graph.SLOTS + slot] = ledger.version(graph.object(assembly, slot));
      }
    }
  }

  private void makeRoom(int visits) {
    acknowledged = new int[visits * Graph.SLOTS];
    witnessed = new int[acknowledged.length];
    seen = new int[acknowledged.length];
    writesInRun = new int[acknowledged.length];
    sizes = new int[acknowledged.length];
    ids = new long[acknowledged.length];
    links = new long[visits * Graph.NEIGHBOURS];
    buffers = new byte[BATCH][graph.largestPart()];
    buffers[0] = new byte[Math.max(graph.largestPart(), ship.planBytes())];
  }

  private void attempt(Navigator navigator) {
    attempts++;
    isQueryDue = ship.layout() == Layout.INDEXED;
    flaw = null;
    bytesRead = 0;
    computedNanos = 0;
    written.clear();
    Arrays.fill(witnessed, 0, positions, 0);
    Arrays.fill(seen, 0, positions, UNREAD);
    for (int visit = 0; visit < walk.visits.size() && flaw == null; visit++) {
      read(navigator, visit);
    }
    if (readsPlan()) {
      planLosses.onRun(seen, Math.min(2, ship.plans()) * Graph.SLOTS, positions);
    }
    expectAtLeast(
        witnessed,
        "Part of a commit: object %d was read at version %d beside an object written with its version %d");
    if (walk.computeNanos > 0) {
      long before = System.nanoTime();
      compute.run(walk.computeNanos, attempts > 1);
      computedNanos = System.nanoTime() - before;
    }
    if (walk.updates() && flaw == null) {
      write(navigator);
    }
    if (judgeEveryRun) {
      reportFlaw();
    }
  }

  private void read(Navigator navigator, int index) {
    Walk.Visit visit = walk.visits.get(index);
    int assembly = visit.assembly();
    int first = index * Graph.SLOTS;
    if (assembly < ship.plans()) {
      check(Ship.object(assembly, 0), first, buffers[0], navigator.readPlan(assembly, buffers[0]));
      return;
    }
    ids[first] = visit.link() == Walk.NO_LINK ? navigator.find(assembly) : links[visit.link()];
    if (!navigator.readHead(ids[first], head) || !head.isIntact(assembly)) {
      flaw = "Wrong bytes: the head of assembly " + assembly + " is missing or damaged";
      return;
    }
    note(first, head.header, head.length());
    if (isQueryDue) {
      isQueryDue = false;
      if (!navigator.queryAgrees(assembly, head, queryChoice)) {
        flaw = "Wrong answer: an index disagrees with the head of assembly " + assembly;
        return;
      }
    }
    System.arraycopy(head.neighbours, 0, links, Walk.link(index, 0), Graph.NEIGHBOURS);
    int wanted = 0;
    for (int part = 0; part < head.partCount; part++) {
      // Without a branch, which would be mispredicted half of the time.
      int slot = head.slotOf(part);
      wantedSlots[wanted] = slot;
      wantedIds[wanted] = head.parts[part];
      wanted += (int) (visit.mask() >>> (slot % Long.SIZE)) & 1;
    }
    navigator.willRead(wantedIds, wanted);
    // Copies a batch of parts before it looks at any, so that their cache misses overlap.
    for (int from = 0; from < wanted; from += BATCH) {
      int batch = Math.min(BATCH, wanted - from);
      for (int i = 0; i < batch; i++) {
        lengths[i] = navigator.readPart(wantedIds[from + i], buffers[i]);
      }
      for (int i = 0; i < batch; i++) {
        int slot = wantedSlots[from + i];
        ids[first + slot] = wantedIds[from + i];
        check(graph.object(assembly, slot), first + slot, buffers[i], lengths[i]);
      }
    }
  }

  private void check(long object, int position, byte[] value, int length) {
    if (!Part.checkAndPad(value, length, object)) {
      flaw = "Wrong bytes: object " + object + (length < 0 ? " is missing" : " is damaged");
    } else {
      note(position, value, length);
    }
  }

  private void note(int position, byte[] value, int length) {
    bytesRead += length;
    seen[position] = Part.version(value);
    writesInRun[position] = Part.writesInRun(value, run);
    sizes[position] = length;
    int witnessVersion = Part.witnessVersion(value);
    int visit = witnessVersion == 0 ? -1 : walk.visitOf(graph.assemblyOf(Part.witness(value)));
    if (visit >= 0) {
      int witness = visit * Graph.SLOTS + graph.slotOf(Part.witness(value));
      witnessed[witness] = Math.max(witnessed[witness], witnessVersion);
    }
  }

  private void write(Navigator navigator) {
    var choices = new SplittableRandom(walk.seed);
    // Fewer than drawn only if few parts were read where it may write.
    for (int tries = 0; tries < 50 * walk.writes && written.size() < walk.writes; tries++) {
      int position = drawHead(choices) + choices.nextInt(1, Graph.SLOTS);
      if (seen[position] != UNREAD && !isWritten(objectAt(position))) {
        written.add(position);
      }
    }
    for (int visit : walk.edited) {
      for (int slot = walk.editsHeads ? 0 : 1; slot < Graph.SLOTS; slot++) {
        int position = visit * Graph.SLOTS + slot;
        if (seen[position] != UNREAD && !isWritten(objectAt(position))) {
          written.add(position);
        }
      }
    }
    int edited = written.size();
    if (walk.addsOrDeletes) {
      addOrDelete(navigator, drawHead(choices), choices);
    }
    for (int write = 0; write < edited; write++) {
      long id = ids[written.get(write)];
      if (written.get(write) % Graph.SLOTS == 0) {
        navigator.readHead(id, head);
        advanced(write, head.header);
        navigator.writeHead(id, head);
      } else {
        long object = objectAt(written.get(write));
        int length = navigator.readPart(id, buffers[0]);
        byte[] value =
            length == Part.SMALL_BYTES
                ? graph.newPart(object, 0, random)
                : Arrays.copyOf(buffers[0], length);
        edits.apply(value, object, random);
        navigator.writePart(id, advanced(write, value));
      }
    }
  }

  private int drawHead(RandomGenerator choices) {
    return walk.writable.get(choices.nextInt(walk.writable.size())) * Graph.SLOTS;
  }

  private void addOrDelete(Navigator navigator, int first, RandomGenerator choices) {
    navigator.readHead(ids[first], head);
    int headWrite = written.size();
    written.add(first);
    if (head.partCount <= MIN_PARTS || (head.partCount < Head.MAX_PARTS && choices.nextBoolean())) {
      int slot = head.vacantSlot();
      seen[first + slot] = head.deletedVersion();
      sizes[first + slot] = 0;
      written.add(first + slot);
      byte[] value = graph.newPart(objectAt(first + slot), head.deletedVersion(), choices);
      head.add(
          slot,
          navigator.createPart(
              ids[first], Ship.assemblyOf(objectAt(first)), slot, advanced(headWrite + 1, value)));
    } else {
      delete(navigator, first, choices.nextInt(head.partCount));
    }
    advanced(headWrite, head.header);
    navigator.writeHead(ids[first], head);
  }

  /** Deletes the first part from this one on that is not being written. */
  private void delete(Navigator navigator, int first, int from) {
    for (int i = 0; i < head.partCount; i++) {
      int part = (from + i) % head.partCount;
      int position = first + head.slotOf(part);
      if (!isWritten(objectAt(position))) {
        long id = head.parts[part];
        check(objectAt(position), position, buffers[0], navigator.readPart(id, buffers[0]));
        if (flaw == null) {
          navigator.deletePart(id);
          head.remove(part, buffers[0], run);
        }
        return;
      }
    }
  }

  /** Turns a value into its next version, whose witness is the next write. */
  private byte[] advanced(int write, byte[] value) {
    int next = written.get((write + 1) % written.size());
    long object = objectAt(written.get(write));
    Part.advance(value, object, run, objectAt(next), seen[next] + 1);
    return value;
  }

  private boolean isWritten(long object) {
    for (int position : written) {
      if (objectAt(position) == object) {
        return true;
      }
    }
    return false;
  }

  private long objectAt(int position) {
    return graph.object(walk.visits.get(position / Graph.SLOTS).assembly(), position % Graph.SLOTS);
  }

  private void expectAtLeast(int[] versions, String complaint) {
    for (int position = 0; position < positions && flaw == null; position++) {
      if (seen[position] < versions[position]) {
        flaw = complaint.formatted(objectAt(position), seen[position], versions[position]);
      }
    }
  }

  private void publish() {
    for (int position : written) {
      ledger.raise(objectAt(position), seen[position] + 1);
      // Counted by assembly, since a head takes over the counts of its deleted parts.
      findings.written(objectAt(position - position % Graph.SLOTS), 1);
    }
    // A deck plan that was read binds later readers too, so other machines' writes are covered.
    for (int first = 0; first < positions; first += Graph.SLOTS) {
      if (Ship.assemblyOf(objectAt(first)) < ship.plans() && seen[first] != UNREAD) {
        ledger.raise(objectAt(first), seen[first]);
      }
    }
  }
}
