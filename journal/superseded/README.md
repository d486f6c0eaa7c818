# Superseded designs

Four pages are about **replay**, the earlier way to bring a rank back, which transactions replaced: [no-empty-gradients](no-empty-gradients.md),
[one-iteration-in-every-group](one-iteration-in-every-group.md), [emptied-groups](emptied-groups.md) and [giving-an-iteration-up](giving-an-iteration-up.md).

[roll-calls](roll-calls.md) gave way to [silence-in-rounds](../design/silence-in-rounds.md), and [a-launcher-that-lasts](a-launcher-that-lasts.md) to
[a-launcher-without-opinions](../design/a-launcher-without-opinions.md).
[results-copied-by-the-rank](results-copied-by-the-rank.md) gave way to [results-in-place](../design/results-in-place.md).
