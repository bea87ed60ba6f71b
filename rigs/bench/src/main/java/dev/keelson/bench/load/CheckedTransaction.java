package dev.keelson.bench.load;

import dev.keelson.bench.ship.Edits;
import dev.keelson.bench.ship.Footprint;
import dev.keelson.bench.ship.Part;
import dev.keelson.bench.ship.Ship;
import dev.keelson.bench.store.Client;
import dev.keelson.bench.store.StoreException;
import java.util.Arrays;
import java.util.random.RandomGenerator;

/**
 * Runs a script against a client and checks every answer. Reusable, and allocates only what it
 * writes.
 *
 * <ul>
 *   <li>Each value must be whole, and belong to the object asked for.
 *   <li>Each written object names a witness, another object of the same commit, with its version.
 *       Whoever reads both must not see the witness older than that.
 *   <li>The run that commits must see nothing older than the ledger held before it began.
 * </ul>
 */
final class CheckedTransaction extends CheckedJob {
  /** What the application does between reading and writing. */
  interface Compute {
    void run(long nanos, boolean isRerun);
  }

  private static final int BATCH_BYTES = 16 << 10;

  final Script script = new Script();

  private final byte[][] objectBuffers;
  private final byte[][] planBuffers;
  private final int[] lengths = new int[Ship.SLOTS];

  // Versions, by position in the order of reading.
  private int[] acknowledged = new int[0];
  private int[] witnessed = new int[0];
  private int[] seen = new int[0];
  private int[] writesInRun = new int[0];
  private int[] sizes = new int[0];

  CheckedTransaction(
      Edits edits,
      int run,
      Ledger ledger,
      Findings findings,
      Compute compute,
      RandomGenerator random) {
    super(edits, run, ledger, findings, compute, random);
    int batch = Math.clamp(BATCH_BYTES / ship.objectBytes(), 1, Ship.SLOTS);
    objectBuffers = new byte[batch][ship.objectBytes()];
    planBuffers = new byte[1][ship.planBytes()];
  }

  @Override
  public Kind kind() {
    return script.kind;
  }

  @Override
  public long bytesRead() {
    return Arrays.stream(sizes, 0, script.reads.objects()).asLongStream().sum();
  }

  @Override
  public boolean readsPlan() {
    return script.reads.assembly(0) < ship.plans();
  }

  @Override
  public long bytesNeeded(Holdings holdings) {
    Footprint reads = script.reads;
    long bytes = 0;
    synchronized (holdings) {
      for (int visit = 0, position = 0; visit < reads.visits(); visit++) {
        int assembly = reads.assembly(visit);

        holdings.visit(assembly);
        for (long left = reads.mask(visit); left != 0; left &= left - 1, position++) {
          int slot = Long.numberOfTrailingZeros(left);
          bytes +=
              holdings.read(
                  Ship.object(assembly, slot),
                  slot,
                  sizes[position],
                  seen[position],
                  writesInRun[position]);
        }
      }
      for (int i = 0; i < script.writeCount; i++) {
        holdings.visit(Ship.assemblyOf(script.writes[i]));
        holdings.hold(Ship.slotOf(script.writes[i]), newVersion(i));
      }
    }
    return bytes;
  }

  @Override
  public void execute(Client client) {
    attempts = 0;
    planLosses.clear();
    flaw = null;
    judgeEveryRun = client.everyRunIsConsistent();
    noteAcknowledged();
    try {
      if (script.writeCount == 0) {
        client.read(script.reads, this::read);
      } else {
        client.update(script.reads, this::readAndWrite);
      }
    } catch (StoreException e) {
      if (e.isInDoubt()) {
        findings.inDoubt(script.writeCount);
      }
      throw e;
    }
    reportFlaw();
    checkFreshness();
    publish();
  }

  private void noteAcknowledged() {
    Footprint reads = script.reads;
    if (seen.length < reads.objects()) {
      int room = Math.max(2100, reads.objects());
      acknowledged = new int[room];
      witnessed = new int[room];
      seen = new int[room];
      writesInRun = new int[room];
      sizes = new int[room];
    }
    int position = 0;
    for (int visit = 0; visit < reads.visits(); visit++) {
      long first = Ship.object(reads.assembly(visit), 0);
      for (long left = reads.mask(visit); left != 0; left &= left - 1) {
        acknowledged[position++] = ledger.version(first + Long.numberOfTrailingZeros(left));
      }
    }
  }

  private void read(Client.Reader reader) {
    attempts++;
    flaw = null;
    Footprint reads = script.reads;
    Arrays.fill(witnessed, 0, reads.objects(), 0);
    for (int visit = 0, position = 0; visit < reads.visits(); visit++) {
      position = readAssembly(reader, reads.assembly(visit), reads.mask(visit), position);
    }
    if (readsPlan()) {
      planLosses.onRun(seen, Math.min(2, ship.plans()), reads.objects());
    }
    int torn = firstOlderThan(witnessed);
    if (torn >= 0 && flaw == null) {
      flaw =
          "Part of a commit: object %d was read at version %d beside an object written with its version %d"
              .formatted(reads.objectAt(torn), seen[torn], witnessed[torn]);
    }
    if (judgeEveryRun) {
      reportFlaw();
    }
    computedNanos = 0;
    if (script.computeNanos > 0) {
      long before = System.nanoTime();
      compute.run(script.computeNanos, attempts > 1);
      computedNanos = System.nanoTime() - before;
    }
  }

  /** Copies a batch of objects before it looks at any, so that their cache misses overlap. */
  private int readAssembly(Client.Reader reader, int assembly, long mask, int firstPosition) {
    byte[][] buffers = assembly < ship.plans() ? planBuffers : objectBuffers;
    long first = Ship.object(assembly, 0);
    int position = firstPosition;
    for (long unread = mask, unchecked = mask; unread != 0; ) {
      int batch = 0;
      for (; unread != 0 && batch < buffers.length; unread &= unread - 1, batch++) {
        lengths[batch] = reader.read(first + Long.numberOfTrailingZeros(unread), buffers[batch]);
      }
      for (int i = 0; i < batch; i++, unchecked &= unchecked - 1) {
        check(first + Long.numberOfTrailingZeros(unchecked), buffers[i], lengths[i], position++);
      }
    }
    return position;
  }

  private void check(long object, byte[] value, int length, int position) {
    sizes[position] = length;
    if (!Part.checkAndPad(value, length, object)
        || (length != value.length && length != Part.SMALL_BYTES)) {
      flaw = "Wrong bytes: object " + object + (length < 0 ? " is missing" : " is damaged");
    }
    seen[position] = Part.version(value);
    writesInRun[position] = Part.writesInRun(value, run);
    int witnessVersion = Part.witnessVersion(value);
    int witness = witnessVersion == 0 ? -1 : script.position(Part.witness(value));
    if (witness >= 0) {
      witnessed[witness] = Math.max(witnessed[witness], witnessVersion);
    }
  }

  private void readAndWrite(Client.Writer writer) {
    read(writer);
    for (int i = 0; i < script.writeCount; i++) {
      long object = script.writes[i];
      int next = (i + 1) % script.writeCount;
      byte[] value = new byte[ship.objectBytesIn(Ship.assemblyOf(object))];
      writer.read(object, value);
      edits.apply(value, object, random);
      Part.advance(value, object, run, script.writes[next], newVersion(next));
      writer.write(object, value);
    }
  }

  private int newVersion(int write) {
    return seen[script.writePositions[write]] + 1;
  }

  private void checkFreshness() {
    int stale = firstOlderThan(acknowledged);
    if (stale >= 0) {
      findings.violation(
          "Stale read: object %d was read at version %d, but %d was acknowledged before the transaction began"
              .formatted(script.reads.objectAt(stale), seen[stale], acknowledged[stale]));
    }
  }

  private int firstOlderThan(int[] versions) {
    for (int position = 0; position < script.reads.objects(); position++) {
      if (seen[position] < versions[position]) {
        return position;
      }
    }
    return -1;
  }

  private void publish() {
    for (int i = 0; i < script.writeCount; i++) {
      ledger.raise(script.writes[i], newVersion(i));
      findings.written(script.writes[i], 1);
    }
    // A deck plan that was read binds later readers too, so other machines' writes are covered.
    Footprint reads = script.reads;
    for (int visit = 0; visit < reads.visits() && reads.assembly(visit) < ship.plans(); visit++) {
      ledger.raise(reads.objectAt(visit), seen[visit]);
    }
  }
}
