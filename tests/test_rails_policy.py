"""The policy that chooses routes, fed by a model of NICs. No process and no clock is involved."""

import numpy as np
import pytest

pytest.importorskip("torch")

from driftsum.torch._rails.policy import NEVER, Look, Policy, Route, Schedule, Timed

CALL = 1_000_000


class Cluster:
    """Orders take effect at once. `slowdowns[host, rail]` is how many times slower a NIC is."""

    def __init__(self, hosts=4, rails=8, noise=0.0, slow=()):
        self.policy, self.slowdowns = Policy(hosts, rails), np.ones((hosts, rails))
        self.noise, self.draws = noise, np.random.default_rng(0)
        self.orders, self.calls = [], 0
        self.set(*slow)
        self.look(range(rails))

    @property
    def route(self):
        return self.policy.route

    def set(self, *nics, slowdown=10):
        self.slowdowns[:] = 1
        for nic in nics:
            self.slowdowns[nic] = slowdown

    def times(self, slowdowns):
        return (CALL * slowdowns * self.draws.lognormal(0, self.noise, slowdowns.shape)).astype(int)

    def look(self, rails):
        times = np.full(self.slowdowns.shape, NEVER)
        times[:, list(rails)] = self.times(self.slowdowns)[:, list(rails)]
        self.policy.handle_look(times)

    def call(self, route):
        slowdowns = self.slowdowns.copy()
        for nic in route.nics:
            slowdowns[nic] = 1
        times = self.times(slowdowns.max(axis=0) * route.load)
        times[list(route.rails) if route.schedule is Schedule.DETOUR else []] = NEVER
        return times

    def run(self, calls, disturb=lambda times: None):
        for _ in range(calls // 4):
            self.calls, route = self.calls + 4, self.route
            disturb(times := np.array([self.call(route) for _ in range(4)]))
            self.policy.handle_calls([Timed(route, "bucket", 1)] * 4, times)
            if self.policy.awaited is Look.PROBE:
                self.look(route.rails)
            if order := self.policy.poll_order():
                self.orders.append(order)
                if order.look is Look.SURVEY:
                    self.look(range(self.slowdowns.shape[1]))
        return self.route


def test_noise_and_single_hiccups_order_nothing():
    def hiccup(times):
        times[cluster.draws.integers(4), cluster.draws.integers(8)] *= 50

    cluster = Cluster(noise=0.1)
    cluster.run(80_000)
    cluster.run(8_000, lambda times: cluster.calls % 20 or hiccup(times))
    assert not cluster.orders


@pytest.mark.parametrize(("slowdown", "calls"), [(10, 4), (2, 16)])
@pytest.mark.parametrize(("hosts", "rails"), [(4, 8), (3, 2), (512, 8)])
def test_a_slow_nic_is_avoided_named_and_taken_back(slowdown, calls, hosts, rails):
    cluster = Cluster(hosts, rails)
    cluster.run(8)
    cluster.set((2, 1), slowdown=slowdown)
    assert cluster.run(calls) == Route(Schedule.DETOUR, frozenset([1]), load=rails / (rails - 1))
    assert cluster.run(400).rails == {1} and cluster.policy.located == {(2, 1)}
    cluster.set()
    assert cluster.run(24) == Route() and not cluster.policy.located


def test_a_rail_that_is_slow_on_all_hosts_stays_idle():
    cluster = Cluster()
    cluster.set((slice(None), 5), slowdown=2)
    cluster.run(16)
    assert all(cluster.run(4).rails == {5} for _ in range(100))


def test_a_flapping_nic_is_trusted_less_each_time():
    cluster, onsets = Cluster(), 0
    for _ in range(50):
        onsets += cluster.route == Route()
        cluster.set((1, 2))
        cluster.run(80)
        cluster.set()
        cluster.run(80)
    assert onsets == 2
    assert cluster.run(200) == Route()


def test_with_a_slow_nic_on_every_rail_it_takes_pairs_and_follows_them():
    cluster = Cluster(8, 8, noise=0.03)
    cluster.run(80)
    for shift in range(3):
        cluster.set(*(nics := {((rail + shift) % 8, rail) for rail in range(8)}))
        route = cluster.run(4)
        assert (route.schedule, route.nics) == (Schedule.PAIRS, nics)
        assert route.load == pytest.approx(8 / 7)
        assert cluster.run(240) == route
    cluster.set()
    assert cluster.run(256) == Route()


def test_that_is_found_from_the_start_too():
    assert Cluster(8, 8, slow=[(it, it) for it in range(8)]).route.schedule is Schedule.PAIRS


@pytest.mark.parametrize(("count", "schedule"), [(4, Schedule.DETOUR), (6, Schedule.PAIRS)])
def test_it_takes_pairs_only_where_a_detour_costs_twice_as_much(count, schedule):
    cluster = Cluster(8, 8)
    cluster.run(8)
    cluster.set(*((it, it) for it in range(count)))
    route = cluster.run(40)
    assert (route.schedule, route.rails) == (schedule, set(range(count)))


def test_a_host_with_no_good_nic_is_named_and_calls_go_straight():
    cluster = Cluster()
    cluster.run(8)
    cluster.set((3, slice(None)))
    assert cluster.run(100) == Route(Schedule.STRAIGHT, frozenset(range(8)))
    assert cluster.policy.located == {(3, rail) for rail in range(8)}


def test_a_network_that_slows_down_everywhere_costs_one_survey():
    cluster = Cluster()
    cluster.run(8)
    cluster.slowdowns[:] = 5
    assert cluster.run(4000) == Route()
    assert [order.look for order in cluster.orders] == [Look.SURVEY]


def test_small_calls_between_large_ones_hide_nothing():
    policy = Cluster().policy
    calls = [Timed(Route(), "large", 1000), *[Timed(Route(), "small", 1)] * 3]
    for _ in range(3):
        (times := np.full((4, 8), CALL))[0, 6] *= 10
        policy.handle_calls(calls, times)
    assert policy.poll_order().route.rails == {6}
