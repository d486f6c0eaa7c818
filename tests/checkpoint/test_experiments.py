"""A launch with other arguments than a checkpoint's resumes from it, and says so."""

import pytest
from launched import finish, program, start

SCRIPT = program("""
    comm = driftsum.init(replica_size=1, checkpoints="store", checkpoint_every="1ms")
    comm.share_state(lambda: 0, lambda _: None)
    print("resumed:", comm.committed > 0, flush=True)
    before = {*pathlib.Path("store").glob("*/whole")}
    while "LOOKS" not in os.environ and {*pathlib.Path("store").glob("*/whole")} <= before:
        train(comm, comm.committed + 1)
    if os.environ.get("DIES") and os.environ["DRIFTSUM_RUN"] == "0":
        die()
""")


def launch(folder, *arguments, options="-n 1", **env):
    """Whether it has resumed, and whether it has told of other arguments."""
    code, output = finish(folder, start(folder, options, "python", "-c", SCRIPT, *arguments, **env))
    assert code == 0, output
    return "resumed: True" in output, "OTHER ARGUMENTS" in output


@pytest.mark.parametrize("options", ["-n 1", "-n 1 --restart-job --max-restarts 1"])
def test_other_arguments_resume_but_never_in_silence(tmp_path, options):
    assert launch(tmp_path, "--epochs=1") == (False, False)
    assert launch(tmp_path, "--epochs=1", "--local-rank=0") == (True, False)
    # A launch that saves nothing leaves the checkpoint the first one's.
    assert launch(tmp_path, "--epochs=2", options=options, LOOKS="1") == (True, True)
    assert launch(tmp_path, "--epochs=2", options=options) == (True, True)
    assert launch(tmp_path, "--epochs=2") == (True, False)
    assert launch(tmp_path, "--epochs=1") == (True, True)


def test_a_wrapper_may_give_a_restarted_rank_other_arguments(tmp_path):
    wrapper = "sh", "-c", 'exec python -c "$0" --log=$$', SCRIPT
    code, output = finish(tmp_path, start(tmp_path, "-n 1 --restart-job", *wrapper, DIES="1"))
    assert code == 0 and "resumed: True" in output, output
