# A resize or an activation in a few round trips

**The problem.** Every replica restarts at a configuration's end, and every event waits for that. `simulate-cluster --waits`,
with 12 ms for a request to the store, showed 1,084 ms for a resize and 951 for an activation. Its trace had about 80 requests
in a row: 22 to complete the last checkpoint, and the rest to start a replica.

## The options

| option | verdict |
| --- | --- |
| Start the next replica from memory, while the last checkpoint is still uploading | Reasoned, and not built. Results would then depend on epochs that only the old configuration can replay. If one shard lost both replicas before its upload, all the others would have to go back to the old mesh to send it payloads. That is a second recovery path. |
| Replay the last start's requests at the boundary, and answer the next start from those | Not built. It would cache absences and listings, so every "read this after that" in a start would need its own argument. |
| **Keep the one path, and shorten its longest chain of requests** | Chosen. |

## What was done

| change | requests in a row that it saves |
| --- | --- |
| The restore, the checks, the poison cases, the histories and the order log's start go side by side, for the checkpoint that the node has seen. If it restores another, it begins again. | about 30 |
| In *haste*, a process asks for an object and its copy at once, waits for no pin, and remembers immutable objects for 2 s. It remembers no absence and no listing. | about 15 |
| The last delta's files are read whole and at once, and not index by index. | 4 to 8 |
| A newcomer writes its build and its deposition while it stands by. | 11 or more, on newcomers |
| The settings are read at the approval, and a node shows its file once it runs. | 5 to 12 |
| The last part is created without a second look, and all the other parts are read at once. | 4 |

Those counts are from the traces, and the changes were timed only together: **311 ms for a resize and 241 for an activation.**

## What real processes added

Six nodes, three log servers and S3Proxy shared one busy 32-core VM and its disk, so each figure is one noisy run.

- At 300,000 events/s and 10 million wallets, an activation's longest gap was then 485 ms, and its longest wait 684. Completing the last
  checkpoint took 290 ms of it, and restoring it 100. An idle resize took 220 and 120. So the delta's size matters. Nodes now take one more
  checkpoint after the approval, and cut the last as soon as that is complete.
- Nodes used to hold new events until all earlier ones were answered, and until any checkpoint under way was complete. Only a node that leaves
  does so now. One that merely changes its shard hands its requests to its next replica, which saves a further 150 ms in most resizes.
- An activation searched every table for the defaults of added columns, for 330 ms, because the command had recorded nothing for a table without any.
- The preparation's many checkpoints set off a merge, whose requests came before those of the switch. No merge begins in haste.

## Wrong guesses

We first had every node poll for the manifest without a rest. Replicas hear of it from their peers within 10 ms, so only newcomers do.

## What is left

- About 20 requests in a row remain, nine of them before the manifest. A store that takes 25 ms for each misses the 500 ms.
- Remembered idempotency keys and the expiring rows of change feeds are read back in the switch. Both could be carried over from the last replica.
- A resize that adds lanes makes their sequencers depose, which is eight more requests.
- At 500,000 events/s the *preparation* of a resize saturated that one machine and its disk, and events waited up to 2 s before any switch.
