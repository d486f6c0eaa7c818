# A pre-empted TorchTitan job could not resume on more replicas

- **Found by** an independent check of the connectors.
- **Seen.** Every rank died of a `KeyError`.
- **Cause.** The automatic checkpoint's loader state ignored `exclude_from_loading`.
- **Fix.** The loader heeds it, and carries the count of tokens on. Without it, a `ConfigError` names the option.
- **Test.** Its reproducer.
- **Cost, and what is left.** From TorchTitan's own checkpoint, `n_tokens_seen` still takes all past steps to have had today's ranks.
