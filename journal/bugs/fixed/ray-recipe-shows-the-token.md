# The recipe for Ray showed the token to every user of the machine

Status: fixed

**How it showed.** Another user read it in the command line of Ray's `setup_worker.py`.

**Cause.** The example put the token in `runtime_env`, which Ray passes as an argument. The recipe for Kubernetes had it on `kubectl`'s
command line.

**Fix.** The example exports the token before Ray starts, and `kubectl` reads it from a pipe. Neither has been run since with the real tool.

**Test.** `test_the_ray_example_keeps_the_token_off_command_lines` in `tests/test_secrets.py`, against a stand-in for Ray.

**Cost.** On a Ray cluster, the token must be exported before `ray start`.

**Attempts to break it.** An independent check only read the test, for want of Ray.
