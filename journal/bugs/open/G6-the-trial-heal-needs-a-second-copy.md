# The trial heal needs a second copy of the optimizer's state on the GPU

Status: open

**Found by** an independent check of the code for CUDA.

**How it shows.** A model that DDP trains with a tenth of the GPU's memory to spare must train under `Replica` too. No fault. Two ranks, 64M parameters, a fused AdamW. A first job measures DDP's peak, and the second gets a GPU that is a tenth larger than that. --control runs DDP the second time too.

**Test.** `tests/reproducers/gpu/trial_heal_runs_out_of_gpu_memory.py`, expected to fail.
