# Three kinds of page

The pages had grown to 45,000 words. Each mixed tasks with exact rules and measurements, in sentences that were too
compressed for a reader who had not seen the code.

| Option | Verdict |
|---|---|
| Shorten the sentences | Rejected: they were already hard to read |
| Delete what `--help` and `/openapi.json` give | Used for options and parameters. It is not enough, because the OpenAPI document has no schemas for audit responses and no list of error codes |
| Keep the tasks in the manual, and move exact rules to `docs/internals` and figures to one page | Chosen. The manual has 15,000 words, the internals 26,000 and the figures 5,000 |

The total did not shrink, because each mechanism gained a worked example.

Not every item called `history` can follow the glossary. The samples in `crates/log/tests/formats` record the names
of serialized fields and variants, so those keep their names, and only types and modules change.
