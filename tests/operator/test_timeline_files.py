"""The timeline's page and trace, and the records that a finished job leaves."""

import json
import os
import subprocess
import time
from html.parser import HTMLParser

import pytest
from asking import ask
from harness import step, until
from lab_support import COMMAND

GROUP = '<script>alert("x")</script>'


class Page(HTMLParser):
    """The tags of a page, and the text of each table's row."""

    def __init__(self, path):
        super().__init__()
        self.tags, self.rows = set(), [""]
        self.feed(path.read_text())

    def handle_starttag(self, tag, _):
        self.tags.add(tag)
        self.rows += [""] * (tag == "tr")

    def handle_data(self, data):
        self.rows[-1] += data


def read(*arguments):
    command = [COMMAND, "timeline", "--from", *arguments]
    return subprocess.run(command, capture_output=True, text=True, timeout=60)


def train(comm):
    """Rank 2 is late for the third of five steps."""
    group = comm.group([0, 1, 2], name=GROUP)
    for number in range(5):
        time.sleep(4 if (comm.rank, number) == (2, 2) else 0.15)
        step(group, 1000)


def finished_job(launch, folder):
    job = launch([[0], [1], [2]], init=False, patience=300)
    for rank in job:
        rank.run(lambda _: os.environ.update(DRIFTSUM_TIMELINES=str(folder)))
    job.init()
    job.run(train)
    job.run(lambda comm: comm.close())
    until(lambda: not job.agents())


def test_a_running_jobs_page_and_trace_name_the_late_rank_and_keep_names_as_text(launch, tmp_path):
    job = launch([[0], [1], [2]], patience=300)
    job.run(train)
    page, trace = tmp_path / "page.html", tmp_path / "trace.json"
    done = ask(job, 0, "--page", page, "--trace", trace, command="timeline")
    assert done.returncode == 0, done.stderr

    page = Page(page)
    assert "script" not in page.tags
    assert [it.split(" (")[0][:9] for it in page.rows[1:3]] == ["all hosts", "host 2"]
    (late,) = (it for it in page.rows[1:] if it.startswith("step 2 of "))
    assert GROUP in late and "rank 2 on host 2 " in late

    events = json.loads(trace.read_text())
    hosts = {it["args"]["name"][:6]: it["pid"] for it in events if it["name"] == "process_name"}
    assert sorted(hosts) == ["host 0", "host 1", "host 2"]
    slices = [it for it in events if it["ph"] == "X" and it["pid"] == hosts["host 0"]]
    assert sum(it["dur"] for it in slices if it["name"] == "waiting for a peer") > 2e6


def test_a_finished_job_is_read_from_its_folder_without_an_earlier_launch(launch, tmp_path):
    folder = tmp_path / "made by the agents"
    finished_job(launch, folder)
    finished_job(launch, folder)
    assert len(list(folder.iterdir())) == 6
    text = read(folder).stdout
    assert (
        text.startswith("hosts       3 of 3 answered\n") and "suspects    rank 2 on host 2 " in text
    )

    printed = tmp_path / "printed.json"
    printed.write_text("\ufeff" + read(folder, "--json").stdout)
    assert read(printed).stdout == text
    hosts = json.loads(read(printed, "--json", "--last", "2").stdout)["hosts"]
    assert [[entry["step"] for entry in it["steps"]] for it in hosts] == [[3, 4]] * 3


def test_a_folder_that_cannot_be_made_costs_the_job_nothing(launch, tmp_path):
    (tmp_path / "file").touch()
    finished_job(launch, tmp_path / "file/folder")
    assert [it.name for it in tmp_path.iterdir()] == ["file"]


@pytest.mark.parametrize(
    ("name", "words"), [("", "has no records"), ("absent", "can't read"), ("cut", "is not what")]
)
def test_what_is_no_record_is_refused_with_the_cause(tmp_path, name, words):
    (tmp_path / "cut").write_text('{"hosts": [')
    done = read(tmp_path / name)
    assert done.returncode == 1 and words in done.stderr
