# Naming the build in the order log

## The problem

At `cf65cf9` a rolling deploy of changed logic under the same version stopped both replicas in 40 of 40 trials, and in 9 the runbook then changed an answer that a client had.
Each replica used whichever payload came first, and the first receipt for a batch counted whoever wrote it. So the log could come to hold receipts of two builds that no single
build could replay. Three guards had each closed one path: placed keys in every plan, no new batch before the replay is checked, and a halt at a changed replay.

What must hold is one thing: **some one build can replay every receipt since the last checkpoint.**

## Options

None but the last was built, so only that has numbers.

| option | why not |
| --- | --- |
| Refuse every new build until a command activates it, as for a version | An agreeing build must roll out with no command. |
| Name a build for each shard | No order of nodes would make events wait. But an answer could then need the old build on one shard and the new on another, and going back would fail. |
| Switch at an epoch that lane 0 names | The epochs in flight before it have receipts in some lanes and not in others. If the old build is dead, the new one must finish them, and that is the very bug. |
| Keep builds wholly apart | It is safe and short. But one new node of four would compare nothing, and fall behind until the last shard had one too. |
| Let a borrowing replica prove itself in place, by summing digests of what each shard sent and used | Payloads that it has taken for unfinished epochs taint what it sends, and the taint spreads through its own build's replicas. Each fix needed another flag on every message. |
| **A claim in every lane, with shadows that restart** | Chosen. |

## The choice

It is the first phase of Paxos, with lanes as acceptors. A build appends a higher claim to every lane, which voids other builds' later receipts there. It answers once each of its shards has
matched the receipts before that claim. A claim is safe at any moment, so every timeout decides only who waits. Replicas use only their own build's payloads.

A build that lacks a shard shadows the named one: it uses that build's payloads, sends none, and compares. It can do more only after a restart from a checkpoint, which is the one recovery path
that there already is. It stops lending at that checkpoint, so that its resident tables stay.

The price is availability while builds are mixed. A shadow is no spare, so events wait if the named build loses a shard before the new one has them all.
The nodes then stay ready, or Kubernetes would never start the pod that ends the wait. The Kubernetes files now give the shards in turns, which avoids it.

## Wrong guesses, found while working the design through

- **That a build is one thing.** Two replicas of it may start from different checkpoints, and it may disagree with the epochs between them. The older replica then sends payloads from wrong rows, under the right name.
  So each message comes with its sender's starting checkpoint, and a replica trusts only those within the epochs on which its build is known to agree.
- **That a checkpoint is safe because the lanes are.** A shard saved its part once its own lanes had receipts. The next build may run another lane's events otherwise, and the stale part would then join the checkpoint.
  Parts now wait until every shard has done the epoch, which costs each node one message to every other for each checkpoint.
- **That receipts covered the tables.** They hashed the changed values, but neither their keys nor the events' ids. A second digest does now, and with it the list of placed keys in every plan could go.
- **That a state sync may keep a resident table whose rows are from before the checkpoint.** That holds only if the same build ran those epochs, so rows after the last agreed epoch are now dropped.

The simulator found one bug. A replica that was not named searched the lane for claims while it had no room for batches. That read waits at the lane's end, so the batches that it had passed over were never read.

The guard that holds new batches until a replay is checked stays, since it also catches code that reads a clock.

## Figures

In simulated time, with the usual settings (`simulate 0..300 --rollout`), the longest wait was 647 ms with one replica of every shard first, and 2,878 ms in a shuffled order.


## Deploying badly, on real processes

Someone who had not written it rolled builds over three log servers and one to four nodes, without Kafka. Four clients posted keyed transfers among 12 accounts to any node. Each answer gave both
accounts' counts and balances. Afterwards every key was sent again and had to get its first answer, each account's answers had to form one chain, and its row had to end that chain.

The orders were: a replica of each shard first, a whole shard first, one replica for each shard, embedded, all killed and started mixed, and old nodes paused and woken. The builds agreed, differed on
every event, or differed only on later ones. No answer changed, and nothing halted. Six things were wrong:

| what happened | cause | afterwards |
| --- | --- | --- |
| With one replica for each shard, or a whole shard first, events waited 7.0 to 7.3 s. | The last old node spent 3 s on its requests and 3 s on a checkpoint. Neither could end until it had been replaced. | It stops at once while the ledger awaits a rollout. The waits were 1.6 and 1.9 s. |
| A node that disagreed in its replay held its requests for 5 s. | They waited for it to catch up, and it waited for them. | They get 503 as it stops. It still took 2 s to find its peers and disagree. |
| After a rebuild, `local up` called a cluster up that answered nothing. | It gave the new file only to the shard that was down. | It restarts the other nodes too in that case. |
| `layout apply` stalled the ledger, if a new shard's nodes ran another file. | Nothing compared their builds. | It refuses that layout. |
| `status` said "Results flow" while no build ran in every shard. | It went by the nodes, which stay ready. | It says that they do not. |
| An old build that exited told its operator to start "the earlier build". | A hotfix had taken the name, as it differed on nothing that it was shown. | The message asks for the build that answered last. |

The last case is easy to reach. A clean stop takes a checkpoint, so a hotfix that is forced onto every shard may have nothing to be compared on, even after it has exited on other nodes.
Rolling the old build back under load then failed, since it disagreed with what the hotfix had answered. Starting the hotfix again, stopping the clients and taking a checkpoint made the way back work.

The machine had a load of 100 and more on 32 cores, so the times are rough. In the deployment files' order, four rollouts had longest waits of 0.50, 0.57, 0.77 and 1.30 s.
With no deploy the longest was 0.23 s, and with restarts of one build 0.36 s.
At a load of several hundred, rollouts waited up to 14.7 s, and restarts of one build up to 2.2 s.
At a load of about 35, with clients that avoid a node until its replacement is ready, six rollouts had longest waits of 0.21 to 0.49 s. Between them, restarts of one build had at most 0.10 s, and no deploy 0.06 s.
Large tables and results in Kafka were not timed.

One cause is known. Nodes that start again together keep the requests that they hold, so those wait for as long as that start takes. On a starved machine that was 7 s.
