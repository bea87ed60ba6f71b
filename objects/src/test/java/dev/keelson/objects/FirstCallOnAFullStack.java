package dev.keelson.objects;

import dev.keelson.client.ClientOptions;
import java.util.function.Consumer;

/** A program whose first write of a record has too little stack. Its last has plenty. */
final class FirstCallOnAFullStack {
  record Pipe(int bore) {}

  private FirstCallOnAFullStack() {}

  public static void main(String[] args) {
    try (Keelson db = Keelson.connect(ClientOptions.of(args[1]))) {
      // Linked here, so that only the library's code runs for the first time on a full stack.
      Pipe pipe = new Pipe(40);
      Consumer<ObjectTransaction> body = tx -> tx.create(pipe);
      if (args[0].equals("overflow")) {
        atEveryDepth(() -> db.write(body));
      }
      db.write(body);
    }
  }

  /** Tries the task with no stack left, and then with one frame more each time until it fits. */
  @SuppressWarnings("InfiniteRecursion")
  private static boolean atEveryDepth(Runnable task) {
    try {
      if (atEveryDepth(task)) {
        return true;
      }
      task.run();
      return true;
    } catch (VirtualMachineError | LinkageError e) {
      return false;
    }
  }
}
