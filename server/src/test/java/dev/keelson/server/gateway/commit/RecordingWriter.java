package dev.keelson.server.gateway.commit;

import dev.keelson.protocol.Reply;
import dev.keelson.protocol.TxId;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** A session whose replies go into a list. */
final class RecordingWriter extends Writer {
  private final List<Reply> replies;

  RecordingWriter(List<Reply> replies) {
    this.replies = replies;
  }

  @Override
  protected String name() {
    return "ann";
  }

  @Override
  protected boolean isClosed() {
    return false;
  }

  @Override
  protected void answer(long call, Reply reply) {
    replies.add(reply);
  }

  @Override
  protected void tell(Reply news) {
    replies.add(news);
  }

  @Override
  protected void releaseCredit(long call) {}

  @Override
  protected void release(long reservation) {}

  @Override
  protected void resolve(TxId id, BooleanSupplier isAbandoned, Consumer<Reply> then) {}
}
