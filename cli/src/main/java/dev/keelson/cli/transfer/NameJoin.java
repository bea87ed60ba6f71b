package dev.keelson.cli.transfer;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import dev.keelson.cli.transfer.Buckets.Bucket;
import dev.keelson.protocol.Input;
import dev.keelson.protocol.Output;
import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Finds the object that each reference names, in bounded memory and without a random read for each.
 *
 * <p>Definitions and references are sorted into buckets by their names' hashes, and again by
 * further bits until a bucket's definitions fit in memory. There the names themselves are compared.
 * The matches are then sorted back by reference, so that each stretch of the result is written
 * once.
 */
final class NameJoin implements Closeable {
  /** The heap that one bucket's definitions may take. */
  static final long TABLE_BYTES =
      Math.min(Pipeline.TASK_HEAP_BYTES, Runtime.getRuntime().maxMemory()) / 3;

  /** What a definition takes in a table, apart from its text. */
  private static final int ENTRY_HEAP_BYTES = 128;

  private static final int MAX_PASSES = Long.SIZE / Buckets.BITS;

  /** A name on a line, with the number of the object that has it or the reference that holds it. */
  private record Mention(String name, long number, long line) {
    /** The very chars, since an encoder would give names with stray surrogates the same bytes. */
    void write(Output out) {
      out.writeVarLong(name.length());
      for (int i = 0; i < name.length(); i++) {
        out.writeVarLong(name.charAt(i));
      }
      out.writeVarLong(number);
      out.writeVarLong(line);
    }

    static Mention read(Input in) {
      char[] name = new char[(int) in.readVarLong()];
      for (int i = 0; i < name.length; i++) {
        name[i] = (char) in.readVarLong();
      }
      return new Mention(new String(name), in.readVarLong(), in.readVarLong());
    }
  }

  private final Scratch scratch;
  private final long tableBytes;
  private final Buckets definitions;
  private final Buckets references;
  private final Buckets matches;

  /** No input can be made to crowd one bucket with different names. */
  private final long seed = ThreadLocalRandom.current().nextLong();

  private long referencesPerBucket;
  private long firstBadLine = Long.MAX_VALUE;
  private String problem = "";

  NameJoin(Scratch scratch, long tableBytes) throws IOException {
    this.scratch = scratch;
    this.tableBytes = tableBytes;
    definitions = new Buckets(scratch);
    references = new Buckets(scratch);
    matches = new Buckets(scratch);
  }

  static String usedTwice(String name, long firstLine) {
    return "the id \"%.80s\" is already used on line %d".formatted(name, firstLine);
  }

  void define(String name, long object, long line) throws IOException {
    sort(new Mention(name, object, line), definitions, 0);
  }

  void refer(String name, long reference, long line) throws IOException {
    sort(new Mention(name, reference, line), references, 0);
  }

  /**
   * Sets the long of each reference to its object's number, or throws an error for the first line
   * that repeats an id or refers to an unknown one.
   */
  void resolve(MemorySegment targets, Reporter reporter) throws IOException {
    referencesPerBucket = targets.byteSize() / Long.BYTES / Buckets.COUNT + 1;
    forEachBucket(
        "Matched", reporter, number -> join(definitions.get(number), references.get(number), 1));
    if (firstBadLine != Long.MAX_VALUE) {
      throw LineReader.error(firstBadLine, problem);
    }
    forEachBucket(
        "Linked",
        reporter,
        number ->
            matches
                .get(number)
                .forEach(in -> targets.setAtIndex(JAVA_LONG, in.readVarLong(), in.readVarLong())));
  }

  private interface Step {
    void run(int bucket) throws IOException;
  }

  private static void forEachBucket(String verb, Reporter reporter, Step step) {
    try (Pipeline<Integer> steps =
        Pipeline.onAllCores(
            done ->
                reporter.report(
                    () -> "%s %d%% of the ids".formatted(verb, 100 * done / Buckets.COUNT)))) {
      for (int number = 0; number < Buckets.COUNT; number++) {
        int bucket = number;
        steps.submit(
            () -> {
              step.run(bucket);
              return bucket + 1;
            });
      }
      steps.drain();
    }
  }

  private void sort(Mention mention, Buckets into, int pass) throws IOException {
    long hash = seed;
    for (int i = 0; i < mention.name.length(); i++) {
      hash = (hash ^ mention.name.charAt(i)) * 0x9E3779B97F4A7C15L;
      hash ^= hash >>> 32;
    }
    into.get((int) (hash >>> (pass * Buckets.BITS)) & (Buckets.COUNT - 1)).add(mention::write);
  }

  /** What is still too large after the last pass is one name, of which the table keeps one. */
  private void join(Bucket defined, Bucket wanted, int passes) throws IOException {
    long heapBytes = ENTRY_HEAP_BYTES * defined.records() + defined.bytes();
    if (heapBytes <= tableBytes || defined.records() <= 1 || passes == MAX_PASSES) {
      joinInMemory(defined, wanted);
      return;
    }
    try (Buckets moreDefined = new Buckets(scratch);
        Buckets moreWanted = new Buckets(scratch)) {
      defined.forEach(in -> sort(Mention.read(in), moreDefined, passes));
      wanted.forEach(in -> sort(Mention.read(in), moreWanted, passes));
      for (int number = 0; number < Buckets.COUNT; number++) {
        join(moreDefined.get(number), moreWanted.get(number), passes + 1);
      }
    }
  }

  private void joinInMemory(Bucket defined, Bucket wanted) throws IOException {
    Map<String, Mention> table = new HashMap<>();
    defined.forEach(
        in -> {
          Mention definition = Mention.read(in);
          table.merge(definition.name, definition, this::onUsedTwice);
        });
    wanted.forEach(
        in -> {
          Mention reference = Mention.read(in);
          Mention definition = table.get(reference.name);
          if (definition == null) {
            onUnknown(reference);
            return;
          }
          matches
              .get((int) (reference.number / referencesPerBucket))
              .add(
                  out -> {
                    out.writeVarLong(reference.number);
                    out.writeVarLong(definition.number);
                  });
        });
  }

  /** Returns the earlier of the two. */
  private synchronized Mention onUsedTwice(Mention one, Mention other) {
    Mention earlier = one.line < other.line ? one : other;
    if (Math.max(one.line, other.line) < firstBadLine) {
      firstBadLine = Math.max(one.line, other.line);
      problem = usedTwice(one.name, earlier.line);
    }
    return earlier;
  }

  private synchronized void onUnknown(Mention reference) {
    if (reference.line < firstBadLine) {
      firstBadLine = reference.line;
      problem = "no line of the file has the id \"%.80s\"".formatted(reference.name);
    }
  }

  @Override
  public void close() throws IOException {
    definitions.close();
    references.close();
    matches.close();
  }
}
