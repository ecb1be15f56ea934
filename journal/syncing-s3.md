# An S3 server that survives a power cut

**Problem.** S3Proxy never syncs. So no trial could cut the power of the checkpoint store's machine, and `local up` could lose a checkpoint
whose order log was already deleted. Its one test killed the process, which keeps the page cache.

| option | verdict |
| --- | --- |
| `syncfs` before each answer | It waits for the brokers' writes too, and a name can reach the disk before its data. Reasoned. |
| `chattr +S`, or a `sync` mount | It depends on the file system or on privileges, and syncs every small write. Reasoned. |
| A preloaded library | It needs a C compiler or a binary for each platform. Reasoned. |
| An S3 server of our own | Our client would then be tested only against our own reading of S3. Reasoned. |
| **A subclass of S3Proxy's forwarding store, run from source** | d99b121. One Java file inside our binary, and the same jars. |

Syncing after S3Proxy's own `putBlob` is not enough, since it renames before the data is synced, and a cut could show a torn object. So
uploads go to a bucket of their own, are synced, and are then linked (if conditional) or renamed. Reads wait for the syncs that are under
way, because a node that has seen a manifest deletes what it covers. A new process syncs every folder, in case the last was killed in between.

Two runs of each, in turn, on a shared 32-core VM with a load average of 10, so only roughly:

| | start | median `PUT` of 1 KB | of 8 MiB |
| --- | --- | --- | --- |
| 1909e44 | 1.0, 1.6 s | 1.9, 3.3 ms | 39, 41 ms |
| 10a2b6e | 2.1, 2.2 s | 6.5, 5.6 ms | 46, 39 ms |

**What catches its kind.** `the_s3_server_syncs_an_object_before_it_names_it_and_the_name_before_any_answer` reads the order of the system
calls, with slowed syncs and a racing reader. It fails on 1909e44, and also if reads do not wait.

Copies and multipart uploads, which Ledgerline never makes, are synced before their answer but could be torn by a cut before it.
