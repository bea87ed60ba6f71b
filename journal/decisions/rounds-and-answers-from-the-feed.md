# Decisions are asked for by the round, and answered by the feed

This still holds. [The figures](../measurements/the-commit-path-on-twelve-nodes.md) are in a page of their own.

## The problem

For one staged commit the leader took a request, three confirmations and sent a result. Each confirmation looked its commit up in a map, and the first made a tally. That was about a quarter of the sequencer's time on messages, beside their decoding.
The result told the gateway what its own feed showed at the same moment, and it had to wait for the feed anyway (I5).

## Rounds

What a gateway stages at one time is a round. One message holds its requests. Each part of a commit has one of 64 places, and a replica confirms with one word: the places that it has fsynced.

| mark of durability | verdict |
|---|---|
| A watermark for each gateway, as the study proposed | It must stop at a declined part, a lost message and a replica that was passed over. Each needs a rule, and a wrong one breaks I1. Not built |
| "All that you sent me in this round" | A replica cannot know of the parts that passed it over. Not built |
| A count of parts | A repeated message would count twice. Not built |
| A bit for each part | Chosen. It says exactly what the old list said, and may be repeated |

A batch that fills early still leaves early, with its places. A commit on more than 64 shards does not ask ahead.

**While the cluster is at version 0.6,** new gateways ask only once they have heard the replicas, and a new leader tells old gateways to do the same. That adds a hop to staged commits until `upgrade finish`. Converting the old messages to rounds would have needed a place for each shard, and shards can collide on 64.

## Answers from the feed

A gateway that finds its own stage key in the feed acknowledges the commit. The leader sends a result only for a conflict or a refusal, and for writes that the log keeps, whose replicas it must hear first (I1).

The cost: a gateway whose feed is 1.5 s late now asks the leader for the outcome, where a result would have told it to go on waiting.

## Not done

- **Reading requests in place.** The study's packed sequencer had no reservations, locks, claims or deferrals. With them it would be a second commit path.
- **Logging the decision while the writes are staged.** That saves a round of fsyncs, but a logged decision would no longer mean a commit (I1), and every reader of the feed would need a second stage.
