package tool;

import dev.keelson.client.Database;
import dev.keelson.client.EditingSession;
import dev.keelson.objects.Keelson;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;

/** Prints which bodies of its saves the byte layer would take for a repeat of the first. */
public class Saves {
  public static void main(String[] arguments) {
    List<Object> bodies = new ArrayList<>();
    EditingSession raw =
        stub(
            EditingSession.class,
            (self, method, given) -> {
              bodies.add(given[0]);
              return 0L;
            });
    var session = Keelson.of(stub(Database.class, (self, method, given) -> raw)).edit();
    for (int revision : new int[] {1, 1, 2}) {
      session.save(tx -> tx.setMessage("revision " + revision));
    }
    System.out.println(bodies.stream().map(bodies.getFirst()::equals).toList());
  }

  private static <T> T stub(Class<T> type, InvocationHandler handler) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }
}
