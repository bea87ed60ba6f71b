package tool;

import dev.keelson.client.Database;
import dev.keelson.client.EditingSession;
import dev.keelson.objects.Keelson;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;

/** Prints the number that a save through the typed layer gets from the byte layer. */
public class Saves {
  public static void main(String[] arguments) {
    EditingSession raw = stub(EditingSession.class, (self, method, given) -> 17L);
    var session = Keelson.of(stub(Database.class, (self, method, given) -> raw)).edit();
    System.out.println(session.save(tx -> tx.setMessage("revision")));
  }

  private static <T> T stub(Class<T> type, InvocationHandler handler) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }
}
