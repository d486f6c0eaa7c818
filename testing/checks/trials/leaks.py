"""Records an encrypted job's connections, is then given the token, and tries to read them.

    python -m testing.checks.trials.leaks FOLDER SEED

It needs the packages `cryptography` and `blake3`. The handshake here is written from wire.md and
the Noise specification. With the token it opens each recorded first message, and then tries every
key that follows without a private key. To show that it could read a frame with the right key, it
also dials an agent itself.
"""

from __future__ import annotations

import contextlib
import copy
import functools
import hashlib
import hmac
import socket
import struct
import sys
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

from blake3 import blake3
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from testing.checks.trials import callers, firewalls, stories, trial
from testing.checks.trials.intruders import as_handshake
from testing.checks.trials.stepper import Stepper

KEPT_BYTES = 1 << 16


def draw(seed: int) -> dict:
    return firewalls.draw(1) | {"max_missing": 2}


def rank_main(job: dict, note) -> None:
    it = Stepper(stories.in_story(note), 100_000, timeout=6, encrypt=True)
    while True:
        it.step(it.comm, it.comm.step)
        time.sleep(0.03)


class Noise:
    """The symmetric state of `Noise_NNpsk0_25519_AESGCM_SHA256`, up to the dialler's key."""

    def __init__(self, token: str, prologue: bytes, dialler: bytes):
        self.chain = self.hash = b"Noise_NNpsk0_25519_AESGCM_SHA256"
        self.psk = blake3(token.encode(), derive_key_context="driftsum 2027-01 noise psk").digest()
        self.mix_hash(prologue)
        self.chain, extra, self.key = self.derive(self.psk)
        self.mix_hash(extra)
        self.mix_public(dialler)

    def derive(self, material: bytes) -> list[bytes]:
        secret, keys = hmac.digest(self.chain, material, "sha256"), [b""]
        for number in (1, 2, 3):
            keys.append(hmac.digest(secret, keys[-1] + bytes([number]), "sha256"))
        return keys[1:]

    def mix_hash(self, data: bytes) -> None:
        self.hash = hashlib.sha256(self.hash + data).digest()

    def mix_key(self, material: bytes) -> None:
        self.chain, self.key, _ = self.derive(material)

    def mix_public(self, key: bytes) -> None:
        self.mix_hash(key)
        self.mix_key(key)

    def open(self, sealed: bytes) -> bytes:
        payload = AESGCM(self.key).decrypt(bytes(12), sealed, self.hash)
        self.mix_hash(sealed)
        return payload

    def seal(self, payload: bytes) -> bytes:
        self.mix_hash(sealed := AESGCM(self.key).encrypt(bytes(12), payload, self.hash))
        return sealed


def split_message(stream: bytes) -> tuple[bytes, bytes]:
    """The body of a handshake's message, and what follows it."""
    end = 4 + int.from_bytes(stream[:2], "little")
    return stream[4:end], stream[end + 4 :]


def opens_first_frame(key: bytes, stream: bytes) -> bool:
    tag, lengths = stream[:16], stream[16:24]
    bits = int.from_bytes(lengths, "little")
    size = (bits & (1 << 25) - 1) + 16 * bool(bits >> 25 & (1 << 23) - 1)
    with contextlib.suppress(InvalidTag):
        AESGCM(key).decrypt(bytes(12), stream[24 : 24 + size] + tag, lengths)
        return True
    return False


def guesses(noise: Noise, listener: bytes) -> Iterator[bytes]:
    """The keys that a handshake would give if its Diffie-Hellman were left out or void."""
    yield noise.psk
    later = copy.copy(noise)
    later.mix_public(listener)
    void = copy.copy(later)
    void.mix_key(bytes(32))
    for state in (noise, later, void):
        yield from (state.chain, state.key, *state.derive(b"")[:2])


class Recorder(firewalls.Proxy):
    """Keeps the start of each connection that it carries."""

    def __init__(self, *arguments):
        self.streams: dict[tuple, bytearray] = {}
        self.places: dict[socket.socket, tuple] = {}
        super().__init__(*arguments)

    def pump(self, source: socket.socket, sink: socket.socket) -> None:
        kept = self.streams[source, sink] = bytearray()
        with contextlib.suppress(OSError):
            self.places[source] = source.getpeername()
            while data := source.recv(1 << 20):
                kept += data[: KEPT_BYTES - len(kept)]
                sink.sendall(data)
        for end in (source, sink):
            with contextlib.suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)

    def lanes(self) -> Iterator[tuple]:
        """The listener's address and bytes, and the dialler's, where frames went both ways."""
        for (source, sink), heard in list(self.streams.items()):
            said = self.streams.get((sink, source), b"")
            if heard[4:12] == b"driftsum" and min(len(heard), len(said)) == KEPT_BYTES:
                yield self.places[source], bytes(heard), bytes(said)


def dial(place: tuple, token: str, payload: bytes) -> bool:
    """Whether, with a private key of our own, we can read the first frame of a lane."""
    with socket.create_connection(place, 10) as line, line.makefile("rb") as file:

        def message() -> bytes:
            return file.read(struct.unpack("<HH", file.read(4))[0] + 4)[:-4]

        private = X25519PrivateKey.generate()
        noise = Noise(token, message(), public := private.public_key().public_bytes_raw())
        line.sendall(as_handshake(public + noise.seal(payload)))
        answer = message()
        noise.mix_public(answer[:32])
        noise.mix_key(private.exchange(X25519PublicKey.from_public_bytes(answer[:32])))
        noise.open(answer[32:])
        return opens_first_frame(noise.derive(b"")[1], file.read1(KEPT_BYTES))


class Leaks(stories.Stories):
    def plan(self) -> list[tuple]:
        return [(self.leak,)]

    def await_whole_steps(self) -> None:
        self.await_notes("result", len(self.notes("result", whole=True)) + 200, whole=True)

    def leak(self) -> None:
        recorders = [Recorder(it, it.number ^ 1, self.rails) for it in self.machines]
        for host, ranks in enumerate(self.layout):
            self.start(host, ranks)
        for host in self.rng.sample(range(len(self.layout)), 3):
            self.await_whole_steps()
            self.harm("kill_host", [host])
            self.machines[host].kill_all()
            self.start(host, self.layout[host])
        self.await_whole_steps()
        token, keys, read, lanes = self.env["DRIFTSUM_TOKEN"], [], 0, []
        for place, heard, said in (lane for it in recorders for lane in it.lanes()):
            (prologue, heard), (first, said) = split_message(heard), split_message(said)
            answer, heard = split_message(heard)
            noise = Noise(token, prologue, first[:32])
            lanes.append((place, noise.open(first[32:])))
            keys += [first[:32].hex(), answer[:32].hex()]
            for key in guesses(noise, answer[:32]):
                read += opens_first_frame(key, heard) + opens_first_frame(key, said)
        self.saw("frames read", read)
        self.saw("ephemeral keys", keys)
        with ThreadPoolExecutor(1, initializer=self.machines[0].enter) as thread:
            # A lane to an agent that has since been replaced is refused.
            tries = (thread.submit(dial, place, token, payload) for place, payload in lanes[::-1])
            self.saw("own lane read", any(not it.exception() and it.result() for it in tries))


JOB = Leaks
EXPECTED = {
    "frames read": lambda count: count == 0,
    "ephemeral keys": lambda keys: len(set(keys)) == len(keys) >= 12,
    "own lane read": lambda could: could,
}
violations = functools.partial(stories.violations, EXPECTED)
FORGERIES = [
    *callers.FORGERIES,
    ("frames read", "value", lambda _: 1),
    ("ephemeral keys", "value", lambda keys: [*keys, keys[0]]),
    ("own lane read", "value", lambda _: False),
]

if __name__ == "__main__":
    sys.exit(trial.main("testing.checks.trials.leaks"))
