package dev.keelson.simulation.model;

import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Every interleaving of one transaction with commits by others, a gateway that lags, and a page
 * that goes back and forth between push and pull at any moment.
 *
 * <p>There are two objects. The <i>busy</i> one is on that page, and the <i>quiet</i> one is always
 * pushed. Calls and answers each travel in order, but the gateway may answer calls in any order.
 */
final class PullModel {
  /** A rule that is left out, to show that it is needed. */
  enum Omission {
    NONE,
    /** An answer that moves the cache does not move a pulled copy. */
    PULLED_COPY_KEEPS_ITS_RANGE,
    /** A pulled copy does not vouch for a read past its range, so the servers are asked. */
    VALIDATION_STARTS_AT_THE_RANGE,
    /** Going back to push fetches what has changed since the range ended. */
    TRACKING_CHECKS_VERSIONS,
    /** It also tells of what has changed between the shard's read and the answer. */
    TRACKING_REPLAYS_LATER_CHANGES,
    /** Tracking is not ended while a fetch of the page is in flight. */
    FORGET_WAITS_FOR_FETCH,
    /** A fetch of the newest page that the gateway knows is no read index. */
    ONLY_A_READ_INDEX_CONFIRMS,
    /** A snapshot moves back to an old copy only as far as all that was read is current. */
    GOING_BACK_KEEPS_THE_READS,
    /** An update asks for its read index after its body. */
    UPDATE_ASKS_AFTER_ITS_BODY
  }

  static final int BUSY = 1;
  static final int QUIET = 2;

  private static final int NONE = -1;
  private static final int TRACKED = Integer.MAX_VALUE;
  private static final int MAX_FETCHES = 2;
  private static final int MAX_PULLS = 2;

  private enum Kind {
    FETCH,
    FORGET,
    SYNC,
    PUSH
  }

  /**
   * An answer.
   *
   * @param pushed the busy object's newest version if the gateway was tracking it
   * @param fetched its newest version as a fetch tells it
   */
  private record Answer(Kind kind, int through, int pushed, int fetched) {}

  private final class State implements Cloneable {
    int acknowledged;

    // The gateway, and the numbers that its unanswered calls were read at or must reach.
    int applied;
    boolean tracks = true;
    int fetchAt = NONE;
    int syncAt = NONE;

    List<Kind> calls = List.of();
    List<Answer> answers = List.of();

    // The cache, and its copy of the busy object.
    int through;
    int head;
    int verified = TRACKED;
    boolean mustForget;
    boolean fetching;
    int fetches;
    int pulls;

    // The transaction. It must see the floor, and is confirmed once it reaches the present.
    int snapshot = NONE;
    int floor;
    int present = NONE;
    boolean hasAsked;
    boolean hasEnded;
    int busyRead = NONE;
    int quietRead = NONE;

    List<Object> key() {
      return List.of(
          acknowledged,
          applied,
          tracks,
          fetchAt,
          syncAt,
          calls,
          answers,
          through,
          head,
          verified,
          mustForget,
          fetching,
          fetches,
          pulls,
          snapshot,
          floor,
          present,
          hasAsked,
          hasEnded,
          busyRead,
          quietRead);
    }

    State copy() {
      try {
        return (State) clone();
      } catch (CloneNotSupportedException e) {
        throw new AssertionError(e);
      }
    }

    void serve() {
      switch (calls.getFirst()) {
        case FETCH -> fetchAt = applied;
        case SYNC -> syncAt = acknowledged;
        default -> tracks = false;
      }
      calls = calls.subList(1, calls.size());
    }

    void answer(Kind kind, int fetched) {
      int pushed = tracks ? version(BUSY, applied) : NONE;
      answers = plus(answers, new Answer(kind, applied, pushed, fetched));
    }

    void answerFetch() {
      int number = keeps(Omission.TRACKING_REPLAYS_LATER_CHANGES) ? applied : fetchAt;
      answer(Kind.FETCH, keeps(Omission.TRACKING_CHECKS_VERSIONS) ? version(BUSY, number) : NONE);
      tracks = true;
      fetchAt = NONE;
    }

    void answerSync() {
      answer(Kind.SYNC, NONE);
      syncAt = NONE;
    }

    void hear() {
      Answer answer = answers.getFirst();
      answers = answers.subList(1, answers.size());
      through = answer.through;
      if (verified == TRACKED) {
        head = Math.max(head, answer.pushed);
      } else if (!keeps(Omission.PULLED_COPY_KEEPS_ITS_RANGE)) {
        verified = through;
      }
      if (answer.kind == Kind.FETCH) {
        head = Math.max(head, answer.fetched);
        verified = TRACKED;
        fetching = false;
        mustForget = false;
      }
      boolean fetchConfirms = snapshot != NONE && !keeps(Omission.ONLY_A_READ_INDEX_CONFIRMS);
      if (answer.kind == Kind.SYNC || (answer.kind == Kind.FETCH && fetchConfirms)) {
        present = through;
      }
    }

    void pull() {
      verified = through;
      mustForget = true;
      pulls++;
    }

    void forget() {
      calls = plus(calls, Kind.FORGET);
      mustForget = false;
    }

    void fetch() {
      calls = plus(calls, Kind.FETCH);
      fetching = true;
      fetches++;
    }

    void begin() {
      snapshot = through;
      floor = acknowledged;
    }

    void askForReadIndex() {
      calls = plus(calls, Kind.SYNC);
      hasAsked = true;
    }

    void endBody() {
      hasEnded = true;
      floor = isUpdate ? acknowledged : floor;
    }

    boolean canAdvance() {
      boolean vouches = verified >= through || !keeps(Omission.VALIDATION_STARTS_AT_THE_RANGE);
      return (busyRead == NONE || (vouches && head <= snapshot))
          && (quietRead == NONE || version(QUIET, through) <= snapshot);
    }

    boolean canGoBack() {
      return !hasEnded
          && !(present != NONE && snapshot >= present)
          && busyRead == NONE
          && verified < snapshot
          && (quietRead <= verified || !keeps(Omission.GOING_BACK_KEEPS_THE_READS));
    }

    boolean hasCommitted() {
      return hasEnded && present != NONE && snapshot >= present;
    }

    @Nullable String violation() {
      if ((busyRead != NONE && busyRead != version(BUSY, snapshot))
          || (quietRead != NONE && quietRead != version(QUIET, snapshot))) {
        return "a read is not the version at its snapshot: " + key();
      }
      return hasCommitted() && snapshot < floor ? "a stale snapshot commits: " + key() : null;
    }
  }

  /** By commit, the objects that it writes. */
  private final List<Integer> commits;

  private final boolean isUpdate;
  private final Omission omission;
  private final ArrayDeque<State> unexplored = new ArrayDeque<>();
  private final Set<List<Object>> seen = new HashSet<>();
  private int commitsAfterPulls;

  PullModel(List<Integer> commits, boolean isUpdate, Omission omission) {
    this.commits = commits;
    this.isUpdate = isUpdate;
    this.omission = omission;
  }

  /** Describes a state that breaks a promise, if any can be reached. */
  @Nullable String search() {
    for (State state = new State(); state != null; state = unexplored.pollLast()) {
      if (state.violation() instanceof String violation) {
        return violation;
      } else if (state.hasCommitted()) {
        commitsAfterPulls += state.pulls > 0 ? 1 : 0;
      } else {
        stepServers(state);
        stepCache(state);
        stepTransaction(state);
      }
    }
    return null;
  }

  int commitsAfterPulls() {
    return commitsAfterPulls;
  }

  private void stepServers(State s) {
    step(s, s.acknowledged < commits.size(), next -> next.acknowledged++);
    step(s, s.applied < s.acknowledged, next -> next.applied++);
    step(s, !s.calls.isEmpty(), State::serve);
    step(s, s.fetchAt != NONE, State::answerFetch);
    step(s, s.syncAt != NONE && s.applied >= s.syncAt, State::answerSync);
    step(s, s.answers.isEmpty() && s.applied > s.through, next -> next.answer(Kind.PUSH, NONE));
  }

  private void stepCache(State s) {
    step(s, !s.answers.isEmpty(), State::hear);
    step(s, s.verified == TRACKED && s.pulls < MAX_PULLS, State::pull);
    step(s, s.mustForget && !(s.fetching && keeps(Omission.FORGET_WAITS_FOR_FETCH)), State::forget);
    step(s, s.verified != TRACKED && !s.fetching && s.fetches < MAX_FETCHES, State::fetch);
  }

  private void stepTransaction(State s) {
    if (s.snapshot == NONE) {
      step(s, true, State::begin);
      return;
    }
    boolean isInRange = s.head <= s.snapshot && s.snapshot <= s.verified;
    boolean mayAsk = s.hasEnded || !isUpdate || !keeps(Omission.UPDATE_ASKS_AFTER_ITS_BODY);
    step(s, s.busyRead == NONE && isInRange, next -> next.busyRead = s.head);
    step(s, s.quietRead == NONE, next -> next.quietRead = version(QUIET, s.snapshot));
    step(s, s.busyRead != NONE && s.quietRead != NONE && !s.hasEnded, State::endBody);
    step(s, !s.hasAsked && mayAsk, State::askForReadIndex);
    step(s, !isUpdate && s.canGoBack(), next -> next.snapshot = s.verified);
    step(s, s.canAdvance(), next -> next.snapshot = s.through);
  }

  private void step(State from, boolean isEnabled, Consumer<State> action) {
    if (isEnabled) {
      State next = from.copy();
      action.accept(next);
      if (seen.add(next.key())) {
        unexplored.add(next);
      }
    }
  }

  /** The number of an object's version after this many commits. */
  private int version(int object, int number) {
    while (number > 0 && (commits.get(number - 1) & object) == 0) {
      number--;
    }
    return number;
  }

  private boolean keeps(Omission rule) {
    return omission != rule;
  }

  private static <T> List<T> plus(List<T> list, T last) {
    return Stream.concat(list.stream(), Stream.of(last)).toList();
  }
}
