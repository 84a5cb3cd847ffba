"""Two network namespaces that link_emulator.c joins. Needs root and gcc."""

import contextlib
import ctypes
import os
import socket
import subprocess
import threading
import time
from collections.abc import Iterator
from dataclasses import dataclass, replace
from pathlib import Path

CLONE_NEWNET = 0x40000000
TCP_CONGESTION = 13
LIBC = ctypes.CDLL(None, use_errno=True)
EMULATOR_SOURCE = Path(__file__).parents[2] / "meridel-testing/src/test/c/link_emulator.c"


@dataclass(frozen=True)
class LinkSettings:
    """The forward direction leads from side 0 to side 1. The reverse rate defaults to its rate."""

    round_trip_millis: float
    megabits: float
    loss_percent: float = 0
    queue_millis: float = 100
    reverse_megabits: float | None = None

    def cut(self) -> "LinkSettings":
        return replace(self, loss_percent=100)


@dataclass(frozen=True)
class Totals:
    """Counts whole IP packets, retransmissions and those that are lost after the queue included."""

    transmitted_bytes: int
    dropped_bytes: int
    queued_byte_seconds: int


def compile_emulator(output_directory: Path) -> Path:
    program = output_directory / "link_emulator"
    subprocess.run(
        ["gcc", "-O2", "-Wall", "-Werror", "-pthread", "-o", program, EMULATOR_SOURCE], check=True
    )
    return program


def get_address(side: int, host_number: int) -> str:
    return f"198.18.{side + 1}.{host_number}"


def check_call_result(result: int, name: str) -> None:
    if result != 0:
        raise OSError(ctypes.get_errno(), f"{name} failed for a network namespace; run as root")


class EmulatedLink:
    """A link with an MTU of 1500. Its anonymous namespaces vanish with their last process."""

    def __init__(self, emulator: Path, host_count: int, resources: contextlib.ExitStack) -> None:
        self.lock = threading.Lock()
        self.namespaces: list[int] = []
        for _ in range(2):
            check_call_result(LIBC.unshare(CLONE_NEWNET), "unshare")
            self.namespaces.append(os.open("/proc/thread-self/ns/net", os.O_RDONLY))
            resources.callback(os.close, self.namespaces[-1])
        self.process = resources.enter_context(
            subprocess.Popen(
                [emulator, *(f"/proc/self/fd/{number}" for number in self.namespaces), "0"],
                pass_fds=self.namespaces,
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                text=True,
            )
        )
        self.settings = LinkSettings(0, 1).cut()
        self.read_totals()
        for side in range(2):
            self.enter_side(side)
            commands = [
                "link set lo up",
                "link set wan mtu 1500 txqueuelen 10000 up",
                *(f"address add {get_address(side, n + 1)}/32 dev wan" for n in range(host_count)),
                f"route add {get_address(1 - side, 0)}/24 dev wan",
            ]
            subprocess.run(["ip", "-batch", "-"], input="\n".join(commands), text=True, check=True)

    def enter_side(self, side: int) -> None:
        """Moves the calling thread, and so its later sockets and child processes, to a side."""
        check_call_result(LIBC.setns(self.namespaces[side], CLONE_NEWNET), "setns")

    def apply_settings(self, settings: LinkSettings) -> None:
        self.settings = settings
        self.read_totals()

    def read_totals(self) -> list[Totals]:
        """Returns the totals of the forward and the reverse direction."""
        assert self.process.stdin and self.process.stdout
        with self.lock:
            settings = self.settings
            print(
                settings.round_trip_millis,
                settings.loss_percent,
                settings.queue_millis,
                settings.megabits,
                settings.reverse_megabits or settings.megabits,
                file=self.process.stdin,
                flush=True,
            )
            numbers = [int(word) for word in self.process.stdout.readline().split()]
        return [Totals(*numbers[:3]), Totals(*numbers[3:])]

    @contextlib.contextmanager
    def follow_schedule(self, schedule: dict[float, LinkSettings]) -> Iterator[None]:
        """Applies each of the settings once that many more megabytes have gone forward."""
        start_bytes = self.read_totals()[0].transmitted_bytes
        finished = threading.Event()

        def apply_changes() -> None:
            for megabytes, settings in schedule.items():
                while self.read_totals()[0].transmitted_bytes < start_bytes + megabytes * 1e6:
                    if finished.wait(0.01):
                        return
                self.apply_settings(settings)

        thread = threading.Thread(target=apply_changes)
        thread.start()
        try:
            yield
        finally:
            finished.set()
            thread.join()

    def time_plain_transfer(self, byte_count: int) -> float:
        """Returns the seconds from the SYN of one BBR connection to its last byte's arrival."""

        def send_bytes(sender: socket.socket, address: tuple[str, int]) -> None:
            sender.connect(address)
            block = memoryview(bytes(1 << 20))
            for offset in range(0, byte_count, len(block)):
                sender.sendall(block[: byte_count - offset])
            sender.shutdown(socket.SHUT_WR)

        self.enter_side(1)
        with socket.create_server((get_address(1, 1), 0)) as listener:
            self.enter_side(0)
            with socket.socket() as sender:
                sender.setsockopt(socket.IPPROTO_TCP, TCP_CONGESTION, b"bbr")
                start = time.monotonic()
                threading.Thread(
                    target=send_bytes, args=(sender, listener.getsockname()), daemon=True
                ).start()
                with listener.accept()[0] as receiver:
                    buffer = bytearray(1 << 20)
                    while receiver.recv_into(buffer) > 0:
                        pass
                return time.monotonic() - start
