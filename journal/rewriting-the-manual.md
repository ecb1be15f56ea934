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
