# Capturing a CUDA graph while an earlier operation was under way failed both

Status: open

**How it showed.** A script started an all-reduce, and captured one addition while the sum ended.

**Cause.** By default, one thread's capture forbids every other thread to wait for the GPU.

**Fix.** The backend's threads use CUDA's relaxed mode of capture.

**Test.** The check `completes_beside_a_capture` in `tests/backend/cuda_checks.py` needs a GPU. **The fix is written, but not yet run on a GPU.**

**Cost.** None known.

**Attempts to break it.** Read only, by an independent check without a GPU, which found nothing.
