# The manual

The manual had grown to 63,000 words in 30 pages. A fifth was past runs, most facts were in two or three places, and the
sentences had been clipped until they needed the journal to decode.

## What was done

Each fact got one home, chosen by who needs it.

| Kind of fact | Home |
|---|---|
| What a user must do or may rely on | One of the nine pages in `docs/` |
| A flag's meaning, a setting's meaning | `--help`, and the field's comment |
| An internal invariant or byte layout | The module's header |
| The HTTP protocol, for a client's writer | `clients/README.md`, beside the clients that follow it |
| How the tests work | `testing/README.md` |
| A past run | `journal/runs/` |

The last three moved nearly whole, so they are not in the manual's count. The spec grew, since it is normative and had gaps.

## The reference

The generator is a test, which reads what the built command prints for `-h` and `--settings`, and the route table. Reading clap's tree
directly would need a hidden subcommand or a library target in each binary. It lists each flag's name and default but not its help, which comes to
about 7,000 words.

Metrics are listed by hand. A scrape omits those with no sample yet, and some exist only with HTTPS or a split node, so a generated list would depend on timing.

## The second rewrite, for 0.4.0

The manual grew again, to 48,600 words in 22 pages without the spec. Each fix had added an exception, and two model-run reviews that read it as a newcomer got lost in the same places:
enrolling an auditor, old evidence, the rollback check, and the recovery of a lost store. The aim was 18,000 words.

| Page | Before | After | Took in |
|---|--:|--:|---|
| Start | 0 | 243 | The README's commands |
| Concepts | 684 | 752 | |
| The exchange | 4,673 | 1,740 | Statements, and the support desk |
| The operator | 7,062 | 2,003 | The store, keys and sites |
| The auditor | 2,869 | 1,126 | |
| The user | 1,924 | 551 | Old evidence |
| Runbook | 5,174 | 2,844 | Disasters, and leaked keys |
| Guarantees | 3,242 | 3,167 | |
| Known issues | 1,904 | 1,651 | |
| Performance | 2,800 | 1,423 | |
| Reference | 7,174 | 5,151 | |
| Design | 5,167 | 1,235 | |
| Four pages on upgrading | 5,955 | 0 | Their steps are in the changelog |
| All of `docs/` but the spec | 48,628 | 21,886 | |
| README | 1,403 | 931 | |
| Changelog | 2,741 | 2,498 | |

The counts are those of `wc -w`, which takes a table's bars for words.

**The aim was missed.** About 3,000 of the words are the reference's generated lists, and the guarantees could not shrink, since no promise may be narrowed. Their promises and assumptions keep their words. Only the rollback check and one paragraph on `stale` were put in a new order, and past test runs became links.

**Topics were cut, and not words from sentences.** The first rewrite clipped its sentences, and that is what made the manual a set of riddles. Now each section has the usual case, its command, and any warning about losing data.

**Most of what left was kept.** A refusal was dropped if its message in the source says what to do, as most of `restore`'s do. Other rare cases, the full safety arguments and the list of file formats went to their features' entries here, under "Rare cases and details", nearly as they were.
The pages on upgrading became the changelog's steps, and [one list of differences](differences-between-releases.md). Together that is about 25,000 words. They are as dense as before, and no test holds them to the code.

| Choice | Why | What it costs |
|---|---|---|
| The generated list of commands has no flags. | `--help` has them with their meanings, and the bare names helped nobody. | A new flag no longer shows in a diff of the reference. |
| The routes and the JSON fields stay. | No `--help` has them, and scripts rely on the fields. | 2,300 words |
| The design page names one or two functions for each step. | A contributor needs a place to start, and module headers have the rest. | The whole argument for the commit is a link away. |
| Disasters are the end of the runbook. | An operator comes to them from an alert. | The page is long. The same test still types its commands. |

The guides' commands were typed from the pages into a release build, with loopback addresses, MinIO and etcd. That found two missing sentences: `auditor enrol` asks for `--require` on the trial ledger, and `sites` judges nothing until every machine has a site.
It left out `cargo install`, the `rsync` and `ssh` lines of the installation, `kafka`, `explain` and `upgrade`. Tests run those, or forms close to them.

## Putting the rules back, for 0.5.0

A model that held the manual against the one of `76499c28` found that the second rewrite had dropped 21 promises, and left 23 contradictions. Another took a ledger live from the manual alone, and was stuck or misled in 21 places.
The cut had kept the guides short, but an operator's rules were now in a journal that nobody is sent to.

- The sections "Rare cases and details" of 36 entries became six pages in `docs/reference/`, by topic, and were deleted here. The guides gained only the newcomer's missing steps, and links. The sections that are left are mostly arguments, formats and prices.
- A contradiction that needed only words was reworded. Where the program is the weaker, the promise stands, and [the known issues](../docs/known-issues.md) have a row.
- The moved rules were reworded, and not tried again. No test holds them to the code.

Not done: the reference still lists no flags, so no test holds them or their defaults. The times to the next root after each disaster were not measured again, and so were not put back.
