"""In CI, a test that is skipped for lack of something that could be installed fails."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

SKIPS = {
    "in a test": ("def test():\n    pytest.skip('cannot make namespaces')", False),
    "by a mark": ("@pytest.mark.skipif(True, reason='no nft')\ndef test(): pass", False),
    "of a module": ("pytest.importorskip('not_installed')", False),
    "for hardware": ("def test():\n    pytest.skip('there is no GPU')", True),
    "an expected failure": ("@pytest.mark.xfail\ndef test(): assert False", True),
}


@pytest.mark.parametrize("name", SKIPS)
@pytest.mark.parametrize("no_skips", ["", "1"])
def test_a_skip_fails_only_in_ci(tmp_path, name, no_skips):
    source, is_allowed = SKIPS[name]
    (tmp_path / "test_it.py").write_text(f"import pytest\n{source}\ndef test_other(): pass\n")
    tests = Path(__file__).parents[1]
    environment = os.environ | {"NO_SKIPS": no_skips, "PYTHONPATH": f"{tests}:{tests}/support"}
    command = [sys.executable, "-m", "pytest", "-p", "conftest", "."]
    done = subprocess.run(command, cwd=tmp_path, env=environment, capture_output=True, text=True)
    if name == "of a module" and not no_skips:
        assert done.returncode == pytest.ExitCode.NO_TESTS_COLLECTED, done.stdout
    else:
        assert (done.returncode == 0) == (is_allowed or not no_skips), done.stdout
        assert ("NO_SKIPS is set" in done.stdout) == (done.returncode != 0), done.stdout
