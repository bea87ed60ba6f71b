package dev.keelson.bugs.cases;

import dev.keelson.bugs.Cluster;
import dev.keelson.bugs.Rig;
import dev.keelson.objects.Keelson;
import dev.keelson.objects.ObjectTransaction;
import dev.keelson.objects.Sum;
import java.util.concurrent.atomic.AtomicBoolean;

/** An edit that read a spread sum has one clash when a colleague deletes that. */
final class DeletedSumClashesByPart {
  public static void main(String[] args) {
    Rig.run(
        () -> {
          Cluster cluster = Cluster.local("a", "--nodes", "1");
          Keelson ann = cluster.connect();
          Keelson bob = cluster.connect();
          Sum sum = ann.update(ObjectTransaction::createSum);
          AtomicBoolean isFirstRun = new AtomicBoolean(true);
          ann.write(
              tx -> {
                sum.add(tx, 1 + sum.get(tx));
                if (isFirstRun.getAndSet(false)) {
                  bob.write(theirs -> sum.add(theirs, 1)); // Ann's second run spreads the sum.
                }
              });
          var session = ann.edit();
          session.write("weigh", sum::get);
          bob.write(sum::delete);

          int clashes = session.clashes().size();
          Rig.expect(clashes == 1, "one clash", clashes + " clashes");
        });
  }
}
