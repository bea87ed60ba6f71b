package dev.keelson.client.internal.txn;

import dev.keelson.client.internal.session.Caller;
import dev.keelson.client.internal.session.Session;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.ObjectSet;
import dev.keelson.protocol.Request;
import dev.keelson.protocol.Write;
import java.util.List;

/**
 * Room at the gateway for one commit. A bulk commit waits for it in the client, where it delays no
 * other call, and is then sent once. A small one needs none.
 */
final class UploadCredit implements AutoCloseable {
  private final Session session;
  private final long bytes;
  private long ticket;

  UploadCredit(Session session, ObjectSet reads, List<Write> writes) {
    this.session = session;
    bytes = Limits.commitBytes(reads, writes);
  }

  void await(Caller caller) {
    caller.prepareUpload(bytes);
    if (Limits.isBulk(bytes)) {
      ticket = session.platform.randomLong() | 1;
      caller.call(null, new Request.Credit(ticket, bytes));
      caller.prepareUpload(bytes); // Its link closes again if the credit takes seconds.
    }
  }

  /** Ends the credit or the wait for it. The commit that uses it must have been submitted. */
  @Override
  public void close() {
    if (ticket != 0) {
      session.post(new Request.ReturnCredit(ticket), null);
      session.flush();
      ticket = 0;
    }
  }
}
