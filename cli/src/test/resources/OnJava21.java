import dev.keelson.client.ClientOptions;
import dev.keelson.objects.Index;
import dev.keelson.objects.Keelson;
import dev.keelson.objects.Ref;
import java.nio.file.Path;
import java.util.concurrent.LinkedBlockingQueue;

/** Uses each part of the client once. The arguments are a node, credentials and a cache file. */
public class OnJava21 {
  record Pipe(String name, int bore) {}

  public static void main(String[] arguments) throws InterruptedException {
    ClientOptions options =
        ClientOptions.of(arguments[0])
            .withCredentials(Path.of(arguments[1]))
            .withCacheFile(Path.of(arguments[2]));
    System.out.println("java " + Runtime.version().feature());
    Ref<Pipe> pipe;
    try (Keelson db = Keelson.connect(options)) {
      pipe = db.update(tx -> tx.create(new Pipe("bilge", 40)));
      Index<String, Pipe> pipes = db.update(tx -> tx.createIndex(String.class, Pipe.class));
      db.write(tx -> pipes.put(tx, "B-1", pipe));
      var bores = new LinkedBlockingQueue<Integer>();
      try (var watch = db.watch(pipe, change -> bores.add(change.value().orElseThrow().bore()));
          var checkout = db.lock(pipe);
          var before = db.snapshot();
          var tx = db.begin()) {
        tx.modify(pipe, old -> new Pipe(old.name(), 50));
        tx.commit();
        System.out.println("watch " + bores.take());
        System.out.println("snapshot " + before.get(pipe).bore());
      }
      System.out.println("index " + db.read(tx -> tx.get(pipes.get(tx, "B-1").orElseThrow())));
    }
    try (Keelson db = Keelson.connect(options)) {
      System.out.println("cache file " + db.offline().get(pipe).bore());
    }
  }
}
