# Rewriting the manual

At `4d9425b8` the manual was 43 flat pages of 86,000 words. Each feature had added a page that mixed its use, its
limits, its mechanism and its tests, in words that only we knew. The aim was a site whose tutorials, guides and concepts
fit in 30,000 words.

## Where each kind of text went

| Text | Now in |
| --- | --- |
| Steps that a user takes | `docs/tutorials`, `docs/how-to` |
| Promises, and the ideas needed to judge them | `docs/concepts` |
| Formats, limits and one short runbook per alert | `docs/reference` |
| Mechanisms and their constants | a README in the crate |
| Simulators, chaos, and the tests of each promise | a README beside the tool, and `checks/README.md` |
| Figures of single experiments | [runs/small-measurements](runs/small-measurements.md) |

We expected the budget to force out facts, and planned 29,000 words. The first draft had 18,000, because mechanisms and
test names had been so much of the old text. The spare room went to the long procedures, which had been buried in the
alerts' runbooks.

## Links to source files

The repository has no public address, so the site cannot link to one. A relative link works on a git host and is dead in
the site. Copying the whole repository into the site would have put the journal, with its outdated words, beside the
manual. So a hook copies only the source files that pages link to, such as clients' settings, and shows any other link
as a path.

## Keeping paths alive

Error messages and alerts name pages, and nothing checked those names. `scripts/docs/links.py` now resolves every
Markdown link, every mention of a page, and every quoted heading before one. The headings that messages quote kept their
wording, because scripts match on it.

## The guides for 0.3: from 30,000 words to under 19,000

The first rewrite had left each fix's exception in the guide that it concerned. This time a page keeps the usual procedure, and every
warning whose neglect loses data or money. Rare cases and exact rules went beside their code, mostly word for word. Lists of what a
command refuses were dropped where the command says so itself. No promise left `guarantees.md`, though the order log's twelve became five
paragraphs. The first tutorial is now in SQL, and each recipe gives its SQL form first.

| Text | Now in |
| --- | --- |
| The code tour | [crates/engine/TOUR.md](../crates/engine/TOUR.md) |
| Measuring a ledger, `doctor`'s formulas, and the trial of zones | [tools/trials](../tools/trials/README.md) |
| Exact rules of retries, clocks and admission; settings of Kafka clients; the filter for foreign records | [examples/clients](../examples/clients/README.md) |
| The Kafka patch's effects, rare repairs of brokers, held transactions, mirrors, OAuth and quotas | [deploy/kafka](../deploy/kafka/README.md) |
| Fine points of secrets, memory, zones and large layouts | [deploy](../deploy/README.md) |
| Exact rules of the sink, of `poison reject`, and of builds and activations | READMEs in `crates/ledgerline/src` |
| How nodes count calendar time | [its module](../crates/runtime/src/calendar/README.md) |
| Rare cases of restores, exports, damaged checkpoints, set-aside log copies, timers and feeds | the READMEs of `backup`, `checkpoints`, `order-log` and `engine` |
| Copying tables, and moving from an outside Kafka | `start-over.md`, with the other ways to replace a ledger without a backup |
| The previous release's plot of rates, and waits in a zone's failure | [runs/benchmarks-0.2](runs/benchmarks-0.2.md), [runs/small-measurements](runs/small-measurements.md) |

The design review asked for one page on replacing a ledger and two on an outside Kafka. There are two and three guides, because error
messages name those pages, and tests read their commands out of `failover.md` and `start-over.md`.

## The reference for 0.3: from 34,700 words to 14,500

These counts are by `wc -w`, without the benchmarks' page. The reference had escaped the word limit, which now covers all of `docs/`.

| Text | Words before | After | The rest is in |
| --- | --- | --- | --- |
| Commands | 9,850 | 1,160 | `--help` |
| Alerts and runbooks | 3,950 | 1,950 | `alerts.yaml`, and the advice that `status` prints |
| Configuration | 3,120 | 2,130 | Every field stayed. Lists replaced tables, and a repeated section refers to the first. |
| Known issues | 2,550 | 640 | [checks/known-bugs](../checks/known-bugs/README.md), which now names every script |
| Tallyway | 1,210 | 0 | [its folder](../examples/tallyway/README.md) |
| Edges of Kafka's protocol, the proxy, HTTP, schemas, settings and files | | | READMEs in their crates, mostly word for word |

A first draft came to about 12,500 words by also moving the details of SQL, table files and repeated ids beside the code. Users of those
features need them, so they came back. Since the page of commands no longer has the flags, a change of flags no longer shows in its diff.

The upgrade steps were checked by comparing the previous release's commands, reference, guides and public Rust items with today's. Every flag and
metric that had gone had its step. Steps were missing for three new alerts, the room that ids take, a new field of `embedded::Options`, and epochs
that continue after starting over.
