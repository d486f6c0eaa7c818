# Every promise, checked against records

[The list](../docs/promises.md) is checked by `testing/checks/everything`. The verdicts follow here once the runs have ended.
