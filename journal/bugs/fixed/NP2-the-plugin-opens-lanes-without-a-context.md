# The plugin for NCCL opened no lane through a plugin that needs a CUDA context

**Found by** reading the source of AWS's plugin, which allocates GPU memory as it connects, and then seen with a stand-in.

**How it showed.** The first message neither arrived nor failed.

**Cause.** Lanes open on threads of ours, which had no context. A lane that fails to open counts as an outage, and is tried again for ever.

**Fix.** A connection notes the context of the thread on which NCCL asks for it, and our threads enter that (`gpu.rs`). A connection fails if none of its lanes has ever opened in two minutes of trying.
AWS's plugin is refused by its name. By its source it makes an endpoint for each thread, and aborts that if a connection closes with requests in flight, which is what a detour does.

**Test.** `tests/reproducers/gpu/plugin_opens_lanes_without_a_cuda_context.py`, `a_connection_whose_lanes_never_open_fails_in_the_end` and `test_it_refuses_to_wrap_the_plugin_of_aws`. The driver is a stand-in: this has not run on a GPU.

**Cost.** One call to the driver for each note.
