package dev.keelson.protocol;

/**
 * Names one attempt to commit. A lane carries one commit at a time, with rising sequence numbers
 * from 1, and the sequencer remembers each lane's last outcome.
 *
 * @param client the incarnation that the sequencer issued
 */
public record TxId(long client, int lane, long sequence) {}
