# A new version read old rows as other values

**How it showed.** `build` accepted four kinds of upgrade that misread rows, and an activation cannot be undone. With `Ipv4Addr` changed to `IpAddr`, a balance of 300 became 2. With a variant removed behind an alias, `Dormant` became `Frozen`.
A `String` that became an `Ipv4Addr`, and a column without a default behind one that validates, made rows unreadable.

**The cause.** Columns were compared by their human-readable form, but rows are stored in the compact one. Serde lists aliases among an enum's variants. And no check looked at a real row.

**The fix.** `build` also traces what each column asks of a compact format, variant by variant, and refuses a version that changes that or an enum's number of aliases. A configuration records a hash of those forms, since the same edit
under the same version passed the fingerprint too. `version activate` reads every row of each table whose Rust types differ under both versions, and proposes nothing unless the values agree. The nodes compare the rows that were written after that, before the new version runs.

**What it costs.** Such an activation takes two more checkpoints and reads those tables on one thread, while the ledger runs. At the switch, events wait while the rows that changed since are read. Neither was measured. A misread row among those
stops the ledger until a build reads it. Fingerprints are unchanged, so existing ledgers start, and [get the hash then](older-ledger-misreads-rows.md). An enum that has always had an alias is still accepted, as removing it would change the fingerprint.

**The test.** `a_column_cannot_change_its_stored_form_behind_the_same_text` in the suite `mistakes`, and the three of `tests/divergence/upgrades.rs`.

**The attack.** A variant that was removed behind an alias still passed `build` if the enum had a `#[serde(other)]` variant, which answers to every position. That is mended, and is a case of the first test above.
Harmless changes were accepted: an integer wrapped in a `transparent` newtype, a `String` made a `Box<str>`, and a catch-all made a plain variant. A cluster from before these checks started, was resized and was exported.
No crate of decimals, times or UUIDs was tried, only hand-written types of their forms.

**A build without the earlier version.** The nodes skipped their comparison in silence if their build held only the new version. So deploying the next release got past a refusal, and the misread row was used.
Such a build is now refused until the new version's first checkpoint, and `version activate` takes that checkpoint if any table's type has changed. If the command is interrupted on an idle ledger, start a build with both versions and take one.
The last two tests of `tests/divergence/upgrades.rs` start such a build, once after a good activation and once after a refusal.
A second reader took each half of that out, and saw one of those tests fail for each. By reading, a healthy upgrade meets the refusal only if the command did not get its checkpoint.
