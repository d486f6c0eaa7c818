"""Judges a record against the five promises and the rules for lost hosts, restarts and exits."""

from __future__ import annotations

import itertools
from collections import Counter
from collections.abc import Iterator

from .history import Commit, History, Life
from .job import HOST_TIMEOUT, PATIENCE
from .record import fold
from .site import JOB_IS_LOST

Findings = Iterator[str]
SLACK = 1.0  # Between a fault's note and its effect, and between a death and its note.


def wrong_sums(history: History) -> Findings:
    """Promises 1, 2, 3 and 5."""
    job = history.job
    for life in history.lives.values():
        for it in (it for it in life.events if it["event"] == "commit"):
            where, tickets = f"{life.name}, step {it['number']}", it["tickets"]
            if tickets is None:
                yield f"wrong sum: {where} is no sum of whole arrays"
                continue
            if it["members"] != [rank for rank, ticket in enumerate(tickets) if ticket]:
                yield f"wrong sum: {where} has other arrays than those of its members"
            if tickets[life.rank] != it["ticket"]:
                yield f"wrong sum: {where} lacks the rank's own array"
            missing = set(range(job.world)) - set(it["members"])
            size = job.replica_size or 1
            if not job.can_commit_without(missing) or len(missing) != size * len(
                {r // size for r in missing}
            ):
                yield f"wrong sum: {where} lacks the ranks {sorted(missing)}"
            if job.replica_size and it["shares"] != tickets[life.rank % size :: size]:
                yield f"wrong sum: {where} has two sums of different attempts"
    for commit in history.commits:
        for rank, ticket in enumerate(commit.tickets):
            send = history.sends.get(ticket)
            if ticket and not (
                send
                and history.lives[send["process"]].rank == rank
                and send["number"] == commit.number
                and (send.get("state") or [0])[0] == commit.before
            ):
                yield f"wrong sum: rank {rank} never sent what step {commit.number} has of it"
        if len({life.run for life in commit.senders}) > 1 and not job.replica_size:
            yield f"wrong sum: step {commit.number} mixes two runs"
    uses = Counter(ticket for commit in history.commits for ticket in commit.tickets if ticket)
    for ticket in (ticket for ticket, count in uses.items() if count > 1):
        yield f"wrong sum: ranks got different results with the array {ticket} in them"


def wrong_states(history: History) -> Findings:
    """Promise 4, and that each state is the fold of the commits."""
    size = history.job.replica_size
    # For each history, its length and the hash of each shard.
    states = {0: (0, [0] * size)}
    for commit in history.commits if size else []:
        if states.get(commit.before, (None,))[0] != commit.number:
            yield f"wrong state: iteration {commit.number} follows no commit of the one before"
            return
        shards = enumerate(states[commit.before][1])
        after = [fold(before, list(commit.tickets[shard::size])) for shard, before in shards]
        states[commit.after] = commit.number + 1, after
    for life in history.lives.values():
        held, last = [0, 0], -1
        for it in life.events:
            if not size and it["event"] == "commit":
                if it["number"] <= last:
                    yield f"wrong order: {life.name} got step {it['number']} after {last}"
                last = it["number"]
            if "state" not in it:
                continue
            if it["event"] == "commit":
                held = [fold(held[0], it["tickets"]), fold(held[1], it["shares"])]
            elif it["event"] == "loaded" and it["state"]:
                held = it["state"]
            count, shards_held = states.get(held[0], (None, None))
            if it["state"] != held or not shards_held or shards_held[life.rank % size] != held[1]:
                yield f"wrong state: {life.name} has no committed state of its shard in {it}"
                break
            if it["event"] == "sent" and it["number"] != count:
                yield f"wrong state: {life.name} ran {it['number']} after {count} commits"


def has_hung(history: History, life: Life, at: float) -> bool:
    """Whether its launcher may have killed it by then, if its shard has another copy."""
    stops = [it for it in history.faults_before(at) if life.pid in it.get("stops", [])]
    span = min(at, max((it["until"] for it in stops), default=0)) - min(
        (it["at"] for it in stops), default=at
    )
    return bool(history.job.launcher) and span > history.job.hang_timeout - SLACK


def lost_shards(history: History, tip: Commit, at: float) -> list[int]:
    """The shards of which faults have left no copy as of `tip`, or none that had to be waited for.

    A member of that commit has it or has voted for it, and either will do.
    """
    job, killed = history.job, history.harmed("kills", at)
    given_up = set()
    if job.launcher == "--restart-job":
        limit = history.episode_start(at) + job.give_up_after - SLACK
        lasting = [it for it in history.faults_before(at) if min(at, it["until"]) > limit]
        given_up = {host for it in lasting for host in it.get("silences", [])}
    lost = []
    for shard in range(job.replica_size):
        copies = [life for life in tip.senders if life.rank % job.replica_size == shard]
        # One that hung may have been killed while another copy still lived.
        may_be_killed = any(life.pid in killed for life in copies)
        if all(
            life.pid in killed
            or life.host in given_up
            or (may_be_killed and has_hung(history, life, at))
            for life in copies
        ):
            lost.append(shard)
    return lost


def may_start_again(history: History, at: float) -> bool:
    """Whether a plain job has lost what it can't go on without."""
    job, faults = history.job, history.faults_before(at)
    if not job.replacements:
        harmful = [it for it in faults if it.get("kills") or it.get("ends")]
        silent = [it for it in faults if it.get("silences") or it.get("stops")]
        return bool(harmful or (silent and at - silent[0]["at"] > PATIENCE - SLACK))
    gone = history.harmed("ends", at) | history.harmed("silences", at)
    lost = len(history.working_hosts(at) & gone)
    # Half of a job goes on if launchers have seen the agents of the other half die.
    is_witnessed = job.launcher and all(it["kind"] in ("kill_agents", "drain") for it in faults)
    return 2 * lost > job.places or (2 * lost == job.places and not is_witnessed)


def is_unasked(history: History, tip: Commit, at: float) -> bool:
    """Whether a plain job that needs `--restart-job` for it has ended a sound rank of `tip`."""
    killed = history.harmed("kills", at)
    return history.job.must_not_start_again and not all(
        life.pid in killed or life.first("failed") or has_hung(history, life, at)
        for life in tip.senders
    )


def may_be_lost(history: History, at: float) -> bool:
    job, earlier = history.job, [commit for commit in history.commits if commit.sent < at]
    if not earlier or not history.faults_before(at):
        return False
    if not job.replica_size:
        return may_start_again(history, at)
    return bool(lost_shards(history, earlier[-1], at))


def may_be_repeated(history: History, commit: Commit, at: float) -> bool:
    """The iteration in flight: every process that saw it commit has been killed or cut off."""
    killed, silent = history.harmed("kills", at), history.harmed("silences", at)
    return all(life.pid in killed or life.host in silent for life in commit.witnesses)


def have_all_died(history: History, tip: Commit, at: float) -> bool:
    """Without launchers, nothing then tells the next processes from a new job."""
    killed = history.harmed("kills", at)
    return not history.job.launcher and all(life.pid in killed for life in tip.senders)


def may_go_back(history: History, tip: Commit, commit: Commit) -> bool:
    """A job that saves itself goes no further back than the checkpoint that was last seen whole."""
    if not lost_shards(history, tip, commit.sent):
        return False
    if not history.job.saves_itself:
        return history.job.launcher == "--restart-job"
    return commit.number >= history.saved_count(commit.sent)


def forks(history: History, counts: Counter[str]) -> Findings:
    """Each commit follows the last, unless the job had to go back. It never returns from that."""
    line: list[Commit] = []
    abandoned: set[int] = set()
    for tip, commit in itertools.pairwise([None, *history.commits]):
        assert commit is not None
        if tip is None:
            pass
        elif not history.job.replica_size:
            if commit.senders[0].run < tip.senders[0].run:
                yield f"two runs: step {commit.number} of an old run completed after a new run's"
            elif commit.number == 0 and have_all_died(history, tip, commit.sent):
                counts["began anew"] += 1
            elif commit.number <= tip.number:
                counts["started again"] += 1
                at = commit.began
                if not may_start_again(history, at) or is_unasked(history, tip, at):
                    yield f"lost state: step {commit.number} came after step {tip.number}"
            elif commit.number > tip.number + 1 and not history.faults_before(commit.sent):
                yield f"wrong order: step {commit.number} came after step {tip.number}"
        elif commit.before in abandoned:
            yield f"two runs: iteration {commit.number} continues a history that was given up"
        elif commit.before != tip.after:
            lost = line[commit.number :]
            abandoned |= {it.after for it in lost}
            if len(lost) == 1 and may_be_repeated(history, tip, commit.sent):
                counts["repeated one"] += 1
            elif commit.number == 0 and have_all_died(history, tip, commit.sent):
                counts["began anew"] += 1
            elif may_go_back(history, tip, commit):
                counts["went back"] += 1
            else:
                yield f"lost state: iteration {commit.number} came after {tip.number}"
        line[commit.number :] = [commit]


def runs_after_the_end(history: History) -> Findings:
    finishes = [it["at"] for life in history.lives.values() if (it := life.first("finished"))]
    for commit in history.commits:
        if finishes and commit.sent > min(finishes):
            yield f"ran again: step {commit.number} committed after a rank had finished"
            return


def stalls(history: History) -> Findings:
    verdicts = [it["at"] for it in history.notes["exited"] if it["code"] == JOB_IS_LOST]
    for life in [] if history.job.launcher else history.lives.values():
        if (failure := life.first("failed")) and failure["name"] in ("StateLost", "GroupLost"):
            verdicts.append(failure["at"])
    # `wrong_exits` sees to it that the other launchers follow.
    errors = [it["at"] for it in history.notes["exited"] if it["code"] == 1]
    verdicts += filter(history.may_end_without_quorum, errors)
    for it in history.notes["owed"]:
        has_gone_on = any(
            it["since"] < commit.began and commit.seen < it["at"]
            for commit in history.commits
            if all(commit.tickets) or not it["whole"]
        )
        # Whether the job was rightly lost is judged with its errors and exit codes.
        if not has_gone_on and not any(at < it["at"] for at in verdicts):
            what = "was not whole" if it["whole"] else "had not gone on"
            yield f"stuck: the job {what} {it['at'] - it['since']:.0f} s after {it['reason']}"
    if not history.notes["end"]:
        yield "stuck: the check did not reach its end"


def loss_of(history: History, at: float) -> float:
    """When to look for a verdict's cause. The ending of a lost job has no faults of its own."""
    ending = [it["at"] for it in history.notes["episode"] if it["name"] == "ending"]
    return min([at, *(start - 1e-3 for start in ending)])


def wrong_deaths(history: History) -> Findings:
    """A process ends only because it has finished, or for a reason that the documents give."""
    job = history.job
    last = next((commit for commit in history.commits if commit.is_last), None)
    for life in history.lives.values():
        failure = life.first("failed")
        at = failure["at"] if failure else life.gone
        if at == float("inf") or life.first("finished"):
            continue
        # A rank that was just starting when its host was lost may be in no fault's list.
        was_killed = any(
            life.pid in it.get("kills", []) and it["at"] < at for it in history.faults
        ) or any(
            life.host in it.get("boots", []) and life.born - 5 < it["at"] < at
            for it in history.faults
        )
        was_left_out = last is not None and at > last.sent and life not in last.witnesses
        if may_be_lost(history, loss_of(history, at)) or was_left_out:
            continue
        if failure:
            # `init` may be tried again after these, and a plain job's calls may time out.
            is_starting = not life.first("sent") or not job.replica_size
            is_passing = failure["name"] in ("AgentLost", "Timeout", "TooManyMissing", "NoQuorum")
            if not (is_starting and is_passing and history.faults_before(at)) and not was_killed:
                yield f"wrong error: {life.name} got {failure['name']}: {failure['text']}"
        elif not (
            was_killed
            or has_hung(history, life, at)
            or lost_its_place(history, life)
            or resumes_from_files(history, at)
            or started_out_of_date(history, life)
        ):
            yield f"wrong kill: {life.name} on host {life.host} was killed for no reason"


def resumes_from_files(history: History, at: float) -> bool:
    """`--restart-job` starts all ranks again once every copy of a shard has been saved and left."""
    job, gone = history.job, history.harmed("boots", at)
    earlier = [commit for commit in history.commits if commit.sent < at]
    if not (job.saves_itself and job.launcher == "--restart-job" and earlier):
        return False
    staying = [life for life in earlier[-1].senders if life.host not in gone]
    return len({life.rank % job.replica_size for life in staying}) < job.replica_size


def started_out_of_date(history: History, life: Life) -> bool:
    """Whether it was still starting, in an old run or while its place or a lower one moved."""
    lower = [it for it in history.lives.values() if it.rank <= life.rank]
    has_moved = len({(it.rank, it.host) for it in lower}) > len({it.rank for it in lower})
    is_behind = any(it.run > life.run and it.born < life.gone for it in history.lives.values())
    return (has_moved or is_behind) and not life.first("sent")


def lost_its_place(history: History, life: Life) -> bool:
    """Whether its host was away, and it held nothing or a spare's rank has committed since."""
    was_away = any(
        life.host in it.get("silences", []) + it.get("ends", [])
        for it in history.faults
        if life.born < it["until"] and it["at"] < life.gone - HOST_TIMEOUT + SLACK
    )
    own = [commit.sent for commit in history.commits if life in commit.senders]
    is_outdated = not own or any(own[-1] < it.sent < life.gone for it in history.commits)
    return bool(history.job.spares) and was_away and is_outdated


def wrong_exits(history: History) -> Findings:
    job = history.job
    last = next((commit for commit in history.commits if commit.is_last), None)
    for it in history.notes["exited"]:
        host, code, at = it["host"], it["code"], it["at"]
        launch = max(
            e["at"] for e in history.notes["launched"] if e["host"] == host and e["at"] < at
        )
        since = [fault for fault in history.faults if launch < fault["at"] < at]
        members = [life for life in last.witnesses if life.host == host] if last else []
        ended = [fault for fault in since if host in fault.get("boots", [])]
        if ended and ended[-1]["kind"] == "drain_command" and at <= ended[-1]["until"]:
            is_true = code == 0
        elif any(fault["kind"] != "drain_command" for fault in ended):
            is_true = code != 0
        elif code == JOB_IS_LOST:
            # After a rank has finished, even --restart-job forms no new run.
            is_final = job.launcher == "--restart" or (last is not None and last.sent < at)
            is_true = is_final and (
                may_be_lost(history, at) or may_be_lost(history, loss_of(history, at))
            )
        elif last is None or at < last.sent:
            # It may have found no job, or have been one of a lost job's.
            is_true = code != 0 and may_be_lost(history, loss_of(history, at))
        elif members:
            is_true = (code == 0) == all(life.first("finished") for life in members)
            is_true |= code != 0 and bool(history.harmed("kills", at))
        else:
            is_true = code == 0 or bool(history.faults_before(at))
        if not is_true:
            yield f"wrong exit: the launcher of host {host} exited with {code}"
    for it in history.notes["swept"]:
        if it["left"]:
            yield f"wrong exit: after the end, processes still ran on the hosts {it['left']}"
    for it in history.notes["outlived_its_signal"]:
        yield f"wrong exit: the launcher of host {it['host']} outlived its signal"
    for it in history.notes["evicted"]:
        if it["code"] != (0 if it["are_dead"] else 1):
            state = "dead" if it["are_dead"] else "live"
            yield f"wrong exit: evicting the {state} hosts {it['hosts']} gave {it['code']}"


def wrong_departures(history: History, counts: Counter[str]) -> Findings:
    """A job that has a checkpoint is never lost, and a host that leaves it says truly why."""
    for it in history.notes["left"]:
        exits = [e for e in history.notes["exited"] if it["since"] < e["at"] <= it["at"]]
        codes = [e["code"] for e in exits if e["host"] == it["host"]]
        counts[f"left with {codes}"] += 1
        if codes != it["due"]:
            yield f"wrong exit: host {it['host']} left with {codes}, and not with {it['due']}"
    for it in history.notes["exited"]:
        if it["code"] == JOB_IS_LOST and history.saved_count(it["at"]):
            yield f"lost state: host {it['host']} gave up a job that has checkpoints"
    # Whether a commit came in time depends on the machine, so these are only counted.
    summed = {ticket for commit in history.commits for ticket in commit.tickets}
    for fault in history.faults:
        if fault["kind"] in ("notice", "pre-emption", "drain_command"):
            sends = [it for it in history.sends.values() if fault["at"] < it["at"] < fault["until"]]
            counts[f"{fault['kind']} with an abort"] += any(
                it["ticket"] not in summed for it in sends
            )


def violations(history: History, counts: Counter[str]) -> Findings:
    yield from wrong_sums(history)
    yield from wrong_states(history)
    yield from forks(history, counts)
    yield from runs_after_the_end(history)
    yield from wrong_deaths(history)
    yield from wrong_exits(history)
    yield from stalls(history)
    if history.job.saves_itself:
        yield from wrong_departures(history, counts)
