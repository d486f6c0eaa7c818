"""Hosts may have different numbers of slots, and so may spares."""

import signal

from launched import Hosts, hosts, send  # noqa: F401


def test_a_place_goes_to_a_spare_that_has_room_for_it(hosts, tmp_path, monkeypatch):  # noqa: F811
    with monkeypatch.context() as patch:
        patch.setattr(Hosts, "boot", lambda *_: None)
        job = hosts(5, "--restart", "--spares=2", replica_size=1, max_missing=2, patience="4s")
    lines = zip((tmp_path / "hosts").read_text().split(), [2, 2, 2, 1, 2], strict=True)
    (tmp_path / "hosts").write_text("".join(f"{host} slots={slots}\n" for host, slots in lines))
    for host in range(5):
        job.boot(host)
    job.until(0, "run 0 has 6 ranks")
    send(job.processes(1), signal.SIGKILL)
    job.until(4, "[3] run 0 has 6 ranks")
    job.finish(0, 2, 3, 4)
    assert "has 6 ranks" not in job.log(3)
