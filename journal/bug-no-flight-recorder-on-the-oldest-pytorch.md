# With PyTorch 2.11, the flight recorder writes no file when an operation times out

Status: open

**How it showed.** `test_a_timeout_does_not_wait_for_the_flight_recorders_stacks` failed there, in a run that was [cut short before it said why](bug-no-checkpoint-on-the-oldest-pytorch.md).

**Cause.** The recorder hooks into a `Backend` under a process group of PyTorch's own. In 2.11 a `Backend` can't be written in Python, so our process group replaces PyTorch's, and the recorder never hears of it.
That was found by reading, and by imitating the limit on 2.16. Which version in between first allows such a `Backend` is not known.

**Fix.** None was tried. It would take a recorder of our own, or C++ that links against PyTorch. The `Timeout` itself is raised as ever.

**Test.** `test_the_flight_recorder_writes_its_file_though_pytorch_has_no_backends_in_python` in `tests/test_torch_order.py`, which is expected to fail.
