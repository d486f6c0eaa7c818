# `Replica` averaged gradients that another CUDA stream was still making

Status: open

**How it showed.** With no fault and no error. Under FSDP2 with NCCL inside and one layer left unsharded, 5 of 6 averages were wrong, by up to 39%. With CPU
offload on PyTorch 2.11 all 6 were, and with a branch of the model on a side stream 4 of 8.

**Cause.** The hook of a bucket's last parameter copied and freed all of the bucket's gradients on its own stream, whichever streams were making the others.

**Fix.** Each hook notes its stream. The copy waits for those streams, and tells the allocator that it uses the gradients' memory.

**Test.** `test_a_branch_of_the_model_runs_on_another_of_the_gpu_s_streams` and `test_fsdp_is_still_reducing_on_a_stream_of_its_own`, in
`tests/replica/test_gradients.py`. **The fix is written, but not yet run on a GPU.**

**Cost.** With CPU offload, backward's thread waits for the GPU once a bucket.

**Attempts to break it.** An independent check read the fix, and found nothing. It had no GPU.
