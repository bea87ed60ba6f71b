package dev.keelson.bridge;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.keelson.client.AccessDeniedException;
import dev.keelson.client.CommitLostException;
import dev.keelson.client.ConflictException;
import dev.keelson.client.ConstraintException;
import dev.keelson.client.DatabaseReplacedException;
import dev.keelson.client.InDoubtException;
import dev.keelson.client.KeelsonException;
import dev.keelson.client.LimitExceededException;
import dev.keelson.client.LockedException;
import dev.keelson.client.NoSuchObjectException;
import dev.keelson.client.OverloadedException;
import dev.keelson.client.SnapshotTooOldException;
import dev.keelson.client.UnavailableException;
import dev.keelson.objects.StaleValueException;
import dev.keelson.objects.WrongTypeException;
import java.io.UncheckedIOException;

/** The protocol's names for what can go wrong. */
final class Errors {
  private Errors() {}

  static ObjectNode answer(Throwable failure) {
    String kind = kindOf(failure);
    ObjectNode answer =
        Json.object()
            .put("error", kind)
            .put("message", kind.equals("Internal") ? failure.toString() : failure.getMessage());
    return switch (failure) {
      case InDoubtException e -> answer.put("transaction", e.transactionId());
      case ConflictException e -> answer.put("object", e.id());
      case ConstraintException e -> answer.set("members", Json.MAPPER.valueToTree(e.members()));
      case StaleValueException e -> answer.set("fields", Json.MAPPER.valueToTree(e.fields()));
      default -> answer;
    };
  }

  /** A failure that the library did not foresee says nothing about a commit that was sent. */
  static ObjectNode answerToCommit(Throwable failure, String transaction) {
    return answer(
        kindOf(failure).equals("Internal")
            ? new InDoubtException(transaction, "The commit may have happened. " + failure)
            : failure);
  }

  /** Whether only the call is refused, and its transaction may go on. */
  static boolean isRefusal(RuntimeException failure) {
    return failure instanceof IllegalArgumentException
        || failure instanceof WrongTypeException
        || failure instanceof StaleValueException
        || failure instanceof NoSuchObjectException
        || failure instanceof LimitExceededException;
  }

  private static String kindOf(Throwable failure) {
    return switch (failure) {
      case AccessDeniedException e -> "AccessDenied";
      case CommitLostException e -> "CommitLost";
      case ConflictException e -> "Conflict";
      case ConstraintException e -> "Constraint";
      case DatabaseReplacedException e -> "DatabaseReplaced";
      case InDoubtException e -> "InDoubt";
      case LimitExceededException e -> "LimitExceeded";
      case ArithmeticException e -> "LimitExceeded";
      case LockedException e -> "Locked";
      case NoSuchObjectException e -> "NoSuchObject";
      case OverloadedException e -> "Overloaded";
      case SnapshotTooOldException e -> "SnapshotTooOld";
      case StaleValueException e -> "StaleValue";
      case UnavailableException e -> "Unavailable";
      case WrongTypeException e -> "WrongType";
      case KeelsonException e -> "Failed";
      case UncheckedIOException e -> "Failed";
      case IllegalArgumentException e -> "BadCall";
      default -> "Internal";
    };
  }
}
