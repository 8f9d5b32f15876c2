# A manual of nine pages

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
