# A ledger that 61cd04c made let any later build misread its rows

**How it showed.** By reading, and then in a test. A build that had `IpAddr` for `Ipv4Addr` under the same version started on such a ledger, where [a newer ledger refuses it](upgrade-misreads-rows.md).

**The cause.** The hash of the stored forms is in a configuration's identity, which never changes. An older ledger had none until its next version, and most never get one.

**The fix.** The first node that runs such a ledger leaves its hash in `forms/VERSION.json`, by a conditional create. Nodes, exports and `init --from-store` refuse a build with another. A corrupt document is written anew, so that it stops nobody.

**What is left.** The first build is trusted. The old ledger recorded nothing of the forms, and its bytes can be valid in both, so nothing can tell that build from the right one. The README lists that.
Reading every row at the first start would catch only bytes that the new type rejects, and not the case that showed the bug. Asking the operator to vouch for the build would refuse every healthy upgrade, and check nothing. Neither was built.
If the first build was wrong, the right build is refused, and its error names the document to delete.

**What it costs.** Two small reads at each start of a replica, in such ledgers only.

**The test.** `an_older_ledger_refuses_another_form_once_it_has_run`, in `tests/divergence/upgrades.rs`, which failed without the fix. It takes the hash out of a new ledger's identity, and does not try `init --from-store`.
`an_older_ledger_refuses_another_form_at_its_first_start` is the expected failure.

**The attack.** A cluster that the binary of 61cd04c had made was upgraded and resized, and kept its hash. A node wrote the document anew after it was garbled, emptied or deleted, and the error's advice worked.
But commands looked at the hash only once they read rows. So [a refused build could still end the ledger](refused-build-ends-an-older-ledger.md).
