"""A folder's checkpoints belong to the arguments of the run that wrote them."""

import pytest
from launched import finish, program, start

SCRIPT = program("""
    comm = driftsum.init(replica_size=1, checkpoints="store", checkpoint_every="1ms")
    comm.share_state(lambda: 0, lambda _: None)
    print("resumed:", comm.committed > 0, flush=True)
    while not any(pathlib.Path("store").glob("*/whole")):
        train(comm, comm.committed + 1)
    if os.environ.get("DIES") and os.environ["DRIFTSUM_RUN"] == "0":
        die()
""")


def launch(folder, *arguments, options="-n 1"):
    return finish(folder, start(folder, options, "python", "-c", SCRIPT, *arguments))


@pytest.mark.parametrize("options", ["-n 1", "-n 1 --restart-job --max-restarts 1"])
def test_other_arguments_are_refused_until_the_note_is_deleted(tmp_path, options):
    assert launch(tmp_path, "--lr=1")[0] == 0
    code, output = launch(tmp_path, "--lr=2", options=options)
    assert code and "other arguments" in output and "resumed:" not in output, output
    assert "resumed: True" in launch(tmp_path, "--lr=1", "--local-rank=0")[1]
    for note in tmp_path.glob("store/.arguments-*"):
        note.unlink()
    assert "resumed: True" in launch(tmp_path, "--lr=2")[1]
    assert "other arguments" in launch(tmp_path, "--lr=1")[1]


def test_a_wrapper_may_give_a_restarted_rank_other_arguments(tmp_path):
    wrapper = "sh", "-c", 'exec python -c "$0" --log=$$', SCRIPT
    code, output = finish(tmp_path, start(tmp_path, "-n 1 --restart-job", *wrapper, DIES="1"))
    assert code == 0 and "resumed: True" in output, output
