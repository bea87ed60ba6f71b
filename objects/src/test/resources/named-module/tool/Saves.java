package tool;

import dev.keelson.objects.Keelson;

/** Saves and undoes changes that the client makes through the typed layer's service. */
public class Saves {
  record Pipe(int bore) {}

  public static void main(String[] arguments) {
    try (Keelson db = Keelson.connect(arguments[0])) {
      var tags = db.update(tx -> tx.createIndex(String.class, Pipe.class));
      var grams = db.update(tx -> tx.createSum());
      var session = db.edit();
      session.write("route", tx -> tags.put(tx, "P-1", tx.create(new Pipe(65))));
      long commit = session.save(tx -> grams.add(tx, 17));
      System.out.println(db.<String>read(view -> tags.entries(view).count() + " " + grams.get(view)));
      db.history().undo(commit);
      System.out.println(db.<String>read(view -> tags.entries(view).count() + " " + grams.get(view)));
    }
  }
}
