package dev.keelson.client.internal.undo;

import dev.keelson.client.Snapshot;
import dev.keelson.client.UndoRefusedException;
import dev.keelson.client.internal.undo.NetEffect.Course;
import dev.keelson.client.internal.view.CommitLogReader;
import dev.keelson.client.internal.view.PastReads;
import dev.keelson.client.internal.view.PastView;
import dev.keelson.protocol.CommitRecord;
import dev.keelson.protocol.Undoes;
import dev.keelson.protocol.Undoes.Kind;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Checks against the history's values that a commit took back what it says. Together with those
 * commits, it must leave every object, root, entry and sum as they found it.
 *
 * <p>A revert works by field, so it may leave an object otherwise, if it or a colleague wrote that.
 * Such an object is <i>mixed</i>, and the next revert goes through its fields again.
 */
public final class UndoEvidence {
  /** What the library's bookkeeping keeps an undo of one commit from putting back as it was. */
  public record Exemptions(boolean allButRoots, LongPredicate objects) {}

  private record Question(long commit, List<Long> named) {}

  private static final int UNDOS_AT_ONCE = 64;

  /** A larger commit fills a call by itself, and is checked alone to save memory. */
  private static final int SMALL_COMMIT_WRITES = 256;

  private final PastReads reads;
  private final BiFunction<Long, Long, Exemptions> exemptions;
  private final Map<Question, Boolean> answers = new HashMap<>();
  private final Set<Long> mixed = new HashSet<>();

  /**
   * @param exemptions takes a commit and its undo
   */
  public UndoEvidence(PastReads reads, BiFunction<Long, Long, Exemptions> exemptions) {
    this.reads = reads;
    this.exemptions = exemptions;
  }

  /** Whether one of the reverts that it has confirmed left this object mixed. */
  public boolean isMixed(long id) {
    return mixed.contains(id);
  }

  /**
   * Refuses if a sum has gained a note of an undo that the log does not show. A revert by 0.7.0 has
   * only its message, which may be hidden from a group. An older note came with an import.
   */
  public void checkNotes(long commit, List<Long> noted, InForce state) {
    if (!noted.isEmpty() && !state.wasEverUndone(commit)) {
      reads.forEachObject(
          commit,
          noted.stream().mapToLong(id -> id).toArray(),
          (id, then) -> {
            if (!SumChange.decode(then.value()).undone().contains(commit)) {
              throw new UndoRefusedException(
                  commit, "Sum#" + id + " has had this change undone already", List.of(id));
            }
          });
    }
  }

  /**
   * @param state as it was before the commit
   */
  boolean confirms(long commit, Undoes undoes, InForce state) {
    List<Long> named = Arrays.stream(undoes.commits()).boxed().toList();
    Question question = new Question(commit, named);
    if (answers.get(question) instanceof Boolean known) {
      return known;
    }
    List<Long> all = new ArrayList<>(named);
    if (undoes.kind() == Kind.LAST_PART) {
      all.addAll(state.unfinishedParts(named.getFirst()));
    }
    all.add(commit);
    NavigableMap<Long, CommitRecord> records = new CommitLogReader(reads).recordsOf(all);
    boolean answer =
        records.size() == all.size()
            && (undoes.kind() == Kind.PART
                ? confirmsPart(records)
                : confirmsWhole(commit, undoes, NetEffect.of(reads, records, id -> true)));
    answers.put(question, answer);
    return answer;
  }

  /**
   * Answers in few calls what {@link #confirms} would be asked of these undos one by one.
   *
   * @param undone for each undo in one commit, the commit that it names
   */
  void prepare(NavigableMap<Long, Long> undone) {
    List<Question> open = new ArrayList<>();
    undone.forEach((commit, named) -> open.add(new Question(commit, List.of(named))));
    open.removeIf(answers::containsKey);
    for (int from = 0; from < open.size(); from += UNDOS_AT_ONCE) {
      answerTogether(open.subList(from, Math.min(open.size(), from + UNDOS_AT_ONCE)));
    }
  }

  private void answerTogether(List<Question> questions) {
    NavigableMap<Long, CommitRecord> records =
        new CommitLogReader(reads)
            .recordsOf(
                questions.stream()
                    .flatMap(each -> Stream.of(each.named.getFirst(), each.commit))
                    .toList());
    List<NavigableMap<Long, CommitRecord>> pairs = new ArrayList<>();
    for (Question question : questions) {
      NavigableMap<Long, CommitRecord> pair = new TreeMap<>(records);
      pair.keySet().retainAll(List.of(question.named.getFirst(), question.commit));
      if (pair.size() == 2 && pair.values().stream().allMatch(UndoEvidence::isSmall)) {
        pairs.add(pair);
      }
    }
    List<NetEffect> effects = NetEffect.ofEach(reads, pairs, id -> true);
    for (int i = 0; i < pairs.size(); i++) {
      long named = pairs.get(i).firstKey();
      long commit = pairs.get(i).lastKey();
      answers.put(
          new Question(commit, List.of(named)),
          confirmsWhole(commit, Undoes.of(Kind.UNDO, named), effects.get(i)));
    }
  }

  private static boolean isSmall(CommitRecord record) {
    return record.written().length + record.deleted().length <= SMALL_COMMIT_WRITES;
  }

  /** Whether a commit wrote any object, root, entry or sum that the others did. */
  boolean overlaps(long commit, Collection<Long> others) {
    NetEffect one = effectOf(List.of(commit));
    NetEffect other = effectOf(others);
    return !Collections.disjoint(one.objects.keySet(), other.objects.keySet())
        || !Collections.disjoint(one.links.keySet(), other.links.keySet())
        || !Collections.disjoint(one.sums.keySet(), other.sums.keySet());
  }

  /** What these commits made roots and entries lead to, as the wanted objects show it. */
  public Map<Link, Long> linksLeftBy(Collection<Long> commits, LongPredicate isWanted) {
    Map<Link, Long> left = new HashMap<>();
    NetEffect.of(reads, new CommitLogReader(reads).recordsOf(commits), isWanted)
        .links
        .forEach((link, course) -> left.put(link, course.after));
    return left;
  }

  private NetEffect effectOf(Collection<Long> commits) {
    return NetEffect.of(reads, new CommitLogReader(reads).recordsOf(commits), id -> true);
  }

  /** The last part answers for the roots and entries of all. */
  private boolean confirmsPart(NavigableMap<Long, CommitRecord> records) {
    CommitRecord part = records.lastEntry().getValue();
    Set<Long> written =
        LongStream.concat(Arrays.stream(part.written()), Arrays.stream(part.deleted()))
            .boxed()
            .collect(Collectors.toSet());
    Collection<Course<ByteBuffer>> objects =
        NetEffect.of(reads, records, written::contains).objects.values();
    return !objects.isEmpty()
        && objects.stream()
            .allMatch(object -> object.first == records.firstKey() && object.isBack());
  }

  private boolean confirmsWhole(long commit, Undoes undoes, NetEffect net) {
    List<Long> objects =
        net.objects.entrySet().stream()
            .filter(each -> !each.getValue().isBack())
            .map(Map.Entry::getKey)
            .toList();
    List<Link> links =
        net.links.entrySet().stream()
            .filter(each -> !each.getValue().isBack())
            .map(Map.Entry::getKey)
            .filter(link -> isKnown(link, net))
            .toList();
    boolean areSumsBack = net.sums.values().stream().allMatch(added -> added == 0);
    if (objects.isEmpty() && links.isEmpty() && areSumsBack) {
      return true;
    } else if (undoes.kind() == Kind.REVERT) {
      boolean isBack = areSumsBack && areMixed(objects, commit, net) && areBack(links, commit, net);
      if (isBack) {
        mixed.addAll(objects);
      }
      return isBack;
    }
    Exemptions exempt = exemptions.apply(undoes.commits()[0], commit);
    return exempt.allButRoots
        ? links.stream().noneMatch(Link.Root.class::isInstance)
            && net.links.keySet().stream().anyMatch(Link.Root.class::isInstance)
        : links.isEmpty() && areSumsBack && objects.stream().allMatch(exempt.objects::test);
  }

  private static boolean isKnown(Link link, NetEffect net) {
    return switch (link) {
      case Link.Root root -> true;
      case Link.Key key -> net.knowsEntries && !net.createdIndexes.contains(key.index().root());
      case Link.Structure structure -> net.knowsEntries;
    };
  }

  private boolean areMixed(List<Long> objects, long commit, NetEffect net) {
    Map<Long, Long> untouched = new TreeMap<>();
    net.objects.forEach(
        (id, course) -> {
          if (course.last != commit && !course.isInterrupted) {
            untouched.put(id, course.last);
          }
        });
    untouched.keySet().retainAll(new HashSet<>(objects));
    reads.forEachObject(
        commit,
        untouched.keySet().stream().mapToLong(id -> id).toArray(),
        (id, copy) ->
            untouched.computeIfPresent(id, (same, last) -> copy.number() > last ? null : last));
    return untouched.isEmpty();
  }

  /** A colleague may have put a link back before the revert could. */
  private boolean areBack(List<Link> links, long commit, NetEffect net) {
    if (links.isEmpty()) {
      return true;
    }
    try (Snapshot then = PastView.open(reads, commit)) {
      return links.stream()
          .allMatch(
              link ->
                  net.links.get(link) instanceof Course<Long> course
                      && course.before == link.targetIn(then));
    }
  }
}
