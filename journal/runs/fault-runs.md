# Fault runs

These are the runs behind [the guarantees](../../docs/concepts/guarantees.md), failures included. The `.py` programs belong to the
[independent check](../../checks/independent), and [`chaos`](../../tools/trials/CHAOS.md) is our own. A number is a run's seed.

## The check repeated on 0b8b00b

Someone who wrote none of the ledger checked [the promises](older-promises.md) on the last code, with the prebuilt RocksDB and the mended Kafka 4.2.2.
Seven runs at a time had 13 minutes on a 32-core VM, half of them beside the full test suite, at load averages of 75 to 575. Of 54 planned runs, 29 began.
**No run got a wrong answer. In one, five sends that a producer took for delivered are not in Kafka, and two failed over stalls beside a sidelined broker.** Of the 115 promises, 82 held, 15 are broken and 18 were not checked.

| check | seed | events accepted | verdict |
| --- | --- | --- | --- |
| starting over beside a sidelined broker, which failed on 8a69512; 32 disks cut | 43032 | 31,000 | passed |
| `cluster.py` with Kafka: outages, a huge record, balanced lanes and added partitions | 53005 | 151,000 | **failed** `applied_once` for five sends; see below. No other judge objected |
| `cluster.py`: a sidelined broker, and another one killed | 53001 | 62,000 | **failed** `progress` in step 1 of 4, as `kafka restore` was not done in 60 s, with 151 of 152 partitions back; no other judge objected |
| a power cut of everything beside a sidelined broker; 12 disks cut | 53003 | 51,000 | **failed** `progress` in step 1 of 3; see below. No other judge objected |
| power cuts in changes of lanes, shards, log servers and the version, and in recovery; also with one replica, and with four shards and eight lanes; 247 disks cut | 53015, 53029, 53030, 53034 | 262,000 | all passed |
| power cuts: old log disks with emptied nodes and one witness; lost keys and wrong leader epochs; S3; 144 disks cut | 53014, 53008, 53009 | 157,000 | all passed |
| power cuts with unsynced sources | 53012 | | passed |
| `cluster.py`: `--local` with the loss of the last disk in sync; replaced and old disks, a survivor and sleepers; garbage, a twin, a flood and a split | 53006, 53010, 53013 | | all passed |
| `chaos`; `tools/fuzz` with poison events; `edges.py` | 53002, 53027, 53011 | | all passed |
| by hand: other logic after a cut, six times | 53026 | | held. Each replay halted, and the right logic then started with every answer standing |
| by hand: the promises that need a quiet cluster; a witness without a lane; foreign folders; racing `init`s; killed sideline commands; A3 | 53016, 53017 | | held |
| by hand: A7 and D93 | | | **stopped** unjudged when the time was up |

- **53005.** One idempotent librdkafka producer reported five of its first sends as delivered, with no error and **no offset**. They were sent as the cluster started, before any broker was struck.
  They are not among the sources' records, so the ledger never saw them. All 82,001 accepted sends that had an offset are there, and ran once.
  We suspect that a broker took a later batch as the producer's first, and that librdkafka then took the earlier one for written. The run was not traced, but [staging that](../bugs/librdkafka-loses-its-first-batch.md) gave the same symptoms. It counts against B6 and B12.
- **53003.** The nodes ended the sideline, and Kafka elected leaders 54 s after the cut. Results then stood still for two more minutes, in which `kafka restore` and an export timed out. The ledger went on by itself after that.
  The load average was about 500, but we did not establish that as the cause. Neither this run nor 53001 was repeated.
- **The count.** A promise held if a run that covers it passed, and no open bug breaks it. The three failed runs also cover 31 of those 82, among them D54 and D55, which therefore held only in other runs.
  The README's open bugs, whose scripts this check did not run, break B2, B6, B8, B9, B11, B12, D3, D6, D11, D12, D15, D41, D46, D53 and D77. D70 holds again, and what is left of a sideline without nodes now counts against D53.
  Not checked were D13, D39, D48, D51, D59, D67, D81, D84 to D86, D93, D94, A1, A2, and A4 to A7. So no run judged the embedded ledger under faults.

## The check repeated on 8a69512

Someone who wrote none of the ledger checked all of [the promises](older-promises.md), beginning with the 47 that the check below had not reached. The ledger had the prebuilt RocksDB and the mended Kafka 4.2.2.
Four runs at a time had 12 cores of a 32-core VM, which they shared with builds, at load averages of 35 to 280.
**No run showed a loss or a wrong answer. One found a stall, when a broker is sidelined while no node runs.** Of the 115 promises, 100 held and 15 are broken, and none went unchecked.

| check | seed | events accepted | verdict |
| --- | --- | --- | --- |
| power cuts beside a sidelined broker: empty and old broker disks, an empty controller, cuts in both commands and in recovery, changes of lanes, a replaced topic and an export; 168 disks cut | 43003, 43013, 43016, 43041 | 325,000 | all passed |
| the same: starting over, with cuts in each step | 43032 | | **failed**, as `init` did not succeed; see below. With no new ledger to read, it was stopped unjudged |
| the same: a replaced topic | 43030 | 373,000 | **failed** `progress` in step 1 of 4, as the step waited for the sidelined broker to be in sync; no other judge objected |
| those four steps without that wait: a replaced topic, held results, a new round of receipts, and a resize beside a held source; 60 disks cut | 43040 | 164,000 | passed |
| `cluster.py` with sidelined and slow brokers, each with a second fault; foreign writers, added partitions, lost tails of results, and restored log disks | 43001, 43034, 43039 | 342,000 | all passed |
| `cluster.py` with unsynced sources, and a step that cuts their tails | 43007 | 131,000 | **failed** seven judges, as this program cannot judge such a step; see below |
| power cuts with unsynced sources, judged as by `machines.py --power-cuts`; 40 disks cut | 43038, 44012 | 127,000 | both passed. Kafka lost 1,384 acknowledged sends, and the 1,126 results that outlived their records stood |
| power cuts with Kafka: starting over, a held source and an old broker disk; lost keys in a change of lanes, and wrong leader epochs; an upgrade from 61cd04c; 137 disks cut | 43008, 43024, 44008, 43028 | 291,000 | all passed |
| power cuts with S3: changes of servers and shards beside dead nodes and a store that is down, nodes that are given up, abandoned commands and failing exports; 96 disks cut | 43005, 43029 | 160,000 | both passed |
| power cuts in changes of lanes, shards and log servers, which meet corrupt manifests, full or lost disks, crashes and new rounds; also with five servers, one replica, and three shared disks; 255 disks cut | 43015, 43023, 43031, 43033 | 228,000 | all passed |
| power cuts: old log disks with one witness, three shards and at first one lane; rolling updates; the crowd; the embedded ledger; 135 disks cut | 43014, 43011, 43019, 43020 | 169,000 | all passed |
| `cluster.py` with Kafka: outages, a huge record, balanced lanes and a copy; and `--local`, with the loss of the last disk in sync | 43025, 44005, 43004, 43037 | 339,000 | all passed |
| `--brokers 0`, 26 steps: replaced and damaged disks, a survivor, sleepers, garbage, a twin, a flood, splits, collection, and less memory for the crowd | 43006, 43018, 43026, 43036 | 285,000 | all passed |
| `chaos`: wrong clocks, a deleted source, `results release`, `skip-input` and a sideline | 43002 | 180,000 | passed |
| `tools/fuzz`: poison events, expiry, upgrades and resizes, as a cluster and embedded | 43010, 43021, 43022, 44027 | | all passed |
| `edges.py`; `embedded.py`; the tests of both client libraries | 43017 | | all passed |
| by hand: the promises that need a quiet cluster; folders of another format, ledger or shard; an interrupted `local up`; racing `init`s; killed `kafka sideline` and `kafka restore`, and somebody else's throttles; A3 to A7, D67 and D93 | 43009, 43012, 44017 | | held |
| by hand: other logic after a cut; old log disks with one witness; a twin; cuts before each step of a first start and of an export; `local up` after a cut; full and failing disks | 43027, 43035 | | held |
| by hand: loading the files of `deploy/` (D94) | | | those for Kubernetes and systemd load. The script **failed** for want of Compose, which it now skips |
| 20 scripts that showed bugs at 61cd04c, among them both for the memory bound (D80) | | | none showed its bug |
| the 10 scripts of the open bugs | | | each showed its bug |
| three runs with Kafka, to try how the check ends at a deadline | 45001, 45003, 45006 | | **stopped** on purpose after about a minute, unjudged |

- **43032: a sideline without nodes.** A broker was sidelined, the nodes were stopped to start over, and Kafka lost power. Three source partitions then had one replica in sync for over four minutes, though every broker ran.
  They refused writes, and `init --start export` failed 11 times with `OffsetNotAvailable`, which names no way out. `kafka restore` brought all replicas back within 9 s.
  The leaders' throttle holds back any replica that is out of sync, and not only the sidelined one, for as long as other partitions have traffic. A running node lifts it, but none can start before `init`.
  A script showed the same stall once, with both other brokers crashed and one of them 30 MB behind, and showed none while a node ran. Its first form, which restarted only one broker, showed none either. Two tries of a second form staged nothing, as Kafka waited for the other broker.
  The documents advise `kafka restore` before the nodes stop for long, but at this commit the runbook for starting over does not.
- **43007.** `cluster.py` excuses no lost source record, and its producers give up when a broker forgets what it has acknowledged. The same record was judged again as by `machines.py --power-cuts`.
  That left the five dead producers, and 183 events that "were never sent". Each of those bears a producer's stamp and ran once, so we take them for sends that the dead producers had not yet noted. 43038 and 44012 are the sound form of this run.
- **What held** did so within the limits that its line states. The times of D51 and D76 were not measured, nor the waits of D36. D63 was not taken to the memory bound, nor D66 through its 12 minutes, and D94 ran without containers. A7 was tried in two of its nine ways.

These are the broken promises. All but the last row are known issues of that commit's README. Those marked † have no script, and this check did not stage them.

| open bug | breaks |
| --- | --- |
| unmended Kafka loses acknowledged events | B6, B8, B11, B12 |
| a marker that is skipped while no node runs | B6, D6, D41 |
| two damaged leader epochs run events again | B2, D3, D6 |
| a column's type that changes in the upgrade from 61cd04c † | D77 |
| the wait for a dead node | B9, D11, D12 |
| a lost file of results | B8, B12 |
| the halt after a start without lost keys †, and after a hotfix † | D12 |
| a results partition that waits for a failed store † | D11 |
| early formats of Zstandard | D46 |
| a damaged leader epoch wins the election | B6, D12 |
| many wrong times refuse right ones | D15 |
| a sideline without nodes (43032) | D70 |

## The check repeated on b3a0765

Someone who wrote none of the ledger checked [the promises](older-promises.md) once more, with new seeds and with steps that aim at receipts, witnesses, leader epochs and a damaged store.
The ledger had the prebuilt RocksDB and the mended Kafka 4.2.2. Rows marked * ran on 1143edc, a little earlier. The runs shared a 32-core VM with the full test suite, at load averages of 60 to 480, and had to make room for it, so this check is narrower than the last.
**No run lost an event or got a wrong answer. One failed over a node that took 116 s to start.**

| check | seed | events accepted | verdict |
| --- | --- | --- | --- |
| power cuts with Kafka and transactions: 128 wrong leader epochs in two turns, each on one broker's disk, beside a change of leader or where the nodes would read on; 21 disks cut | 33011 | 79,000 | passed. The second turn held partitions, until that disk was replaced. The first held none |
| power cuts with three controllers: an empty one starts beside one that is behind; an empty broker; 24 disks cut | 33032 | 23,000 | passed |
| power cuts with Kafka: lost files of keys, a corrupt manifest, and old log disks; 55 disks cut | 33013 | 47,000 | **failed** `progress`, as the step wanted new keys answered during the documented hold for lost keys; no other judge objected |
| lost keys again, with a step that waits for that hold | 33033 | | the hold ended after 75 s, with a window of 30 s. **Stopped** unjudged in a later step, to free the machine |
| * old log disks with one witness, once in a shard without a lane; exports of the halted ledger, killed and repeated; the newer disks put back; new rounds of receipts on empty nodes; 173 disks cut | 33001, 33004 | 16,000 | both passed |
| the same, and then a change of lanes; 41 disks cut | 33034 | 1,600 | **failed** `progress` in step 3 of 4, by an error in the check, which finds no other count of lanes if it began with one; no other judge objected |
| * corrupt manifests after cuts; `ledger.json` and keys damaged under running nodes; full log disks through a cut; 45 disks cut | 33002 | 4,700 | passed |
| power cuts with S3: a resize beside a dead node, and a node that is given up; 9 disks cut | 33017 | 105,000 | **failed** `progress` in step 2 of 5; see below. No other judge objected |
| power cuts with the crowd: a shard's disks full, and images; the embedded ledger, 8 drawn steps | 33018, 33024 | 125,000 | both passed |
| a ledger of 61cd04c, upgraded after a cut in a change of lanes, then resized and exported; 30 disks cut | 33019 | 9,900 | passed |
| `--brokers 0`: garbage, a twin, a flood, a pause, restarts, collection and a split, much as in 31036 | 33022 | 87,000 | passed |
| `tools/fuzz`: three poison events beside changes of lanes or shards | 33020 | | passed |
| `edges.py` | 33014 | | passed |
| by hand: the power goes as a withdrawal is answered, and empty nodes replay it with a fee, 8 times, 3 of them after a new round | 33023 | | held. Each replay halted, and the right logic then started with every answer standing |
| * its first form, 10 times | 33003 | | held, but proves less, as an earlier withdrawal could give the fee away |
| by hand: full and failing disks of an embedded ledger (D85), on both commits | | | held |
| the last check's three findings: a witness without a lane (paused *, and killed), the twin, and unsynced folders * | | | none showed again. The trace still lists caches, temporary files and `order-log.end`, which is written again if it is lost |
| more controllers' faults; more old log disks; `embedded.py` | 33012, 33015 | | **stopped** unjudged within their first minute, to free the machine |

- **33017.** At a load average of about 480, a node that had been down restored its small tables ten times in a row, at 6 to 15 s each but for the last, and ran after 116 s. Its sibling served meanwhile.
  `layout apply` waited for it, and was approved just as the check's two minutes ended. The nodes then finished the change. By reading, the loop that reads keys repeats the loop that restores tables, each for as long as its rounds get shorter,
  and restores have a low priority. It was seen once, and not run again. Both are [changed now](../bugs/slow-restore-goes-round.md).
- **33011.** The broker with the second turn's damage was not back in sync for every partition after 45 s. The step does not record which partitions it led in the first turn, so that turn may have proved little.
- **The count.** Of the 115 promises, 54 held within the limits of these runs, 14 were broken and 47 were not checked. These runs broke none, unless 33017 counts against B9.
  The README's open bugs, whose scripts were not run again, break B2, B6, B8, B9, B11, B12, D3, D6, D11, D12, D15, D41, D46 and D77.
  Not checked were D14, D20, D22, D24, D25, D28, D35, D37, D38, D42 to D45, D48 to D56, D60, D62, D63, D67, D69 to D72, D76, D80, D81, D86, D88, D90 to D94, and A3 to A9. So no run judged the change to sidelining.

## The check repeated on 9a852df

Someone who wrote none of the ledger checked [the promises](older-promises.md) again, with new seeds and with steps that had never run. The ledger had the prebuilt RocksDB
and the mended Kafka 4.2.2. Four runs at a time shared a 32-core VM with other work, at load averages of 130 to 580.
**One attack got a wrong answer, a twin stopped the trimming of the log, and two folders are made without a sync.** No run with power cuts lost an event.

| check | seed | events accepted | verdict |
| --- | --- | --- | --- |
| power cuts with Kafka and transactions, 5 steps: brokers cut in their recovery, an empty and an old broker disk, and an export; 38 disks cut | 31001 | 203,000 | passed |
| power cuts with five log servers, 5 steps: three changes of lanes, going on without a server, and lost disks; 40 disks cut | 31002 | 57,000 | passed |
| power cuts with S3, 8 steps: resizes beside a dead node, nodes that are given up, a store that is down or flaps during starts, commands that are killed or frozen and not repeated, and failing exports; 70 disks cut | 31018 | 509,000 | passed |
| its first form | 31012 | | **failed** `progress` and was stopped unjudged. The step expected `layout apply` to go on without a paused node that the file lists |
| starting over twice under load with Kafka, with missed nodes, and cuts in the final export, in `init` and in the first start; 94 disks cut. All three ledgers were judged as one history | 31019 | 180,000 | passed |
| its first form | 31013 | | **stopped** unjudged, by an error in the step |
| starting over three times without Kafka; 69 disks cut | 31027 | 2,200 | **failed** `snapshots` for one row, by a limit of the check; see below |
| changes of lanes and shards, with cuts, while sources or results are held; exports from a backup of the store; 34 disks cut | 31015 | 225,000 | passed |
| a ledger of 61cd04c, upgraded after a clean stop, after a cut in a change of lanes, embedded, and with its Kafka 4.4; then more cuts, 157 disks in all | 31011, 31016, 31026, 31028 | 241,000 | all passed |
| the same, upgraded one process at a time | 31017 | 7,600 | nothing was lost, but no upgraded node got ready before the log servers were upgraded too |
| nodes and log servers updated side by side by their probes, as Kubernetes would; exports that a cut ends | 31022 | 6,800 | passed |
| power cuts of the embedded ledger, 10 drawn steps; and with the crowd, 2 steps | 31025, 31034 | 89,000 | both passed |
| `cluster.py` with Kafka: lanes added and retired with kills, at about 1,000 events a second, where 5,000 were asked of the starved producers | 31005 | 369,000 | passed |
| unsynced sources, 5 steps; a foreign writer and two sidelines | 31008, 31037 | 228,000 | both passed |
| `--brokers 0`: old, hidden and full log disks, and a recovery; sleepers; `--local` | 31007, 31038, 31035 | 132,000 | all passed |
| `--brokers 0`: garbage, a twin, a flood, a pause, a full disk, restarts and collection | 31036 | 109,000 | **failed** `progress` in step 7 of 8, as the log was not trimmed; no other judge objected |
| collection alone, after restarts, and after a twin but no other node's restart | 31039, 31040, 31042 | | all passed, as controls for 31036 |
| `chaos` with changes of lanes and shards, between `skip-input` and `results release` | 31041 | 137,000 | passed |
| `tools/fuzz`: four poison events beside changes of lanes or shards, one with a killed `poison reject`; and embedded | 31020, 31024 | | both passed |
| its first form | 31014 | | **stopped** unjudged, as the step wrote a layout that is not allowed |
| a slow broker that the nodes name, without `dedicated` (A3) | 31023 | | passed: no setting or replica changed, and a trace showed no request that changes those or a leader |
| its first form | 31021 | | **failed** `progress`, as an error in the script ended the check's consumers |
| by hand: outages and stalls of 130 s, in nine ways (A7); replicas that disagree, in six (D67) | | | held. A stall added 60 s to the ledger's time, and an outage none |
| by hand: `verify` and `chaos` behind a proxy that lies, and `verify` on edited snapshots (D93) | 31930 to 31938 | | they caught 11 lies. The script **failed** over a 12th, a repeat that changed no row, which nothing records without Kafka |
| by hand: loading the files of `deploy/` (D94) | | | those for Kubernetes and systemd load. The script **failed** for want of Compose |
| by hand, under load: 17 restarts of a log majority beside dead nodes; 9 tries with old log disks and one witness | 31051 | | held, so the two shards of the check below no longer mix histories |
| the same with two shards and one lane, where the witness is of the shard that has no lane | | | **failed** in both tries |
| a trace of every new name and every sync, in a cluster, the S3 server, an export and an embedded ledger | | | **failed** for the folders of log servers and nodes |
| `embedded.py`; the promises that need a quiet cluster, and A4 to A6, by hand | | | held |
| full and failing disks of an embedded ledger (D85) | | | **did not start**, twice, for a wrong import path |

- **[A shard without a lane has no witness.](../bugs/old-lane-without-a-witness.md)** All log disks came back old, and all nodes were wiped but one, which had run and answered the lost epochs. It read no lane, so nothing waited for it, and it proved nothing.
  If it had been killed, ten answered events vanished and their epochs were given out again, with no halt. If it had been paused, a client got an answer from the second history before the halt, which said "replicas disagree".
- **31036.** The twin [replaced a running node's token](../bugs/twin-stops-the-trimming.md) in the checkpoint store, and that node never wrote its own again. Nodes that restarted later took it for one on another copy of the store, and trimmed nothing.
  A script of 22 s shows the same false `split_store`, which ends when the twinned node restarts.
- **Folders.** A log server and a node each make their own folder, and [never sync its parent](../bugs/new-folders-were-not-synced.md). ext4 hides that, so only the trace shows it. Of the other names that a synced file depends on, 1,777 were synced, and the rest belong to caches and temporary files.
- **Upgrading.** No page said how to upgrade from 61cd04c, as [one now does](../../docs/how-to/upgrade.md). Every process must be stopped first. `unsafe_topic` is then right, since the results topics lack `flush.messages=100`, and `init --fix-topics` ends it.
- **31027.** Without Kafka the judge knows only the events that were answered. One request was in doubt when its ledger ended, and had run, which is allowed. Its row was the only objection.
- **The count.** Of the 115 promises, 90 held within the limits that their lines state, 24 were broken and one, D85, was not checked. These runs broke B1, B2, B11, B12, D1, D10, D16, D26, D66 and D90.
  The open bugs of that commit, whose scripts were not run again, also break B6 to B9, D6, D11, D12, D15, D41, D46, D53, D58, D77 and D80. D94 held only as far as it can without containers.

## The check repeated on f6e7d81

Someone who wrote none of the ledger checked [the promises](older-promises.md) again, with new seeds, beginning with what the check below had not reached. The ledger had the prebuilt RocksDB
and the mended Kafka 4.2.2. Four runs at a time, and briefly six, shared a 32-core VM with other work, at load averages of up to 190.
**One attack got a wrong answer, and the wait for a dead witness breaks D11 and D12.** D35 now holds.

| check | seed | events accepted | verdict |
| --- | --- | --- | --- |
| power cuts with Kafka and transactions, 6 steps: two brokers in a change of lanes, a replaced topic, cuts in recovery, and an export; 78 disks cut | 23001 | 158,000 | passed |
| the same with S3, 3 steps: an empty and an old broker disk, and a sideline; 22 disks cut | 23002 | 47,000 | passed |
| the same with six transactional producers, 8 steps; and with three controllers, 4 steps; 149 disks cut | 23003, 23004 | 183,000 | both passed |
| power cuts without Kafka, 8 steps: log majorities and nodes cut again and again, and going on without a server; 105 disks cut | 23021 | 13,000 | passed |
| power cuts with S3, 12 drawn steps; of the embedded ledger, 12 drawn steps; with the crowd, 3 steps | 23023, 23031, 23034 | 142,000 | all passed |
| `cluster.py` with Kafka | 23011 | 73,000 | **failed** `progress` in step 2 of 7, `retire-lanes+sleepers+kill-logs`; no other judge objected |
| the same 7 steps, with the sleepers given up by `order-log recover --without`: a split, a crash loop, an export without nodes, cut links and restored log disks | 23012 | 97,000 | passed |
| 8 steps: a sideline with a wiped broker, a full disk, rolling restarts, collection, a copy and a foreign writer | 23013 | 161,000 | passed |
| unsynced sources, 6 steps | 23014 | 88,000 | passed |
| 10 steps: `kafka restore`, a full log disk, garbage, a twin, a flood and replaced disks; 5 steps: outages of the store and of Kafka, and a huge record | 23015, 23016 | 301,000 | both passed |
| `--brokers 0`, 6 steps: revived lanes with sleepers that are given up, and recoveries of the log; the crowd, 6 steps | 23022, 23024 | 204,000 | both passed |
| `--local` without Kafka, 6 steps | 23035 | 32,000 | passed |
| `--local` with Kafka: a lost last disk, and `down-twice` | 23036 | 165,000 | **failed** `progress` in step 2 of 3, by a fault of the check; no other judge objected |
| `--local` with the mended check: `down-twice` twice, and a lost last disk beside a sideline | 23039 | 65,000 | passed |
| `chaos`: wrong clocks, `results release` and `skip-input` | 23041 | 71,000 | passed |
| `tools/fuzz` with two poison events or more: on two shards, embedded, and on five shards | 23032, 23033, 23038 | | all passed |
| `tools/fuzz` | 23037 | | **not judged**: it was given `forget` by mistake, a planted bug that is only for an embedded ledger |
| `embedded.py`; `edges.py` | 1 | | both passed |
| the promises that need a quiet cluster, and A4 to A6, by hand | | | held. The first run **failed** D70, as it followed the old runbook, and `init` rightly refused an export without `--final` |
| cuts before the steps of a first start, `init` and an export; full and failing disks; `local up` | | | held. The first run **failed** for `init`, as it exported each new ledger to one folder, which is now refused |
| by hand, under load: 19 rounds in which a log majority restarts while nodes are dead, stopped, paused or wiped | 23051 | 3,400 | held, once those nodes were back or given up |
| the same run, and 25 more tries: all log disks come back old, and all nodes are wiped but one witness | | | **failed** with a paused witness; held in all 5 tries with a killed one |

- **Two histories, with two shards.** Only the lanes of [the witness's own shard](../bugs/dead-witness-allows-two-histories.md) waited for it, and the other shard's lanes took new batches. On waking, it sent the payloads that it had kept of the lost epochs.
  In 18 of 21 tries the ledger halted with "replicas disagree", which names the wrong cause, and in the one that went on to put the newer disks back, `order-log recover` refused. In 2 of the 11 tries with one lost and one new event,
  the payloads fitted: before the halt, a client got 200 for an epoch and position that another had been given, with a balance that lacked the other's payment.
- **23011.** One replica of each shard was paused while the log servers restarted. Nothing was answered for 120 s, and `status` named those replicas and the way out. That is the cost of the same fix.
  The four steps `...+sleepers+kill-logs` are unchanged and so will fail, since a step that gives the sleepers up is less strict. The short forms of the check run none of them.
- **23036.** The check found a node's pid alive after `local down`, though its peers had seen it exit nearly 20 s before. That machine went through all its pids in about 37 s, so we take it that the pid was reused. The check now compares the start time too.
- **The count.** Of the 115 promises, 87 held within the limits that their lines state, 23 were broken and 5 were not checked. These runs broke B1, B2, B7, B9, D1, D10, D11, D12, D26, D27 and D90.
  The open bugs of that commit, whose scripts were not run again, also break B6, B8, B11, B12, D6, D15, D41, D46, D53, D58, D77 and D80. No run covered D67, D93, D94, A3 or A7.

## The check repeated on b53184c

Someone who wrote none of the ledger checked [the promises](older-promises.md) again, with new seeds and new combinations of faults. The ledger had the prebuilt RocksDB and the mended Kafka 4.2.2.
Three runs at a time shared a 32-core VM with builds and other tests, at load averages of 250 to 470. The first three got only about three cores between them.
**No run showed a loss or a wrong answer, but three were never judged. D35 was still broken, and D46 is broken on Kafka 4.2.2.**

| check | seed | events accepted | verdict |
| --- | --- | --- | --- |
| power cuts with Kafka and S3: an empty and an old broker disk, a sideline, and two brokers in a change of lanes | 21001 | | **failed** `progress` in step 4 of 8, and ran out of time before it was judged |
| `cluster.py` with Kafka | 21011 | | **failed** `progress` in step 1 of 10, and ran out of time before it was judged |
| the same 10 steps with more cores: a full log disk, changes of lanes with lost tails and paused brokers, a wiped broker, restored and corrupt log disks, a foreign writer, a replaced topic, `kafka restore` and a copy | 21013 | 337,000 | passed |
| power cuts with Kafka, 5 steps: empty and old broker disks, two brokers, and a cut after a crash; 29 disks cut | 21002 | 213,000 | passed |
| power cuts with five log servers, 8 steps: changes of lanes, servers, version and shards, going on without a server, and lost disks; 114 disks cut | 21021 | 101,000 | passed |
| power cuts with S3 and no Kafka, 12 drawn steps; 77 disks cut | 21023 | 154,000 | passed |
| power cuts of the embedded ledger, 12 drawn steps | 21031 | 13,000 | passed |
| `--brokers 0`: full log disks, new lanes beside a wiped server, and collection | 21022 | | **stopped** in step 5 and not judged, as that step, `balance-lanes`, needs Kafka |
| `--brokers 0`, 7 steps: retired lanes with sleepers, recoveries of the log, a flood and new bases | 21024 | 90,000 | passed |
| `chaos`: wrong clocks, a new version, `results release`, `skip-input` and a deleted source | 21041 | 688,000 | passed |
| `tools/fuzz`, as a cluster and embedded | 21032, 21033 | | both passed |
| `embedded.py`; `edges.py` | 1 | | both passed |
| the promises that need a quiet cluster, by hand | | | 37 cases held; **one failed**, for D35 |
| by hand: wrong lists of locations and a moved store (A4), a user's files and six exports at once (A5), backups of an embedded ledger (A6), and replicas that disagree (D67) | | | passed |
| the comparison of batch readers, on a broker of Kafka 4.2.2 | 0 to 1999 | | **failed** for 5 seeds, all in [formats of Zstandard from before 1.0](../reviewing-changed-tests.md#the-tests-that-went-back-to-kafka-44) |

- **21001 and 21011 were starved.** Their controllers dropped 59 and 550 heartbeats as too late, and in 21011 the brokers refused writes for want of replicas in sync. In 21001 each checkpoint of `layout apply` took about 8 s,
  so the change was approved after 136 s, where the check allows 120. Its last four steps were not repeated with Kafka.
- **D35.** With Kafka down and `posted_backlog_events = 4000`, two requests got 504, and none got 429.
- **The count.** Of the 115 promises, 77 held, 28 were broken and 10 were not checked. These runs broke D35 and D46. The known issues of that commit, whose scripts were not run again, break
  B1, B2, B6, B8, B9, B11, B12, D1, D6, D15, D41, D42, D53, D58, D70, D77, D80, D81, D82, D87, D89, D90, A4, A6, A7 and A9.
  No run that was judged covered D21, D54, D61, D62, D66, D85, D92, D93, D94 or A3.
- **Not run, for want of time:** `--local`, the crowd, splits, and the cuts before each step of a command.

These attacked the fixes that earlier attacks had led to, on the same commit.

| fix | attack | outcome |
| --- | --- | --- |
| [ending segments on a full log disk](../bugs/full-order-log-stays-full.md) | 12 lanes on three disks that hovered at full, through 8 power cuts, and twice filled to the last byte | held: results resumed within 4 s, and the balance matched all 3,451 answers. A first run had no verdict, as a copy of its mounts in another namespace kept a cut disk failing |
| [elections for idle partitions](../bugs/mended-partitions-stay-leaderless.md) | a partition's first record, then all brokers crash; one stays down, and one returns empty, without that partition, or from before the record | held: nothing was lost. With the empty disk, 129 idle partitions waited for the third broker |
| [a witness above the high watermark](../bugs/stuck-high-watermark-outlasted-a-restart.md) | the same fetch under ACLs, by a user who may only read the topic | held |
| [a leader epoch that is too high](../bugs/flipped-leader-epoch-dropped-events.md) | a flip in the last batch but one of an epoch, on a broker that has crashed | **broken**: the next batch is held, and stays held on a healthy copy, so only a new topic helps. Nothing is skipped |
| [the look for lost files](../bugs/damaged-checkpoint-store.md) | a node that is stopped and woken all the time | **broken**, and [fixed](../bugs/healthy-store-called-damaged.md) |
| [the second check of placements](../bugs/edited-placement-hides-rows.md) | a rare key that is stored between the rolling restart and `version activate` | no row was hidden, but the check came only after the activation: a node exited, and the old build could no longer run |
| [an embedded ledger's digests](../bugs/replay-changes-results.md) | six power cuts just after an answer, each followed by a build with other logic | held |
| [asking the log before a checkpoint is discarded](../bugs/halt-adopts-faulty-checkpoint.md) | a real disagreement, whose halt is lifted while every log server is down | held: the nodes waited, and then went on |
| [`kafka restore` and a stale broker](../bugs/restore-trusts-a-stale-broker.md); [a reused leader epoch](../bugs/restored-kafka-skipped-new-events.md) | only read | nothing found |

## With real power cuts, after the fixes

Someone who wrote none of the ledger repeated the check of [the promises](older-promises.md) with new seeds. The ledger was cef569c with the prebuilt RocksDB and the mended Kafka 4.2.2.
Every node, log server, broker and the S3 server was a process of its own. Up to six runs at a time shared a 32-core VM with builds and other tests, at load averages of 30 to 190.
**No run showed a loss or a wrong answer, and the empty and old broker disks now pass. One node stopped over a damaged disk, and D35 is still broken.**

| check | seed | events accepted | verdict |
| --- | --- | --- | --- |
| power cuts with Kafka and S3, 7 steps: everything, Kafka, two brokers, in a checkpoint, a recovery, a change of lanes and a topic's replacement | 13001 | 94,000 | **failed** `progress` in step 1, as the check's consumers had stopped; see below |
| the same, with those consumers mended; 79 disks cut | 13001 | 96,000 | passed |
| power cuts of Kafka, after each of which one broker comes back empty; 15 disks cut | 13002 | 41,000 | passed |
| power cuts after which a broker has an old disk; 18 disks cut | 13003 | 29,000 | passed |
| power cuts with Kafka, beside a sideline and in an export; 24 disks cut | 13004 | 24,000 | passed |
| power cuts with Kafka and S3, 16 drawn steps; 113 disks cut | 13041 | 372,000 | passed |
| power cuts in a change of lanes, a resize, a change of log servers, an upgrade and going on without a server; 90 disks cut | 13021 | 51,000 | passed |
| power cuts with S3 and no Kafka, 12 drawn steps; 89 disks cut | 13023 | 74,000 | passed |
| power cuts of the embedded ledger, 12 drawn steps | 13031 | 8,200 | passed |
| power cuts with the crowd, 3 steps; 33 disks cut | 13034 | 106,000 | passed |
| `cluster.py` with Kafka, 12 steps: a full disk, a paused and a wiped broker, a split, restored log disks, a foreign writer and lost tails | 13011 | 199,000 | passed |
| Kafka, 8 steps: new partitions, a huge record, unsafe topics, a resize and a paused store | 13012 | 94,000 | passed |
| Kafka, `--local`: the last disk is lost beside a sidelined broker, and beside a dead one | 13042 | 53,000 | passed |
| Kafka, 13 steps: sidelines, old and corrupt log disks, new log servers, a damaged manifest and changes of lanes | 13043 | 348,000 | its 600 s ran out while it was judged, after the last step; its saved record was then judged, and passed |
| `--brokers 0`, 13 steps: five log servers, recoveries, interrupted resizes and a flood | 13022 | 129,000 | passed |
| `--brokers 0`, 7 steps: collection, new bases, a slow copy and a corrupt disk | 13024 | 25,000 | **failed** `progress` in step 3, through a fault in the step; see below |
| the same, with that step mended | 13024 | 102,000 | **failed** `progress` in step 4: a node stopped over its corrupt disk |
| the three steps that those runs did not reach: old disks everywhere, an isolated log server and cut links | 13044 | 12,000 | passed |
| `--local --brokers 0` | 13035 | 26,000 | passed |
| `tools/fuzz` with rows that expire, through an upgrade, a resize and a poison event; and embedded, through kills and a wipe | 13032, 13033 | | both passed |
| `embedded.py`; `edges.py` | 1 | | both passed |
| the promises that need a quiet cluster, by hand | | | 35 cases held; **one failed**, for D35; **two failed** as they started over without `--final` |
| starting over under load, with `--final` | | 1,300 | passed |
| a cut before each step of a first start, an `init` and an export, 325 in all; a full and a failing disk; a cut of `local up` | | | **20 cuts of `init` had no verdict**, as they exported different ledgers to one folder; the rest passed |
| the 20 cuts of `init`, each with an empty folder for its export | | | passed |

- **The second 13024 is open.** Sixteen wrong bytes in a data block of RocksDB went unnoticed at the node's start. It met them just after it began to run, and exited. Its next start set the tables aside and ran again within 2 s.
  No answer was wrong, and [the state store's page](../../crates/state/README.md) describes this, as it did before the fixes. But the step excuses no exit, and D58 holds only if something restarts the node.
- **D35.** With Kafka down and `posted_backlog_events = 4000`, two requests again got 504, and none got 429.
- **In the first 13001,** the ledger had written the results in time, and in the end every record had its result. [The shipped consumer settings](../bugs/shipped-consumers-jumped-to-the-end.md) now stop a partition whose last results
  a cut took, and the check ignored that error. It now retries at its offset, as the documents say. The later runs had that change.
- **In the first 13024,** the step wrote a `[kafka]` section without brokers for its copy, which was refused before the fixes too. It now leaves the section out. That `init` then waits two minutes for
  [the old ledger's retries](../bugs/starting-over-runs-a-retry-again.md), as a copy without Kafka cannot be told from a successor.
- **The cases by hand** met two refusals that are deliberate: of [an export that is not final](../bugs/starting-over-loses-late-events.md), and of [another ledger's folder](../bugs/out-folder-overwritten.md).
- **Not run:** Kafka 3.9, unmended brokers, and D15, D49, D67, D80, D90, D93, D94 and A3 to A7.

## With real power cuts, before the fixes

Someone who wrote none of the ledger read [the list of promises](older-promises.md) against the documents, added A1 to A9, and repeated the check with new seeds.
The ledger was 61cd04c with the prebuilt RocksDB, unless a row names another. Every node, log server, broker and the S3 server was a process of its own. Up to four runs at a time shared 4 cores of a
VM that also ran builds and other tests, at load averages of 80 to 480. **One run lost acknowledged events, by a known bug. One found a request that gets the wrong refusal.**

| check | seed | events accepted | verdict |
| --- | --- | --- | --- |
| power cuts with Kafka and S3, 8 steps: everything, Kafka, in a checkpoint, a change of lanes and a topic's replacement, and beside a sideline; 82 disks cut | 12001 | 179,000 | passed |
| `cluster.py` with Kafka, 13 steps: full disks, a paused and a wiped broker, a split, restored log disks, a foreign writer and lost tails | 12002 | 293,000 | **failed** `applied_once` and `progress`, [through a fault in the check](../bugs/a-change-of-leader-fails-the-independent-check.md) |
| power cuts of Kafka, after each of which one broker comes back empty; 15 disks cut | 12003 | 130,000 | **failed**: Kafka erased acknowledged events and committed transactions, which breaks B6, B11 and B12 |
| power cuts with S3 and no Kafka, 12 drawn steps; 85 disks cut | 12004 | 86,000 | passed |
| power cuts of the embedded ledger, 12 drawn steps | 12005 | 8,700 | passed |
| power cuts in a change of lanes, a resize, a change of log servers, an upgrade and going on without a server; 67 disks cut | 12106 | 70,000 | passed |
| power cuts with Kafka and S3, 4 steps, the last of which gives a broker an old disk; 45 disks cut | 12108 | 146,000 | **failed** `progress`: after that step, Kafka's replicas were not all in sync within 120 s. Nothing was lost |
| `cluster.py --brokers 0`: `retire-lanes`, `wake-after-the-trim`, `full-disk` | 12105 | 32,000 | passed |
| the promises that need a quiet cluster, by hand | | | 37 cases held; **one failed**, for D35 |
| a cut before each step of a first start, an `init` and an export, 341 in all; a full and a failing disk; a cut of `local up` | | | passed |
| `embedded.py` | 1 | | passed |
| `edges.py` | 1 | | **failed** with no verdict on its odd batches, nine of which the starved brokers refused for want of a leader or of replicas |
| the short form of `run.sh`, on 1b688ae with this check's changes | 12301 | | **failed** `progress`, as the check's consumer was behind |
| the same again | 12301 | 116,000 | passed |
| the short form of `run.sh --power-cuts` | 12101, 12211 to 12215 | | all six passed, in 68 to 97 s, and once 208 s |
| the short form of `tools/fuzz` | 12201, 12211 to 12215 | | all six passed, in 43 to 80 s |
| `tools/fuzz` with 256 tables and rows that expire, through an upgrade, a resize and a poison event | 12210 | 179,000 | passed |
| both of those short forms, on 039cca7 with the first fixes | 12401 | | passed |

- **D35.** With Kafka down and `posted_backlog_events = 4000`, two requests got 504, and none got the documented 429. The first check of this list saw such 504s too.
- **12108 was not diagnosed.** Brokers waited over a second for their disks, so starvation may be all of it. The old disk is also the fault behind a known bug.
- **In the first 12301,** the brokers showed that the ledger had written the three results that the check asked about within 4 s, and in the end every record had its result. Both live consumers had got less than half of
  their topics, so the check's own process probably starved. That is not proven, and the second run does not clear the first.
- **Not run:** `--local`, the crowd, five log servers, Kafka 3.9, and most of the commands and damaged files behind the known bugs.

These runs had a planted fault, and had to fail.

| planted | seed | verdict |
| --- | --- | --- |
| `power_cuts.py --lying log` | 12102 | failed at the first cut, where the nodes halted the ledger over its lost records |
| `checkpoints-leave-out-deletes.patch`, under the short form of `tools/fuzz` | 12202 | failed, as a read saw a deleted row |
| `a-track-keeps-a-stale-copy.patch`, under the same | 12202 | failed, with a wrong result |
| a producer that reaches no broker, under `cluster.py` as it was at 61cd04c; and as it is now | 12107 | **passed**, which [is fixed](../bugs/a-check-passes-with-idle-clients.md); failed, and named the producer |
| `--rate 50`, at which only the transactional producer sends, under each of those two | 12103 | both failed, as it left some partition without a new event for 120 s, so this showed no difference |

## With tracks and lanes that change

Someone who wrote neither listed their promises, which added [rows 83 to 91](../../checks/independent#the-promises), the steps of `lanes.py`, and replicas that differ in their cores.
The runs had release builds with the prebuilt RocksDB, fsynced sources and their data in memory. Two at a time shared 12 cores of a 32-core Xeon VM with builds and other tests, at load averages of 23 to 330.
**No run showed a loss or a wrong answer. A trial beside them found a false alarm, which is fixed.** The binaries were built before their commits were rebased. *Before* has the code of 8d3060d.
*After* has that of 08cfe9d, with the fix (b10ce07) and [the restore that asks the checkpoint store less](../archive-listings.md). Neither waits for a busy port, as 4c6bb3f does.

| check | code | seed | events accepted | changes of lanes | answers repeated after one; requests that one parted | verdict |
| --- | --- | --- | --- | --- | --- | --- |
| Kafka, 13 steps: lanes added, retired, revived and balanced beside a dead log server or broker, with nodes killed, wiped, old or asleep, lost tails and an export | before | 11001 | 294,000 | 13 | 1,908; 0 | passed |
| `--brokers 0`, 18 steps, mostly faults of log servers | before | 11002 | 217,000 | 8 | 1,580; not counted | **failed** `progress` in step 9, through a fault in the new step; see below |
| the same, with that step mended and long batches added | before | 11002 | 199,000 | 14 | 2,451; 10 | passed |
| `--brokers 0`, crowd, one shard whose replicas have 8, 2 and 4 cores, 9 steps | before | 11003 | 246,000 | 2 | 359; 0 | passed, but **no epoch ran on tracks** |
| the same, `--tangled` | before | 11004 | 240,000 | 2 | 311; 0 | passed; the replicas ran 74, 11 and 88 epochs on tracks |
| Kafka, three shards, keys kept for 40 s, 16 steps: lanes among new partitions, replaced topics, a copy, a resize and a recovery from one survivor | before | 11005 | 480,000 | 8 | 215; 3 | passed, at a load average of over 200 for most of its 19 minutes |
| Kafka, `--tangled`, 8 and 2 cores in each shard, 9 steps | after | 11006 | 555,000 | 5 | 695; 0 | passed; the nodes with 8 cores ran 27 and 30 epochs on tracks |
| `--local --brokers 0`, 6 steps, two of them interrupted resizes | after | 11007 | 60,000 | 4 | 601; 1 | passed |
| `--brokers 0`, 14 steps: founders killed and wiped, spoilt images, and the only good copy hidden | after | 11008 | 73,000 | 6 | 1,263; 4 | passed |
| the short form of `run.sh` | after | 11009 | 81,000 | 0 | | passed |
| Kafka, four turns of `...+sleepers+kill-logs`, with a planted bug | after | 11010 | 195,000 | 4 | | passed, so **it missed the bug** |
| Kafka, `--tangled`, 8 and 2 cores in each shard, 4 steps | 9fd8ff8 with that restore | 11011 | 171,000 | 3 | 334; 0 | passed; the nodes with 8 cores ran 14 and 13 epochs on tracks |
| `--brokers 0`, 7 steps | the same | 11012 | 74,000 | 6 | 891; 8 | passed |
| the steps of 11011 again, run by the author of the later fixes | 82349e3 | 11013 | 182,000 | 3 | 361; 0 | passed; the nodes with 8 cores ran 14 and 15 epochs on tracks |

- **A lane whose founder died looked lost for ever.** A script began `layout apply` on an idle local cluster, and killed it within 16 ms of a new lane's first file. It also killed, paused or wiped a log server, and never
  let the command finish. In the twelfth round the founder had written its membership, and nobody else had anything. That lane then "had lost a majority of its disks": its server was never ready, `status` said that the log could take no
  batches and pointed to `--accept-data-loss`, and `local up` refused. The ledger itself ran on. [A server now finishes that founding](../changing-lanes.md#creating-raft-groups-under-load), which
  `a_lane_whose_adding_was_given_up_…` failed without. The stuck cluster healed with the new binary, and then bore 40 more rounds. The steps of `lanes.py` always repeat the command, so they could not have found this.
- **The first 11002 failed** because its step told `chaos` to expect 18 lanes before the command had begun, and a fault of links then waited two minutes for them. The step now does both together. Its faults, limits and seed are the same.
- **11003 missed its aim,** as the crowd's groups are too small. `--tangled` keeps a burst among 100 to 2,000 wallets. Nodes with 2 cores have one track; the few epochs that they counted are from before their first restart, when all had 8.
- **Requests are seldom parted** unless they are long and epochs are small. 11001 had no long ones.
- **No test needs the look for a newer deal** that a sleeping node makes before it halts the ledger. 11010 ran without it, and nothing halted. Probably the sleeper finds the new configuration first.
  No other bug was planted to show that the new steps can fail; their judge is unchanged.
- **Not run:** real power cuts, five log servers while lanes are added, a change of lanes at a high rate, or one that meets a poison event or an operator's decision.

## With an operator at work

The promises were listed again from the documents alone, which added [rows 58 to 74](../../checks/independent#the-promises), six steps, and checks in `edges.py` and `embedded.py`.
The runs had release builds, fsynced sources and their data in memory. Two at a time shared 8 cores of a VM that also ran builds and other tests, at load averages of up to 200.
**No run showed a loss or a wrong answer. One failed, through a fault in `chaos`'s own relays.** The first four rows came after the last change to `crates/` in this round of fixes.

| check | commit | seed | events | verdict |
| --- | --- | --- | --- | --- |
| `cluster.py --brokers 0`, 14 faults and operations | 8eaa375 | 9203 | 48,000 | passed |
| `cluster.py`, 21 faults and operations with Kafka | 2a745a1 | 9201 | 660,000 | passed |
| the same, before that fix | 119aee7 | 9201 | 524,000 | **failed** `progress`, `one_result_each` and `applied_once`; see below |
| `cluster.py --brokers 0`, 22 faults and operations | 119aee7 | 9202 | 83,000 | passed |
| `chaos` with its defaults: every fault, and all 22 operations | 43af5c5 | 9101 | 2,994,000 | passed; `skip-input` gave up 38 records, and the longest wait was 26 s |
| `cluster.py`, the 74 usual steps with Kafka, dealt out to three runs | 43af5c5 | 9102; 9104; 9108 | 670,000; 723,000; 815,000 | passed |
| `cluster.py --brokers 0`, 31 steps, mostly operations and faults of log servers | 43af5c5 | 9105 | 117,000 | passed |
| `cluster.py`, the six new steps, one of them twice | 43af5c5 | 9103 | 111,000 | passed |
| `cluster.py --brokers 0`, 14 steps, new ones among resizes and changes of log servers | 43af5c5 | 9111 | 48,000 | passed |
| `cluster.py --replicas 3`, 15 steps, new ones among lost tails and a foreign writer | 43af5c5 | 9112 | 590,000 | passed |
| `cluster.py`, crowd, 8 steps with Kafka | 43af5c5 | 9109 | 329,000 | passed; the nodes counted 134 large epochs, and `wallets` left the memory of two |
| `cluster.py --local`, 4 steps | 43af5c5 | 9113 | 245,000 | passed |
| `embedded.py`; `edges.py` | 43af5c5 | 9106; 9107 | 509,000 drawn | passed; reads were refused within 15.5 s |
| `cluster.py`, two steps, and `doctor.py` on its record | 43af5c5 | 9110 | 31,000 | passed; all 56 forgeries were caught |

- **9201 failed** because `order-log apply` could not reach the three servers that it was to replace. Its file no longer listed them, so it called the addresses in the checkpoint store.
  Under `chaos` those are one node's relays, and since 564dcdd `chaos` had closed them when it gave every process new ones after a resize. The ledger ran on for the two minutes that the command waited.
  The failed operation then killed the old servers, which held the only copies, so 275,000 events in the sources never ran. That is what the other two checks found. The results that were out passed all the rest.
  2a745a1 keeps those relays open. Four orders to `chaos --driven` failed in the same way before it, and are now `all_log_servers_can_be_replaced_after_the_processes_got_new_relays`.
  No test had played a resize, a fault of links and a replacement of all servers at once, in that order. The seed was repeated once, after the fix, with the same options.
- **At 43af5c5 some faults of links were weaker than their names.** Until 564dcdd they spared connections to processes that an operation had added. That concerns 9101, 9104 and 9105. The first four rows have no such gap.
- **Restored log disks halted the ledger in each of the 11 turns of `restore-log-disks`,** and the runbook then lost nothing.
- **Seven exports failed in mid-run,** each while the nodes or the object store were down, or the order log was restored or gone.
- **Not run:** real power cuts, slow disks, and most of the older steps that run only when named. No bug was planted to show that the six new steps can fail. The list says which promises have no independent check.

## Real power cuts with witnesses

These runs were made independently of the work on the code, after the order log gained timelines and checks against witnesses. `scripts/machines.sh` ran the ledger, and
`machines.py` loaded it through Kafka and HTTP, and judged. They had 13 AMD EPYC VMs with 4 GiB a core: three log servers, four nodes in two shards, an S3 server and a spare
with one core each, three brokers with two, and the recorder with four. Sources were fsynced, and the release builds used the prebuilt RocksDB. A cut drops what was not fsynced.
*Everything* is every machine but the recorder's, S3 included, and was cut 21 times. **The ledger never halted, and lost nothing.** It waited for an operator only when a log server stayed away.

| seed | commit | power cuts | events through Kafka; posted | longest time without a result | verdict |
| --- | --- | --- | --- | --- | --- |
| 9401 | 43af5c5 | one log server; two; all nodes; everything four times, once 9 s into a recovery | 376,342; 367,981 | 29 s | passed |
| 9402 | 8129969 | everything, and one log machine was destroyed; `order-log recover --without`, with a successor of the same name at a new address; everything three more times, once in a recovery; one log server | 300,025; 262,109 | 36 s | passed |
| 9403 | 8129969 | all log servers 14 times beside running nodes: six times within 15 s, twice while they were split, and twice while a node was off; all nodes; everything twice | 273,003; 141,729 | 24 s | passed |
| 9404 | 29d1000 | everything, and one log server stayed off; everything again 1 s into `recover --without`, with a successor of a new name; everything twice more, with the lost server back on its old disk and with old files on the other machines | 221,274; 197,082 | 40 s | passed |
| 9405 | 29d1000 | everything seven times, with two lanes and a checkpoint every second. After the fourth, `recover --without` had no successor. The fifth hit the two remaining servers, and `order-log apply` then added a third | 580,927; 286,585 | 28 s | passed |

- **The times include the outages,** the start of Kafka and S3, and the operator's delay. Each source record has one result, and each answered posted event is in its `.posted` topic once.
- **The cuts did tear writes.** From 9403 on, the log servers' disks were held to 500 operations a second, and in 9405 so were those of the nodes and S3. In 9403 the servers dropped eight torn tails,
  and no copy was taken for damaged. The storage library logs each as an `ERROR`, `a length is damaged`, before it says that it truncates trailing zeros.
- **In 9404** the interrupted command finished by itself once the servers were back, and repeating it did no harm. The server that had been given up set all eight of its copies aside.
- **One start failed, before any load,** through a mistake in the trial's own script. It began 9403's ledger on one machine while the last ledger's S3 server still ran, so one log server took the old
  ledger for its own. The nodes refused that server, and said why. Let `down` end on every machine before the next `up`.
- **The check changed.** `machines.py` asked for the log servers that were listed at its start, so no run with a successor could have passed. It now reads the file again, and also demands each server's `/readyz`.
- **Stock clients.** In 9402 a producer gave up before the first fault, on an out-of-order sequence number, and was replaced. In 9404 producers wrote 373 of their own sends twice. Seven exports failed, each during an outage.
- **Not run:** five log servers, large tables, and old disks, so no witness had a loss to prove. The load was light, and few cuts can have met a log server as it began or deleted a segment.

## With resident tables and shared epochs

These runs were made independently of the work on the code, on release builds with fsynced sources. They shared one VM of 32 cores with builds and other tests, at load
averages of up to 290, and had their data in memory. **No run that was judged broke a promise,** apart from the two with planted bugs.
Each of the 48 usual steps ran at 28a144e, but not all in one run. *Crowd* means [bursts of 20,000 events](../../checks/independent) among 200,000 wallets,
on nodes that count on 8 cores, with restarts from 4,096 MiB of memory to 64 and back.

| check | commit | seed | events | verdict |
| --- | --- | --- | --- | --- |
| `cluster.py`, crowd, 14 steps with Kafka | 28a144e | 8402 | 620,000 | passed |
| `cluster.py --brokers 0`, crowd, 10 steps from one shard of 3 replicas | 28a144e | 8410 | 298,000 | passed |
| `cluster.py --brokers 0`, crowd, 4 steps on a single node | 28a144e | 8408 | 115,000 | passed |
| `cluster.py`, 20 steps with Kafka | 28a144e | 8405 | 531,000 | passed |
| `cluster.py`, 10 steps with Kafka and 3 replicas | 28a144e | 8409 | 278,000 | passed, after a stuck stock producer was purged by hand; see below |
| the same, with only its first 7 steps | 28a144e | 8412 | 174,000 | passed |
| `cluster.py --brokers 0`, 14 steps on 3 shards, with every epoch treated as large | 28a144e | 8406 | 46,000 | passed |
| `embedded.py`; `edges.py` | 28a144e | 8403; 8407 | 295,000 drawn | passed; reads were refused within 15.8 s |
| `cluster.py`, two steps, and `doctor.py` on its record | 28a144e | 8411 | 35,000 | passed; all 56 forgeries were caught |
| `cluster.py`, all steps, with Kafka and without | 28a144e | 8401; 8404 | | **not judged:** stopped within five steps, to free the machine |
| `cluster.py`, all 48 steps with Kafka | be23215 | 8111 | 1,899,000 | passed |
| `cluster.py --brokers 0`, crowd, 12 steps from one shard of 3 replicas | be23215 | 8304 | 373,000 | passed |
| the same | be23215 | 8302 | | **not judged:** stopped in its sixth step, to free the machine |
| `cluster.py --brokers 0`, 6 steps, with bursts of 8,000 among 300,000 wallets | be23215 | 8301 | 98,000 | passed |
| `embedded.py`; `edges.py` | be23215 | 8303, 8305; 8306 | 173,000 and 261,000 drawn | passed |
| crowd on a single node, with a planted bug: a few dependent events run side by side | 2e53e5d | 8307 | | failed `serial`, `snapshots` and `money_conserved`, as it must |
| the same, with another: some slots are left out when an overlay is flattened | 2e53e5d | 8308 | | failed those, `reads` and `same_answer`, as it must |

- **The new paths ran.** In 8402 the nodes reported `wallets` as resident with an overlay, and after restarts with less memory they reported it six times as partly cached and
  flattened. They counted 52 epochs of over 4,096 events among them, none with a group of that size, and their helper threads ran for 183 ms. A profile of 8302 shows
  both strands and helper threads. Without the crowd, tables are resident too, but few epochs are large, and most of those are one group.
- **8111** had not been judged at 7e27b91. Its 16 steps were not written down, so it now ran all 48, on nodes of 2 cores. A time limit around the check ended its judge, and the saved record
  was then judged again. The nodes' logs show them moving partitions away from a broker that was out of sync, and later moving two back.
- **In 8409 one of the five stock producers stopped delivering** when all brokers were paused. It had no connection to a broker in the end, and never returned from its last flush. After eight minutes its last 84 sends were
  purged with a debugger, and so counted as in doubt, as did about 20,000 that had timed out. It talks only to Kafka, and the cause was not found. 8412 was started in case that record was lost.
- **Five exports failed in mid-run,** in 8304, 8402 and 8406, each for want of a running node or of the object store.
- **Not run:** network splits, full disks, slow disks and real power cuts under this check, and most of the steps that run only when named. Promises 55 to 57 of
  [the list](../../checks/independent#the-promises) are new, and have no independent check.

## With the quorum order log

These runs were made independently of the work on the code, apart from 8201, of which only the plan was. All have fsynced sources, and release builds. All but 8201 shared
one VM of 32 cores with builds and other tests, at load averages of up to 550. A seed was repeated only after a fix, with the same options.

| check | commit | seed | events | verdict |
| --- | --- | --- | --- | --- |
| `machines.py` on 15 VMs, with real power cuts | cf5e186 | 8201 | 811,204 through Kafka, 416,958 posted | passed; Kafka lost nothing that it had acknowledged |
| `cluster.py`, the 18 faults of log servers and posted events | 7e27b91 | 8103 | 287,000 | passed, at the fourth attempt; see below |
| `cluster.py`, 15 steps that concern Kafka, copies and garbage collection | 7e27b91 | 8110 | 281,000 | passed |
| `cluster.py`, 16 more faults of nodes and the store, with Kafka | 7e27b91 | 8111 | | **not judged:** no step stalled, but librdkafka then crashed the recorder, after the topics had been read back |
| `cluster.py --brokers 0`, all 36 steps that need no Kafka | 16b1a72 | 8102 | 214,000 | passed |
| the same | 1768a1e | 8102 | 197,000 | **failed** `key_window` |
| `cluster.py`, all steps | 09d7ebe | 8109 | | unfinished, and not judged: Kafka had no controller |
| `machines.py` on one machine, with every process killed at once | 1768a1e; 09d7ebe | 8106, 8107; 8108 | 44,000 to 169,000 | passed |
| `embedded.py`; `edges.py` | 1768a1e | 8104; 8105 | 197,000 drawn | passed |
| `cluster.py`, two steps, and `doctor.py` on its record | 1768a1e | 8101 | 32,000 | passed; all 56 forgeries were caught |

- **8201** cut the power of one log server, of two, of all brokers, and three times of every machine but the recorder's, S3 included. Each source record
  has one result, and each answered posted event is in its `.posted` topic once. The longest time that a partition had no result was 19 s.
- **8102 failed** because a node that woke from a pause of 75 s told three requests that they had expired, 1 to 5 s after they were first sent. Nothing was
  lost or doubled. e76171e fixed it.
- **8103 failed three times before it passed,** each time while Kafka fenced healthy brokers on the overloaded machine. First librdkafka crashed the recorder.
  Then an older librdkafka's consumer stuck, and its producers died with 347 sends unrecorded, which failed `progress` and `applied_once`.
  Then, as in 8109, fsyncs took up to 0.5 s, and Kafka's controllers elected no leader for five minutes. 7e27b91 gave them more time, and the last attempt also had its data in memory.
- **Not run:** network splits and full disks under this check.

Our own checks also ran on 18 VMs at be23215, with 5 million wallets and real power cuts of one log server, of two, and of every machine but the recorder's.

| check | events | verdict |
| --- | --- | --- |
| `chaos` 9301 at 60,000/s, also with cuts of one node and of all nodes | 10.1 million | **not judged:** its snapshots filled the recorder's own disk |
| the same, with room | 10.0 million | passed; Kafka lost nothing that it had acknowledged, and the longest wait was 12.4 s |
| `bench` at 60,000/s through Kafka and as many posted with hedging, then `verify` | 10.4 million | passed, but [franz-go's consumer stalled](../kafkas-two-legs.md#the-minute-of-silence-after-a-power-cut) |
| one more cut of everything, with its settings mended | 2.8 million more | passed |

## At 050d757

These were run from the documents alone, on a release build. Each seed was run once, and none failed.
602 and 507 had failed before, and kept their options. All but 704 shared 14 cores of one VM, three at a time, with their data in memory.

| check | seed | events | verdict |
| --- | --- | --- | --- |
| `cluster.py`, all 30 faults and operations, with `--sync-inputs` and 3 replicas | 602 | 820,000 | passed |
| `cluster.py`, 26 steps on 12 shards, with a checkpoint every second | 507 | 840,000 | passed |
| `cluster.py`, damaged manifests, unfinished uploads, slow copies and `local down` | 701 | 110,000 | passed |
| `embedded.py` | 702 | 530,000 drawn | passed |
| `edges.py` | 703 | | passed; reads were refused within 15.5 s |
| `machines.py` on eight VMs | 704 | 570,000 | passed; Kafka lost 6,784 acknowledged sends, and no result was lost |
| one-off steps: six garbled record types in a manifest, exit codes, and a resize to one shard and back | 705 | 33,000 | passed |
| a one-off step: ten requests for bases while others were being written | 706 | 44,000 | passed |

- **The one-off steps can fail.** At 3d91445 the first garbled type hung both replicas (708), and all ten requests for bases were dropped (707).
  They ran under `cluster.py`'s load and judge, but are not in the repository.
- **704** had the faults of 603, below. The longest wait for a result was 22 s, after the cut of all seven servers. About 80,000 sends ended in doubt.
- **Five exports failed in mid-run,** in 507, 602 and 701, each while the store or every node was down.
- **Compaction and garbage collection took 7, 65, 31 and 61 s in 507.** The slow turns followed killed nodes, whose pins last a minute; that cause is not proven.
- **`status --json` panics if its output is a full disk,** and exits with 101. Other exit codes were as expected, and piped output was whole.
- **Not run at this commit:** a full disk under a node, `sync_inputs` under a real power cut, `chaos` and `doctor.py`. Promises 22, 23, 28 and 36 of
  [the list](../../checks/independent#the-promises) have no independent check.

## At 3d91445

These were run from the documents alone, on a release build. Each seed was run once, and **three failed.**
All but 603 shared 18 cores of one VM, at a load average of up to 640, with their data in memory.

| check | seed | events | verdict |
| --- | --- | --- | --- |
| `cluster.py`, all 30 faults and operations | 601 | | unfinished; 27 steps begun, none failed, and its record was not judged |
| the same, with `--sync-inputs` and 3 replicas | 602 | | **failed** at `resize`, the 16th step; its record was not judged |
| `cluster.py`, 12 shards, repeated with its options | 507 | 47,000 | **failed** at `bases-at-once`, the second step |
| 23 of its later steps | 605 | | **failed** at `down-twice`, the 20th step, having passed `copy-ledger`; its record was not judged |
| `cluster.py`, damaged RocksDB manifests, unfinished uploads and slow copies | 607 | 150,000 | passed |
| `cluster.py`, six damaged manifests with one replica | 608 | 59,000 | passed; the tables were set aside each time |
| `embedded.py` | 604 | 140,000 drawn | passed |
| `machines.py` on eight VMs | 603 | 550,000 | passed; Kafka lost 9,016 acknowledged sends, and no result was lost |

- **602 found that a resize can hang if a node's name comes back at another address.** After an interrupted resize from two shards to
  one, and a resize back, `node-1-0` had a new mesh port and `node-1-1` had its old one. The nodes that stayed went on dialling the old
  port, though the configuration and the file named the new one. Those two nodes never became ready, and `local resize` was ended after almost four
  minutes. The third replica served.
- **In 507 one shard wrote its base seven seconds after it was asked.** The rest of the record kept every promise. In a separate trial (606)
  many requests were met by a base at a checkpoint that was already complete, and a few by no new base within 7 s. A node that lags may
  count a base that has just been written, but that is not proven. The step is meant for rare checkpoints, and 507 has one every second.
- **605 found that `local down` could return too early.** Three brokers and a controller had not wholly ended. 887c111 fixes it.
- **603** had power cuts of a node, of a broker, of a node just after it had restored, and of all seven servers just after another had,
  besides a split and a pause. The longest wait for a result was 25 s. About 100,000 sends ended in doubt, as stock producers gave up after the last cut.
- **Exports that fail in mid-run are now counted.** One did in 607, while every node was being killed, and none in 608. The others ran
  without the count; 603 has a gap of one export at its last cut.
- **A node's asking for a checkpoint at its memory bound is not checked.** A step for it passed (609, which never reached the bound, and 610),
  but it also passed at cfc91cd, so it was dropped.
- **The three steps of 607 all fail at cfc91cd** (613, with one replica). A copy missed a file, and a node stopped at an unfinished upload. After the
  fourth damaged manifest a node ran on its tables, and the ledger halted because replicas disagreed.

## At cfc91cd

These were run from the documents alone, on a release build. Each seed was run once, and **one failed.**
The first seven shared 18 cores of one VM, at a load average of up to 280, with their data in memory.

| check | seed | events | verdict |
| --- | --- | --- | --- |
| `cluster.py`, all 30 faults and operations | 501 | 800,000 | passed |
| the same, with `--sync-inputs` and 3 replicas | 502 | 820,000 | passed |
| `cluster.py`, 12 shards and a checkpoint every second | 507 | 580,000 | **failed** at `copy-ledger`, the 20th of 26 steps |
| `cluster.py`, 16 takeovers by replicas that were behind, with large source batches | 509 | 630,000 | passed |
| `cluster.py`, 17 shards and rare checkpoints: bases on request, and `local down` | 510 | 110,000 | passed |
| `embedded.py` | 504 | 280,000 drawn | passed |
| `edges.py` | 505 | | passed |
| `machines.py` | 506 | 760,000 | passed; Kafka lost 957 acknowledged sends, and no result was lost |
| `machines.py` with `sync_inputs` | 508 | 940,000 | passed; Kafka lost no acknowledged send |

Seed 503 never started, because the check was given one setting twice.

**507 found that `init --from-store` can fail on a running ledger.** It stopped with "`….rows` is missing; unless it was just
collected, restore it from a backup". The rest of the record, its last snapshot included, kept every promise. In a separate trial on
4 and 12 shards, a copy was paused for 6 s just after it had pinned its checkpoint, while the nodes wrote bases. Two of eight copies
then missed a file, although their pins were still there. So a pin does not keep every file that its reader has chosen, and this reader
does not start again, though [the checkpoint store promises both](../../crates/checkpoints/README.md#what-is-deleted). Seven exports that were paused alike all
finished, and so did about 80 copies that were not paused.

Before that step, 507's manifests, deltas and order log were twice seen to go, in 7 and 60 s. Its later steps, among them a resize from
12 shards, did not run, and it was too short to see results leave the checkpoint store.

`machines.py` ran on eight VMs, laid out as below but with 2 cores for each server. Each run had power cuts of nodes and of a broker, a split
(one-way in 508), a power cut of a node just after its paused sibling woke, and two power cuts of all seven servers.

- **A node was restarted on a really full disk,** with its folder in 506 and without it in 508. It waited for half a minute, was ready
  within 2 s of there being room, and served its shard alone, all in the same process.
- **The longest waits for a result were 43 and 44 s,** after the first cut of all seven. The nodes ran again within 14 s, and the records show that the
  clients were stuck: no stock producer had a send acknowledged for a minute ([librdkafka was waiting on dead connections](../kafkas-two-legs.md#the-minute-of-silence-after-a-power-cut)), and in 508 the HTTP clients sat out their 40 s timeout.
  No send waited over 18 s from its acknowledgement to its result.

## At 01a4a4a

The promises were listed again from the documents alone, and the checks were run on a release build.
Each seed was run once, and none failed. The first six runs shared 16 cores of one VM, with their data in memory.

| check | seed | events | verdict |
| --- | --- | --- | --- |
| `cluster.py`, all 30 faults and operations | 401 | 960,000 | passed |
| the same, with `--sync-inputs` and 3 replicas | 402 | 960,000 | passed |
| the same, with [the paths of large epochs](../../tools/trials/CHAOS.md#the-faults) forced | 403 | 910,000 | passed |
| `embedded.py` | 404 | 270,000 drawn | passed |
| `chaos --changes --rate 20000 --wallets 1000000` | 405 | 3.4 million | passed |
| `edges.py`: web pages, odd batches, and reads during a stall | 406 | 220 | passed; reads were refused within 15.6 s |
| `machines.py` | 407 | 750,000 | passed; Kafka lost 984 acknowledged sends, and no result was lost |
| `machines.py` with `sync_inputs` | 408 | 980,000 | passed; Kafka lost no acknowledged send |

`machines.py` ran on eight 4-core VMs: the clients and the store, three brokers, and 2 shards of 2 replicas, with a checkpoint
every 3 s. Each run had power cuts of a node and of a broker, a split (one-way in 408), a paused node, 5% packet loss, slow disks
on a node and a broker, a wiped node, and two power cuts of all seven servers. The cuts dropped what was not synced. Before the
first cut of all seven they were cut off from each other, so that it struck at one instant. No disk was filled this time.

- **The longest waits for a result were 42 s in 407 and 31 s in 408,** after that first cut, and 14 and 13 s after the second. The
  nodes' logs show them running 11 s after it. The check's consumer starts from the beginning when a cut takes its offset, and
  in 407 its producers were stuck too. That may explain the rest, but it is not proven. The limit is two minutes.
- **In 401 one of the five stock producers delivered nothing** during the last six faults, after everything had been killed. Its
  18,000 sends timed out and counted as in doubt. It talks only to Kafka; the cause was not found.
- **`edges.py` can fail.** On a build from before the fixes, it caught a web page's event being applied and, with that part left
  out, nodes stopping at a batch of two Snappy streams. Its 90 s of stalled reads passed there too, so they do not show the bound
  on waiting reads.
- **A longer trial does.** With the checkpoint store paused for eleven minutes, `memory_mib = 768` and eight readers of 1,000 rows, a node
  grew to 372 MiB in two minutes and by 4 MiB in the nine after. The ledger then recovered.

## At 79a0de1 and d390a20

These too were run from the documents alone. All passed.

| commit | check | seeds |
| --- | --- | --- |
| 79a0de1 | `cluster.py`; `embedded.py` | 311; 312 |
| 79a0de1 | `machines.py` on eight VMs, with real power cuts and a really full disk; with `sync_inputs` | 313; 314 |
| d390a20 | `cluster.py`, in the three ways above; `embedded.py` | 301 to 303; 304 |
| d390a20 | `machines.py`, with the store paused for 70 s; `doctor.py`, which caught every forgery | 305; 306 |

**Reads escaped the bound on memory while the checkpoint store was out,** in a separate trial at each commit.

- At d390a20 events were held, but reads were still answered, and each added to what waits for a checkpoint. With
  `memory_mib = 768`, a node grew from 411 to 1,312 MiB in nine minutes. Reads now wait too, which
  `reads_cannot_fill_memory_while_the_checkpoint_store_is_out_and_are_answered_once_it_is_back` holds.
- At 79a0de1 a node still grew by about 8 MiB a minute. Each lane's queue of reads was bounded by their number and not by their
  bytes, and kept every try of every read. [It now has a share of the memory](../../docs/concepts/storage.md#memory).

## Earlier

The first runs were on a release build of about ca02dd4, on one 32-core VM at a load average of up to 320. No run
that was judged had a wrong, lost or repeated result, read or snapshot. Three failed, and none of them was run again.

| check | seeds that passed | seeds that failed |
| --- | --- | --- |
| `cluster.py`, 24 kinds of fault | 102 (3 replicas), 103 (4 shards) | 101, 104 |
| `cluster.py`, with resizes, a 300 MB record, a foreign result and a copy | 105 (`--sync-inputs`), 107 (3 replicas) | |
| `cluster.py`, all of those together | 108 (`--sync-inputs`) | |
| `embedded.py` | 1, 106 | |
| `chaos` | 202 (`--changes`), 203 (100,000 events/s offered, 8 rounds, 9 million events) | 201 |

- **201 found a bug.** After `full-disk` was mended, the node's RocksDB kept returning the old write error, and the
  node never became ready. Its sibling served on. That fault gives `EFBIG`; a disk that is really full was not tried.
  The trial ended there, so its record was not judged. ee3c0b7 fixes it, and the same seed then passed. Since
  98be791, a node also recovers by itself from a failed write of RocksDB's manifest.
- **101** stopped at its tenth fault: after all brokers were paused, the check's consumer got nothing from one
  partition for two minutes. All three brokers' files show results being appended meanwhile, and a new consumer then
  read them. So the consumer is the likely cause, but that is not proven. It did not recur in 114 such pauses with no
  node running, nor when the seed's first ten faults were repeated with five more pauses. On a stall, the check now asks
  the brokers who is behind it, and fails either way.
- **104** failed in the check's producers. One crashed, and one wrote two records into a source twice. The ledger
  rejected the repeats as `duplicate`.

Two more runs of `cluster.py` came after the fixes. Neither passed at first.

- **109** (b873be0) failed the check `applied_once` and no other. The stock producer wrote one record into its source
  twice, and each copy got one result. The check took a producer's repeat for the ledger's, and was
  [replaced](../whose-repeat.md). The seed then passed at a149545, though no producer repeated itself in that
  run. The repeat of 101's faults had five such repeats, and passed.
- **110** (e2cc6d5) stopped partway, so its record was not judged. A node that meets a foreign record among the results
  stopped as it should, but named the cure only once it was restarted. It now does so at once, which
  `the_setting_that_the_error_names_passes_strangers_records_and_loses_no_result` holds. After that fix, a short run
  (111) with three foreign records and a killed node passed, and so did seed 110 with every fault and operation, at
  the default settings.

The check's `machines.py` ran at a149545, on one machine, against a ledger that another program broke. Its power cuts
killed Kafka and the nodes, and cut files short.

| seed | faults | events | verdict |
| --- | --- | --- | --- |
| 1 | two power cuts | 330,000 | failed in the check, which took 33 lost malformed events for later ones at the same offsets; once that was corrected, the same record passed |
| 2 | killed and paused nodes and brokers | 2.4 million | passed |
| 3 | a power cut with `sync_inputs`, and a killed broker | 460,000 | passed |
| 4 | two power cuts, which took 34,000 records that had results, and two kills | 530,000 | passed |
| 5 | a paused shard and a power cut, neither of which the options allowed | 49,000 | failed, as it must |

`embedded.py` passed again. `chaos` also ran on separate machines, with real power cuts, splits and packet loss:

| commit | `sync_inputs` | events | acknowledged events that Kafka lost | verdict |
| --- | --- | --- | --- | --- |
| f8c885b | off | 8.3 million | 6.4 million | passed |
| e2cc6d5 | on | 2.8 million | none | passed |

At e2cc6d5, and again at 91fc97a, the simulator passed 100,000 seeds.
